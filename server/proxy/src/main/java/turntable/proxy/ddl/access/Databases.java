package turntable.proxy.ddl.access;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import turntable.catalog.api.Entry;
import turntable.controlapi.Subscription;
import turntable.metadata.DatabaseRights;
import turntable.metadata.Item;
import turntable.net.Deadline;
import turntable.proxy.ddl.edit.Editor;
import turntable.proxy.plan.NameContext;
import turntable.proxy.settings.RoleSettings;
import turntable.proxy.settings.Settings;
import turntable.proxy.spi.SessionInfo;
import turntable.proxy.spi.SessionInfo.DatabaseUse;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.schema.Access;
import turntable.sql.schema.StoredObject;
import turntable.sql.syntax.SchemaChange;
import turntable.sql.syntax.Statement;
import turntable.sql.type.Texts;

/**
 * The databases besides the cluster's first. Each is a set of schemas; all share the roles and the
 * engines.
 */
public final class Databases {
  /** As long as PostgreSQL waits for sessions that are just ending. */
  private static final Duration MAX_WAIT = Duration.ofSeconds(5);

  private static final Duration POLL = Duration.ofMillis(100);

  /** The cluster version from which a database may have settings. */
  private static final int SETTINGS_SINCE = 7;

  private static final String EMPTY_TEMPLATE = "template0";

  private final Editor editor;
  private final SessionInfo session;

  public Databases(Editor editor) {
    this.editor = editor;
    this.session = editor.workspace().session();
  }

  public void create(SchemaChange.CreateDatabase create) {
    editor.rights().requireAdministrator("create a database");
    Item owner = editor.role("current_user");
    for (Statement.Option option : create.options()) {
      for (String value : option.values()) {
        if (option.name().equals("owner")) {
          owner = editor.role(value);
        } else if (!changesNothing(option.name(), value)) {
          throw SqlException.unsupported("a database with " + option.name() + " " + value);
        }
      }
    }
    if (create.options().stream()
        .noneMatch(option ->
            option.name().equals("template") && option.values().contains(EMPTY_TEMPLATE))) {
      requireUnchangedTemplate();
    }
    editor.relyOn(owner);
    Item database =
        editor.create(
            freeName(create.name()),
            Entry.Kind.DATABASE,
            new StoredObject.Schema(Access.ownedBy(owner.id()), null));
    editor.create(
        editor.entries().in(database.id()).schemaEntry("public"),
        Entry.Kind.SCHEMA,
        StoredObject.Schema.standardPublic(owner.id()));
  }

  private void requireUnchangedTemplate() {
    Item template = editor.entries().database(DatabaseRights.TEMPLATE);
    if (template == null) {
      return;
    }
    List<Item> schemas =
        editor
            .entries()
            .dependents(template.id())
            .filter(schema -> !schema.name().startsWith(NameContext.TEMP_PREFIX))
            .toList();
    if (schemas.size() != 1 || !isAsMade(schemas.getFirst())) {
      throw SqlException.unsupported("copying a template1 that has been changed")
          .with('H', "Add TEMPLATE template0.");
    }
  }

  private boolean isAsMade(Item schema) {
    return schema.name().equals("public")
        && schema.object().equals(StoredObject.Schema.standardPublic(schema.access().owner()))
        && editor.entries().dependents(schema.id()).findAny().isEmpty();
  }

  private static boolean changesNothing(String option, String value) {
    return switch (option) {
      case "template" -> value.equals(EMPTY_TEMPLATE) || value.equals(DatabaseRights.TEMPLATE);
      case "encoding" -> Set.of("utf8", "utf-8", "unicode", "6").contains(Texts.lower(value));
      case "locale", "lc_collate", "lc_ctype" -> value.equals("C") || value.equals("POSIX");
      case "locale_provider" -> value.equals("libc");
      case "tablespace" -> value.equals("pg_default");
      case "connection_limit" -> value.equals("-1");
      case "allow_connections" -> value.equals("true");
      case "is_template" -> value.equals("false");
      case "strategy" -> true;
      case "oid", "icu_locale", "collation_version" -> false;
      default ->
          throw new SqlException(SqlState.SYNTAX_ERROR, "option \"" + option + "\" not recognized");
    };
  }

  private Entry.Name freeName(String name) {
    if (exists(name) || name.equals(EMPTY_TEMPLATE)) {
      throw new SqlException(
          SqlState.DUPLICATE_DATABASE, "database \"" + name + "\" already exists");
    }
    return new Entry.Name(Entry.Space.DATABASE, 0, name);
  }

  private boolean exists(String name) {
    return name.equals(session.firstDatabase()) || editor.entries().database(name) != null;
  }

  private Item owned(String name) {
    Item database =
        editor.entries().byId(DatabaseRights.idOf(name, session.firstDatabase(), editor.entries()));
    if (database == null) {
      throw SqlException.unsupported("dropping or changing the cluster's first database");
    }
    editor.rights().requireOwner(database);
    return database;
  }

  public void drop(SchemaChange.DropDatabase drop) {
    if (drop.ifExists() && !exists(drop.name())) {
      editor.skip(
          true,
          new SqlException(
              SqlState.INVALID_CATALOG_NAME, "database \"" + drop.name() + "\" does not exist"));
      return;
    }
    if (drop.name().equals(session.database())) {
      throw new SqlException(SqlState.OBJECT_IN_USE, "cannot drop the currently open database");
    }
    Item database = owned(drop.name());
    if (drop.name().equals(DatabaseRights.TEMPLATE)) {
      throw new SqlException(SqlState.WRONG_OBJECT_TYPE, "cannot drop a template database");
    }
    SubscriptionUse.requireNone(
        database, Subscription::database, SqlState.OBJECT_IN_USE, editor.entries());
    requireUnused(database, drop.force());
    editor.entries().recordsUnder(database.id()).forEach(editor::drop);
    dropContents(database);
    editor.drop(database);
  }

  /** Nothing outside a database rests on what is in it, so none of its texts need be read. */
  private void dropContents(Item database) {
    List<Item> schemas = editor.entries().dependents(database.id()).toList();
    List<Item> contents =
        schemas.stream().flatMap(schema -> editor.entries().dependents(schema.id())).toList();
    contents.stream()
        .flatMap(item -> editor.entries().foreignKeysFrom(item.id()))
        .toList()
        .forEach(editor::drop);
    contents.forEach(editor::drop);
    schemas.forEach(editor::drop);
  }

  public void alterSetting(SchemaChange.AlterDatabaseSetting alter) {
    Item database;
    if (alter.name().equals(session.firstDatabase())) {
      editor.rights().requireAdministrator("change this database");
      database = new Grants(editor).firstDatabase();
    } else {
      database = owned(alter.name());
    }
    // Migrations and admission look for these among the roles' settings only.
    if (alter.setting() != null
        && Set.of(Settings.ENGINE, Settings.PRIORITY).contains(Settings.keyOf(alter.setting()))) {
      throw SqlException.unsupported("ALTER DATABASE SET " + alter.setting());
    }
    StoredObject.Schema stored = (StoredObject.Schema) database.object();
    Map<String, String> settings =
        RoleSettings.altered(
            stored.allSettings(), alter.setting(), alter.values(), editor.rights().administrator());
    if (!settings.isEmpty()) {
      editor.workspace().requireVersion(SETTINGS_SINCE, "ALTER DATABASE SET");
    }
    editor.replace(database, stored.withSettings(settings));
  }

  public void alter(SchemaChange.AlterDatabase alter) {
    Item database = owned(alter.name());
    if (alter.alteration() instanceof SchemaChange.SetOwner set) {
      Item owner = editor.role(set.role());
      Roles.requireMember(owner, editor);
      editor.relyOn(owner);
      // The schema public belongs to whoever owns the database.
      Stream.concat(
              Stream.of(database),
              Stream.ofNullable(editor.entries().in(database.id()).schema("public")))
          .filter(item -> item.access().owner() == database.access().owner())
          .forEach(item -> Grants.setAccess(item, item.access().withOwner(owner.id()), editor));
    } else if (alter.alteration() instanceof SchemaChange.RenameTo rename) {
      editor.rights().requireAdministrator("rename a database");
      Entry.Name name = freeName(rename.newName());
      if (alter.name().equals(session.database())) {
        throw new SqlException(
            SqlState.FEATURE_NOT_SUPPORTED, "current database cannot be renamed");
      }
      SubscriptionUse.requireNone(
          database, Subscription::database, SqlState.FEATURE_NOT_SUPPORTED, editor.entries());
      requireUnused(database, false);
      editor.replace(database, name, database.object());
    }
  }

  /** With {@code force}, the sessions of a silent proxy end when it next hears of the drop. */
  private void requireUnused(Item database, boolean force) {
    for (Deadline deadline = Deadline.after(MAX_WAIT);
        ;
        editor.workspace().environment().sleep(POLL)) {
      DatabaseUse use = session.useOf(database.id());
      if (use == DatabaseUse.NONE || (force && use == DatabaseUse.UNKNOWN)) {
        return;
      }
      if (deadline.passed()) {
        SqlException inUse =
            new SqlException(
                SqlState.OBJECT_IN_USE,
                "database \"" + database.name() + "\" is being accessed by other users");
        throw use == DatabaseUse.SOME
            ? inUse
            : inUse
                .with('D', "A proxy that had sessions in it does not answer.")
                .with('H', "Start that proxy, or drop the database WITH (FORCE).");
      }
      if (force) {
        session.activity().stream()
            .filter(other -> other.databaseId() == database.id())
            .forEach(other -> session.signal(other.processId(), true));
      }
    }
  }
}
