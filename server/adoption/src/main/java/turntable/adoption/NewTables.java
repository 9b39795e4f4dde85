package turntable.adoption;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import turntable.catalog.api.Engine;
import turntable.catalog.api.Entry;
import turntable.catalog.api.EntryChange;
import turntable.catalog.api.Part;
import turntable.catalog.api.Route;
import turntable.catalog.api.TableHead;
import turntable.controlapi.Adoption;
import turntable.controlapi.TableName;
import turntable.lake.LakeSnapshot;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.metadata.Numbers;
import turntable.metadata.Rights;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.parse.Identifiers;
import turntable.sql.schema.Access;
import turntable.sql.schema.Definition;
import turntable.sql.schema.StoredObject;
import turntable.table.AdoptedTables;
import turntable.table.TableHistory;
import turntable.table.layer.Run;

/** Makes the entries of newly adopted tables, and of their schemas, in one database. */
final class NewTables {
  /** As {@code ALTER SYSTEM} stores it. */
  private static final String DEFAULT_ENGINE = "turntable.default_engine";

  private final Cluster cluster;
  private final long database;
  private final Numbers ids;

  /** A table whose description is stored, in files named by {@code position}. */
  record Draft(
      TableName name,
      long id,
      Adoption adoption,
      Definition.Table definition,
      AdoptedTables.Replacement rows,
      long position) {}

  NewTables(Cluster cluster, long database) {
    this.cluster = cluster;
    this.database = database;
    ids = Numbers.entryIds(cluster.catalog);
  }

  static void requireUsable(TableName name) {
    for (String part : List.of(name.schema(), name.name())) {
      if (part.isEmpty() || part.indexOf(0) >= 0 || !Identifiers.truncate(part).equals(part)) {
        throw SqlException.unsupported(
            "a name that is empty, has a NUL or is over " + Identifiers.MAX_BYTES + " bytes long");
      }
    }
    if (name.schema().matches("(?s)pg_.*|information_schema|turntable(_subscription_.*)?")) {
      throw SqlException.unsupported("a table in the reserved schema " + name.schema());
    }
  }

  static void requireFree(TableName name, Entries entries) {
    Item schema = entries.schema(name.schema());
    if (schema != null && entries.byName(entryName(schema.id(), name)) != null) {
      throw new SqlException(SqlState.DUPLICATE_TABLE, "another relation has that name");
    }
  }

  private static Entry.Name entryName(long schemaId, TableName name) {
    return new Entry.Name(Entry.Space.RELATION, schemaId, name.name());
  }

  Draft draft(TableName name, SourceState source, LakeSnapshot snapshot, SourceColumns columns) {
    long id = ids.next(TableHistory.deadline());
    long position = cluster.position();
    Run run =
        cluster
            .tables
            .writer(id, position)
            .write(
                source.origin(),
                snapshot,
                columns.ids(),
                columns.definition().nextColumnId(),
                List.of());
    return new Draft(
        name,
        id,
        source.adoption(),
        columns.definition(),
        AdoptedTables.replacingBy(run, position),
        position);
  }

  /** All or none. They belong to the oldest administrator, and nobody else has a right on them. */
  void create(List<Draft> drafts) {
    for (int attempt = 0; attempt < Cluster.MAX_ATTEMPTS; attempt++) {
      if (tryToCreate(drafts, cluster.entries().in(database))) {
        return;
      }
    }
    throw new SqlException(
        SqlState.SERIALIZATION_FAILURE, "the catalog did not take the table; run this again");
  }

  private boolean tryToCreate(List<Draft> drafts, Entries entries) {
    Item owner = requireNonNull(entries.byId(Rights.oldestAdministrator(entries)));
    Access access = Access.ownedBy(owner.id());
    Engine engine = defaultEngine(entries);
    List<EntryChange> changes = new ArrayList<>();
    changes.add(new EntryChange.Require(owner.id(), owner.entry().definedAt()));
    Map<String, Long> schemas = new HashMap<>();
    List<Part> parts = new ArrayList<>();
    for (Draft draft : drafts) {
      requireFree(draft.name(), entries);
      long schema =
          schemas.computeIfAbsent(
              draft.name().schema(), name -> schemaId(name, access, entries, changes));
      StoredObject.Rel table =
          draft
              .adoption()
              .marking(new StoredObject.Rel(draft.definition(), access, Map.of(), List.of()));
      Entry.Name name = entryName(schema, draft.name());
      changes.add(
          new EntryChange.Create(
              new Entry(name, draft.id(), Entry.Kind.TABLE, 0, table.toBytes()), engine));
      TableHead empty = new TableHead(draft.id(), 0, 0, new Route(engine, 1, 1), 0);
      parts.add(Cluster.replacing(empty, draft.rows(), draft.position()));
    }
    return cluster.commit(parts, changes);
  }

  private long schemaId(String name, Access access, Entries entries, List<EntryChange> changes) {
    Item known = entries.schema(name);
    if (known != null) {
      return known.id();
    }
    long id = ids.next(TableHistory.deadline());
    byte[] schema = new StoredObject.Schema(access, null).toBytes();
    changes.add(
        new EntryChange.Create(
            new Entry(entries.schemaEntry(name), id, Entry.Kind.SCHEMA, 0, schema), Engine.A));
    return id;
  }

  private static Engine defaultEngine(Entries entries) {
    Item setting = entries.setting(DEFAULT_ENGINE);
    return setting != null
            && ((StoredObject.Setting) setting.object()).value().equalsIgnoreCase(Engine.B.name())
        ? Engine.B
        : Engine.A;
  }
}
