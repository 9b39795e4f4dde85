package turntable.proxy.ddl.edit;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Entry;
import turntable.catalog.api.EntryChange;
import turntable.engineapi.LockMode;
import turntable.metadata.DatabaseRights;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.metadata.Rights;
import turntable.proxy.plan.NameContext;
import turntable.proxy.spi.SystemCatalog;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.bind.Resolver;
import turntable.sql.schema.Access.Privilege;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Definition.TableColumn;
import turntable.sql.schema.EventTrigger;
import turntable.sql.schema.Relation;
import turntable.sql.schema.StoredObject;
import turntable.sql.schema.StoredTree;
import turntable.sql.show.Definitions;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.QualifiedName;

/** Finds, creates, replaces and drops entries on behalf of a role. */
@SuppressWarnings("BadInstanceof") // A pattern names a value that may be null.
public final class Editor {
  /** The cluster version from which a stored tree may name a row type. */
  private static final int ROW_TYPES_SINCE = 7;

  private static final Set<String> PREDEFINED_ROLES =
      Set.of(
          "pg_checkpoint",
          "pg_database_owner",
          "pg_execute_server_program",
          "pg_monitor",
          "pg_read_all_data",
          "pg_read_all_settings",
          "pg_read_all_stats",
          "pg_read_server_files",
          "pg_signal_backend",
          "pg_stat_scan_tables",
          "pg_write_all_data",
          "pg_write_server_files");

  private final Workspace workspace;
  private final Set<Long> repartitioned = new LinkedHashSet<>();

  private boolean commitsAtOnce;
  private boolean onlyRenames;

  public Editor(Workspace workspace) {
    this.workspace = workspace;
  }

  /** Says whether its statement is the whole of a transaction. */
  public Editor alone(boolean alone) {
    commitsAtOnce = alone;
    return this;
  }

  public boolean commitsAtOnce() {
    return commitsAtOnce;
  }

  /** Says that its statement changes nothing but names. */
  public void noteOnlyRenames() {
    onlyRenames = true;
  }

  public Entries entries() {
    return workspace.entries();
  }

  public Rights rights() {
    return new Rights(entries(), workspace.session().currentUser().id());
  }

  public Workspace workspace() {
    return workspace;
  }

  /** For syntax that the client has written. */
  public Resolver resolver() {
    return new Resolver(workspace.names(), workspace.environment(), true);
  }

  /** A stored expression over a table's row, for a generated statement. */
  public String sql(Expression stored, Item table) {
    return Definitions.sql(stored, entries().asRelation(table), workspace.names());
  }

  public static SqlException typeExists(String name) {
    return new SqlException(SqlState.DUPLICATE_OBJECT, "type \"" + name + "\" already exists");
  }

  /** Those of a table or a view. */
  public static List<TableColumn> columns(Item table) {
    return table.rel().definition().columns();
  }

  public static TableColumn column(Item table, String name) {
    return columns(table).stream()
        .filter(column -> column.name().equals(name))
        .findFirst()
        .orElseThrow(() ->
            new SqlException(
                SqlState.UNDEFINED_COLUMN,
                "column \"" + name + "\" of relation \"" + table.name() + "\" does not exist"));
  }

  /** The system catalog or view that a name means, if it means one. */
  public @Nullable Relation systemRelation(QualifiedName name) {
    for (String schema : schemasFor(name)) {
      if (workspace.scope().find(entries(), schema, name.name()) != null) {
        return null;
      }
      Relation found =
          SystemCatalog.SCHEMAS.contains(schema)
              ? workspace.names().find(schema, name.name())
              : null;
      if (found != null) {
        return found;
      }
    }
    return null;
  }

  private List<String> schemasFor(QualifiedName name) {
    return name.schema() == null ? workspace.scope().searchPath() : List.of(name.schema());
  }

  /** A table, view, sequence or index. */
  public @Nullable Item findRelation(QualifiedName name) {
    if (systemRelation(name) != null) {
      throw Rights.denied("permission denied: \"" + name.name() + "\" is a system catalog");
    }
    for (String schema : schemasFor(name)) {
      Item item = workspace.scope().find(entries(), schema, name.name());
      if (item != null && item.kind() != Entry.Kind.TYPE) {
        rights().require(get(item.parent()), Privilege.USAGE);
        return item;
      }
    }
    return null;
  }

  public Item relation(QualifiedName name) {
    Item item = findRelation(name);
    if (item != null) {
      return item;
    }
    requireSchemaOf(name);
    throw new SqlException(SqlState.UNDEFINED_TABLE, "relation \"" + name + "\" does not exist");
  }

  public void requireSchemaOf(QualifiedName name) {
    if (name.schema() != null
        && !name.schema().equals(NameContext.TEMP)
        && !SystemCatalog.SCHEMAS.contains(name.schema())) {
      schema(name.schema());
    }
  }

  public Item table(QualifiedName name) {
    return ordinaryTable(relation(name));
  }

  public static Item ordinaryTable(Item item) {
    if (item.isMaterialized()) {
      throw new SqlException(SqlState.WRONG_OBJECT_TYPE, "\"" + item.name() + "\" is not a table");
    }
    return ofKind(item, Entry.Kind.TABLE);
  }

  public static Item ofKind(Item item, Entry.Kind kind) {
    if (item.partition() != null && kind == Entry.Kind.TABLE) {
      throw SqlException.unsupported("doing this to one partition");
    }
    if (item.kind() != kind || item.partition() != null) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE,
          "\""
              + item.name()
              + "\" is not "
              + (kind == Entry.Kind.INDEX ? "an " : "a ")
              + kind.name().toLowerCase(Locale.ROOT));
    }
    return item;
  }

  public Item schema(String name) {
    if (SystemCatalog.SCHEMAS.contains(name) || name.startsWith(NameContext.TEMP_PREFIX)) {
      throw Rights.denied("permission denied for schema " + name);
    }
    Item schema = entries().schema(name);
    if (schema == null) {
      throw new SqlException(
          SqlState.INVALID_SCHEMA_NAME, "schema \"" + name + "\" does not exist");
    }
    return schema;
  }

  public Item role(String name) {
    Item role =
        switch (name) {
          case "current_user", "current_role" -> workspace.session().currentUser();
          case "session_user" -> workspace.session().sessionUser();
          default -> entries().role(name);
        };
    if (role == null && PREDEFINED_ROLES.contains(name)) {
      throw SqlException.unsupported("the predefined role " + name);
    }
    if (role == null) {
      throw new SqlException(SqlState.UNDEFINED_OBJECT, "role \"" + name + "\" does not exist");
    }
    if (entries().byId(role.id()) == null) {
      throw RoleUse.dropped(role.id());
    }
    return role;
  }

  /** The newest state of an entry that exists. */
  public Item get(long id) {
    return requireNonNull(entries().byId(id));
  }

  /** Where a new relation of this name goes. */
  public Item schemaFor(QualifiedName name, boolean temporary) {
    String stated = name.schema();
    List<String> path = stated == null ? workspace.session().schemas() : List.of();
    if (NameContext.TEMP.equals(stated)
        || (temporary && stated == null)
        || (!path.isEmpty() && path.getFirst().startsWith(NameContext.TEMP_PREFIX))) {
      DatabaseRights.require(rights(), Privilege.TEMPORARY, workspace.session().database());
      return workspace.temporarySchema(this);
    }
    if (temporary) {
      throw new SqlException(
          SqlState.INVALID_TABLE_DEFINITION,
          "cannot create temporary relation in non-temporary schema");
    }
    Item schema =
        schema(
            stated != null
                ? stated
                : path.stream()
                    .findFirst()
                    .orElseThrow(() ->
                        new SqlException(
                            SqlState.INVALID_SCHEMA_NAME,
                            "no schema has been selected to create in")));
    requireCreate(schema);
    return schema;
  }

  /** What lay beside the table of locks would be in no listing, dump or migration. */
  public void requireCreate(Item schema) {
    if (schema.name().equals(Entries.ADVISORY_SCHEMA)) {
      throw Rights.denied("permission denied for schema " + schema.name());
    }
    rights().require(schema, Privilege.CREATE);
  }

  /** The table of locks is found by its name, and locked by its key. */
  private void requireLocksUntouched(Item item, Entry.Name name, StoredObject object) {
    Item schema = entries().schema(Entries.ADVISORY_SCHEMA);
    boolean keeper = item.kind() == Entry.Kind.TABLE && entries().keepsLocks(item);
    if ((keeper || (schema != null && schema.id() == item.id()))
        && (!name.equals(item.entry().name())
            || (object instanceof StoredObject.Rel rel
                && !rel.definition().equals(item.table())))) {
      throw Rights.denied("permission denied: \"" + item.name() + "\" keeps the cluster's locks");
    }
  }

  public boolean isTemporary(Item relation) {
    return entries().schemaName(relation).startsWith(NameContext.TEMP_PREFIX);
  }

  public static Entry.Name relationName(long schemaId, String name) {
    return new Entry.Name(Entry.Space.RELATION, schemaId, name);
  }

  public boolean isTaken(long schemaId, String name) {
    return entries().byName(relationName(schemaId, name)) != null;
  }

  /**
   * Whether a new relation can have the name. If it is taken, that is an error unless {@code
   * ifNotExists}.
   */
  public boolean claim(long schemaId, String name, boolean ifNotExists) {
    if (entries().byName(relationName(schemaId, name)) instanceof Item taken
        && taken.kind() == Entry.Kind.TYPE) {
      throw typeExists(name);
    }
    return !isTaken(schemaId, name)
        || skip(
            ifNotExists,
            new SqlException(SqlState.DUPLICATE_TABLE, "relation \"" + name + "\" already exists"));
  }

  /**
   * Throws the error, or if it is {@code tolerated} makes it a notice. Always false, for the caller
   * to return.
   */
  public boolean skip(boolean tolerated, SqlException error) {
    if (!tolerated) {
      throw error;
    }
    boolean duplicate =
        Set.of(
                SqlState.DUPLICATE_TABLE,
                SqlState.DUPLICATE_SCHEMA,
                SqlState.DUPLICATE_COLUMN,
                SqlState.DUPLICATE_OBJECT)
            .contains(error.state());
    workspace.notice(
        new SqlException(
            duplicate ? error.state() : SqlState.SUCCESSFUL_COMPLETION,
            error.getMessage() + ", skipping"));
    return false;
  }

  public Item createRelation(
      long schemaId, String name, Definition definition, long owner, List<String> options) {
    claim(schemaId, name, false);
    Entry.Kind kind =
        switch (definition) {
          case Definition.Table _ -> Entry.Kind.TABLE;
          case Definition.View _, Definition.SystemView _ -> Entry.Kind.VIEW;
          case Definition.Sequence _ -> Entry.Kind.SEQUENCE;
          case Definition.Type _, Definition.Composite _ -> Entry.Kind.TYPE;
          case Definition.Callable _ -> Entry.Kind.ROUTINE;
        };
    return create(
        relationName(schemaId, name),
        kind,
        new StoredObject.Rel(
            definition,
            NewAccess.of(kind, owner, entries().byId(schemaId), entries()),
            Map.of(),
            options));
  }

  public Item create(Entry.Name name, Entry.Kind kind, StoredObject object) {
    return create(workspace.newId(), name, kind, object);
  }

  public Item create(long id, Entry.Name name, Entry.Kind kind, StoredObject made) {
    if (made instanceof StoredObject.Rel rel
        && !(rel.definition() instanceof Definition.Type || kind == Entry.Kind.ROUTINE)
        && get(name.parent()).name().startsWith(NameContext.TEMP_PREFIX)) {
      // It would come first on the session's search path.
      workspace.session().requireUnconfined("create temporary table");
    }
    if (made instanceof StoredObject.Index index) {
      requireNotFollowed(index.tableId());
    } else if (made instanceof StoredObject.ForeignKey key) {
      requireNotFollowed(key.child().tableId());
    }
    StoredObject object =
        made instanceof StoredObject.Index index
            ? index.numbered(
                1
                    + entries()
                        .dependents(index.tableId())
                        .mapToInt(other ->
                            other.object() instanceof StoredObject.Index older ? older.rank() : 0)
                        .max()
                        .orElse(0))
            : made;
    workspace.stage(
        new EntryChange.Create(
            new Entry(name, id, kind, 0, withTypeIds(object).toBytes()),
            ClusterSettings.defaultEngine(entries())));
    Claims.make(get(id), this);
    return get(id);
  }

  private void requireNotFollowed(long tableId) {
    Stream.ofNullable(entries().byId(tableId)).forEach(Item::requireNotFollowed);
  }

  public Item replace(Item item, StoredObject object) {
    return replace(item, item.entry().name(), object);
  }

  public Item replace(Item item, Entry.Name name, StoredObject object) {
    if (leavesWriters(item, object)) {
      workspace.lock(item, LockMode.SHARE_UPDATE_EXCLUSIVE, false);
    } else if (item.kind() == Entry.Kind.TABLE) {
      workspace.lock(item);
    }
    return replaceUnlocked(item, name, object);
  }

  /** Neither a table's writer nor an older snapshot goes by the names of its keys. */
  private boolean leavesWriters(Item item, StoredObject object) {
    return onlyRenames
        && item.kind() == Entry.Kind.TABLE
        && object instanceof StoredObject.Rel rel
        && item.table()
            .withoutKeyNames()
            .equals(((Definition.Table) rel.definition()).withoutKeyNames());
  }

  /**
   * Takes no lock but what a table's rows need. The staged entry keeps the position of the
   * committed one, which later changes must name too.
   */
  public Item replaceUnlocked(Item item, Entry.Name name, StoredObject object) {
    requireLocksUntouched(item, name, object);
    if (item.kind() == Entry.Kind.TABLE && object instanceof StoredObject.Rel rel) {
      if (!rel.definition().equals(item.table()) || !rel.triggers().equals(item.triggers())) {
        item.requireNotFollowed();
      }
      LockMode needed = TableChanges.needs(item.table(), (Definition.Table) rel.definition());
      if (needed != null && !leavesWriters(item, object)) {
        workspace.lock(item, needed, false);
      }
      if (rel.partitioning() != null && !TableChanges.isAnnotated(item, name, rel)) {
        noteRepartitioned(item);
      }
    }
    if (!Claims.isHarmless(item, name, object)) {
      Claims.settle(item, entries()).forEach(workspace::stage);
    }
    long definedAt = item.entry().definedAt();
    workspace.stage(
        new EntryChange.Replace(
            new Entry(name, item.id(), item.kind(), definedAt, withTypeIds(object).toBytes()),
            definedAt));
    Claims.renew(item, get(item.id()), this);
    return get(item.id());
  }

  public void noteRepartitioned(Item table) {
    repartitioned.add(table.id());
  }

  /** The partitioned tables that have changed, and still exist. */
  public List<Item> repartitioned() {
    return repartitioned.stream().flatMap(id -> Stream.ofNullable(entries().byId(id))).toList();
  }

  private StoredObject withTypeIds(StoredObject object) {
    if (!(object instanceof StoredObject.Rel rel)) {
      return object;
    }
    if (rel.trees().flatMap(StoredTree::rowTypes).findAny().isPresent()) {
      workspace.requireVersion(
          ROW_TYPES_SINCE, "a cast to a composite or row type in a definition");
    }
    rel.trees().forEach(tree -> NewerBuiltIns.requireKnownToAll(tree, workspace));
    return UsedTypes.recordedIn(rel, entries());
  }

  public void drop(Item item) {
    if (item.kind() == Entry.Kind.TABLE) {
      workspace.lock(item);
    }
    Claims.withdraw(item, entries()).forEach(workspace::stage);
    Claims.settle(item, entries()).forEach(workspace::stage);
    workspace.stage(new EntryChange.Drop(item.id(), item.entry().definedAt()));
    if (item.kind() == Entry.Kind.ROUTINE) {
      new RoutineSlots(this).closeGap(item);
      List<EventTrigger> rest =
          entries().eventTriggers().stream()
              .filter(each -> each.functionId() != item.id())
              .toList();
      if (rest.size() < entries().eventTriggers().size()) {
        Item database = requireNonNull(DatabaseRights.holder(entries()));
        replace(database, ((StoredObject.Schema) database.object()).withEventTriggers(rest));
      }
    }
  }

  /** Makes the commit fail if another session changes the entry first. */
  public void relyOn(Item item) {
    if (item.entry().definedAt() != 0) {
      workspace.stage(new EntryChange.Require(item.id(), item.entry().definedAt()));
    }
  }
}
