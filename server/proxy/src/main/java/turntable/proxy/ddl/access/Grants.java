package turntable.proxy.ddl.access;

import java.util.Collections;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Entry;
import turntable.metadata.DatabaseRights;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.metadata.Rights;
import turntable.proxy.ddl.edit.Editor;
import turntable.proxy.ddl.routine.RoutineTargets;
import turntable.proxy.dispatch.commit.RoomExemption;
import turntable.proxy.spi.SystemCatalog;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.schema.Access;
import turntable.sql.schema.Access.Privilege;
import turntable.sql.schema.StoredObject;
import turntable.sql.syntax.AccessChange;
import turntable.sql.syntax.QualifiedName;

/**
 * GRANT and REVOKE. Rights are part of an object's definition, so a change reaches every cached
 * plan and result.
 */
public final class Grants {

  static final Set<Privilege> ON_TABLES = EnumSet.range(Privilege.SELECT, Privilege.TRIGGER);
  private static final Set<Privilege> ON_SEQUENCES =
      EnumSet.of(Privilege.SELECT, Privilege.UPDATE, Privilege.USAGE);
  private static final Set<Privilege> ON_SCHEMAS = EnumSet.of(Privilege.USAGE, Privilege.CREATE);
  private static final Set<Privilege> ON_DATABASES =
      EnumSet.range(Privilege.CREATE, Privilege.TEMPORARY);
  private static final Set<Privilege> ON_ROUTINES = EnumSet.of(Privilege.EXECUTE);
  private static final Set<Privilege> ON_RELATIONS =
      EnumSet.range(Privilege.SELECT, Privilege.USAGE);
  private static final Set<Privilege> ON_COLUMNS =
      EnumSet.of(Privilege.SELECT, Privilege.INSERT, Privilege.UPDATE, Privilege.REFERENCES);

  /** PostgreSQL's privileges on kinds of object that do not exist here. */
  private static final Set<String> ON_OTHERS = Set.of("set");

  private static final Map<String, Privilege> BY_WORD =
      Stream.of(Privilege.values())
          .collect(Collectors.toMap(each -> each.name().toLowerCase(Locale.ROOT), each -> each));

  private final Editor editor;

  public Grants(Editor editor) {
    this.editor = editor;
  }

  public static void requireCreateOnDatabase(Editor editor) {
    DatabaseRights.require(
        editor.rights(), Privilege.CREATE, editor.workspace().session().database());
  }

  /** For a new owner, which is the only way to take the old one's rights. */
  public static void setAccess(Item item, Access access, Editor editor) {
    RoomExemption.around(editor.workspace()::stage, () -> editor.replace(item, with(item, access)));
  }

  private static StoredObject with(Item item, Access access) {
    return item.object() instanceof StoredObject.Schema schema
        ? schema.with(access)
        : item.rel().with(access);
  }

  void apply(AccessChange.Grant grant) {
    apply(grant, grant.objects().stream().flatMap(name -> objects(grant, name)));
  }

  void apply(AccessChange.GrantOnRoutines on) {
    apply(
        on.grant(),
        Stream.concat(
            on.routines().stream().map(new RoutineTargets(editor)::get),
            on.grant().objects().stream()
                .flatMap(name -> objects(on.grant(), name))
                .filter(item -> RoutineTargets.isOf(on.kind(), item))));
  }

  private void apply(AccessChange.Grant grant, Stream<Item> items) {
    List<Long> objects = items.map(Item::id).toList();
    List<Long> grantees = grantees(grant);
    Set<Privilege> named = named(grant);
    for (long id : objects) {
      Item item = editor.get(id);
      Set<Privilege> privileges = isAll(grant) ? possibleOn(item) : fitting(named, item);
      if (privileges.isEmpty()) {
        continue;
      }
      if (editor.rights().actsAs(item.access().owner())) {
        change(item, grant.revoke(), privileges, grantees);
      } else {
        requireAnyOf(possibleOn(item), item);
        // PostgreSQL revokes from each column too, and asks the same there.
        if (grant.revoke() && !Collections.disjoint(privileges, ON_COLUMNS)) {
          requireAnyOf(ON_COLUMNS, item);
        }
        warnOfNoChange(grant, nameOf(item));
      }
    }
  }

  List<Long> grantees(AccessChange.Grant grant) {
    return grant.grantees().stream()
        .map(name -> name.equals("public") ? Access.PUBLIC : editor.role(name).id())
        .toList();
  }

  private void change(Item item, boolean revoke, Set<Privilege> privileges, List<Long> grantees) {
    Set<Access.Grant> grants = new LinkedHashSet<>(item.access().grants());
    for (Privilege privilege : privileges) {
      for (long grantee : grantees) {
        if (revoke
            && grantee == item.access().owner()
            && !new Rights(editor.entries(), grantee).administrator()) {
          throw SqlException.unsupported("revoking a right from an object's owner");
        }
        if (revoke) {
          grants.remove(new Access.Grant(grantee, privilege));
          if (grantee == Access.PUBLIC && DatabaseRights.isPublicAtFirst(privilege)) {
            grants.add(DatabaseRights.revokedFromPublic(privilege));
          }
        } else {
          grants.add(new Access.Grant(grantee, privilege));
        }
      }
    }
    Access changed = new Access(item.access().owner(), List.copyOf(grants));
    if (!changed.equals(item.access())) {
      editor.replaceUnlocked(item, item.entry().name(), with(item, changed));
    }
  }

  /** One who may grant nothing is only warned, if it has some right on the object. */
  private void requireAnyOf(Set<Privilege> privileges, Item item) {
    Rights rights = editor.rights();
    if (privileges.stream()
        .noneMatch(privilege ->
            isDatabase(item)
                ? DatabaseRights.allow(rights, item, privilege)
                : rights.allows(item, privilege))) {
      throw Rights.denied(
          "permission denied for %s %s"
              .formatted(isDatabase(item) ? "database" : item.noun(), nameOf(item)));
    }
  }

  private void warnOfNoChange(AccessChange.Grant grant, String name) {
    editor
        .workspace()
        .warn(
            grant.revoke() ? SqlState.PRIVILEGE_NOT_REVOKED : SqlState.PRIVILEGE_NOT_GRANTED,
            "no privileges %s for \"%s\""
                .formatted(grant.revoke() ? "could be revoked" : "were granted", name));
  }

  private String nameOf(Item item) {
    return item.kind() == Entry.Kind.SETTING
        ? editor.workspace().session().firstDatabase()
        : item.name();
  }

  private static boolean isDatabase(Item item) {
    return item.kind() == Entry.Kind.DATABASE || item.kind() == Entry.Kind.SETTING;
  }

  private Stream<Item> objects(AccessChange.Grant grant, QualifiedName name) {
    if (isOfSystem(grant.scope(), name) && editor.rights().administrator()) {
      throw SqlException.unsupported("changing the rights on a system catalog");
    }
    return switch (grant.scope()) {
      case TABLE -> {
        Item item = editor.relation(name);
        yield Stream.of(
            item.kind() == Entry.Kind.INDEX ? Editor.ofKind(item, Entry.Kind.TABLE) : item);
      }
      case SEQUENCE -> Stream.of(Editor.ofKind(editor.relation(name), Entry.Kind.SEQUENCE));
      case SCHEMA -> Stream.of(editor.schema(name.name()));
      case DATABASE -> Stream.ofNullable(database(grant, name.name()));
      case ROUTINES -> allIn(name);
      case ALL_TABLES_IN_SCHEMA ->
          allIn(name)
              .filter(item -> item.kind() == Entry.Kind.TABLE || item.kind() == Entry.Kind.VIEW);
      case ALL_SEQUENCES_IN_SCHEMA ->
          allIn(name).filter(item -> item.kind() == Entry.Kind.SEQUENCE);
    };
  }

  private boolean isOfSystem(AccessChange.Scope scope, QualifiedName name) {
    return switch (scope) {
      case TABLE, SEQUENCE -> editor.systemRelation(name) != null;
      case SCHEMA, ALL_TABLES_IN_SCHEMA, ROUTINES, ALL_SEQUENCES_IN_SCHEMA ->
          SystemCatalog.SCHEMAS.contains(name.name());
      case DATABASE -> false;
    };
  }

  private Stream<Item> allIn(QualifiedName schemaName) {
    Item schema = editor.schema(schemaName.name());
    editor.rights().require(schema, Privilege.USAGE);
    return editor.entries().dependents(schema.id());
  }

  /** The first database has no entry until an administrator changes its rights. */
  private @Nullable Item database(AccessChange.Grant grant, String name) {
    long id =
        DatabaseRights.idOf(name, editor.workspace().session().firstDatabase(), editor.entries());
    if (id != Entries.FIRST_DATABASE) {
      return editor.get(id);
    }
    Item database = editor.entries().byName(DatabaseRights.ENTRY);
    if (database != null) {
      return database;
    }
    if (!editor.rights().administrator()) {
      warnOfNoChange(grant, name);
      return null;
    }
    return newFirstDatabase();
  }

  /** The entry that holds what belongs to the session's database as a whole. */
  public Item currentDatabase() {
    return Objects.requireNonNullElseGet(
        DatabaseRights.holder(editor.entries()), this::newFirstDatabase);
  }

  Item firstDatabase() {
    return Objects.requireNonNullElseGet(
        editor.entries().byName(DatabaseRights.ENTRY), this::newFirstDatabase);
  }

  private Item newFirstDatabase() {
    return editor.create(
        DatabaseRights.ENTRY,
        Entry.Kind.SETTING,
        new StoredObject.Schema(Access.ownedBy(Access.NO_ROLE), null));
  }

  private static boolean isAll(AccessChange.Grant grant) {
    return grant.privileges().equals(List.of("all"));
  }

  private static Set<Privilege> possibleOn(Item item) {
    return switch (item.kind()) {
      case DATABASE, SETTING -> ON_DATABASES;
      case SCHEMA -> ON_SCHEMAS;
      case ROUTINE -> ON_ROUTINES;
      case SEQUENCE -> ON_SEQUENCES;
      default -> ON_TABLES;
    };
  }

  /** ON TABLE may name a sequence, which then gets those of the rights that it can have. */
  private Set<Privilege> fitting(Set<Privilege> named, Item item) {
    if (possibleOn(item).containsAll(named)) {
      return named;
    }
    if (item.kind() != Entry.Kind.SEQUENCE) {
      throw invalid("usage", "table");
    }
    editor
        .workspace()
        .warn(
            SqlState.INVALID_GRANT_OPERATION,
            "sequence \"" + item.name() + "\" only supports USAGE, SELECT, and UPDATE privileges");
    Set<Privilege> fitting = EnumSet.copyOf(named);
    fitting.retainAll(ON_SEQUENCES);
    return fitting;
  }

  static Set<Privilege> named(AccessChange.Grant grant) {
    return switch (grant.scope()) {
      case TABLE, ALL_TABLES_IN_SCHEMA -> named(grant, ON_RELATIONS, "relation");
      case SEQUENCE, ALL_SEQUENCES_IN_SCHEMA -> named(grant, ON_SEQUENCES, "sequence");
      case SCHEMA -> named(grant, ON_SCHEMAS, "schema");
      case ROUTINES -> named(grant, ON_ROUTINES, "function");
      case DATABASE -> named(grant, ON_DATABASES, "database");
    };
  }

  static Set<Privilege> named(AccessChange.Grant grant, Set<Privilege> possible, String noun) {
    if (isAll(grant)) {
      return possible;
    }
    Set<Privilege> named = EnumSet.noneOf(Privilege.class);
    for (String word : grant.privileges()) {
      Privilege privilege = BY_WORD.get(word.equals("temp") ? "temporary" : word);
      if (privilege != null && possible.contains(privilege)) {
        named.add(privilege);
      } else if (privilege != null || ON_OTHERS.contains(word)) {
        throw invalid(word, noun);
      } else if (!word.equals("rule")) { // PostgreSQL still passes over this old one.
        throw new SqlException(
            SqlState.SYNTAX_ERROR, "unrecognized privilege type \"" + word + '"');
      }
    }
    return named;
  }

  private static SqlException invalid(String word, String noun) {
    return new SqlException(
        SqlState.INVALID_GRANT_OPERATION,
        "invalid privilege type " + word.toUpperCase(Locale.ROOT) + " for " + noun);
  }
}
