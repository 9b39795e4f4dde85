package turntable.proxy.transaction;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Engine;
import turntable.catalog.api.Entry;
import turntable.catalog.api.EntryChange;
import turntable.engineapi.LockMode;
import turntable.engineapi.Piece;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.proxy.ddl.edit.ClusterSettings;
import turntable.proxy.dispatch.Transaction;
import turntable.proxy.dispatch.commit.RoomExemption;
import turntable.proxy.dispatch.lock.Lockable;
import turntable.proxy.dispatch.retry.RetryBudget;
import turntable.proxy.dispatch.retry.StalePlanException;
import turntable.proxy.spi.SystemCatalog;
import turntable.sql.function.AdvisoryFunctions;
import turntable.sql.schema.Access;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Definition.TableColumn;
import turntable.sql.schema.Relation;
import turntable.sql.schema.StoredObject;
import turntable.sql.type.SqlType;

/**
 * The table whose keys are the advisory locks, and the locks of views and definitions. It never has
 * a row, and is made when first needed.
 */
public final class AdvisoryTable {
  private static final String SCHEMA = SystemCatalog.ADVISORY_SCHEMA;
  private static final String NAME = "locks";

  private static final Definition.Table DEFINITION =
      new Definition.Table(
          List.of(column(1, "space"), column(2, "key")),
          new Definition.Key("locks_pkey", List.of(1, 2)),
          List.of(),
          List.of(),
          3);

  private AdvisoryTable() {}

  private static TableColumn column(int id, String name) {
    return new TableColumn(id, name, SqlType.INT8, true, null, Definition.Identity.NONE, null);
  }

  /** Each database has locks of its own. */
  static List<Long> key(AdvisoryFunctions.Lock lock, long database) {
    return List.of(4 * database + (lock.pair() ? 2L : 1L), lock.key());
  }

  static LockMode mode(AdvisoryFunctions.Lock lock) {
    return lock.shared() ? LockMode.FOR_SHARE : LockMode.FOR_UPDATE;
  }

  /** Null unless the table exists. */
  public static Piece.@Nullable KeyLock inPiece(
      AdvisoryFunctions.Lock lock, long database, Entries entries) {
    Item table = entries.relation(SCHEMA, NAME);
    return table == null ? null : new Piece.KeyLock(table.id(), key(lock, database), mode(lock));
  }

  static Relation obtain(ClusterAccess cluster) {
    Item table = item(cluster);
    return cluster.mirror().current().asRelation(table);
  }

  /** The lock of an entry that is no table, or of a part of one. */
  static Lockable keyOf(long key, String name, ClusterAccess cluster) {
    Item table = item(cluster);
    return new Lockable(
        cluster.mirror().current().asRelation(table), table.entry().definedAt(), key, name);
  }

  /** Until it does, no one has such a lock. */
  public static boolean exists(Entries entries) {
    return entries.relation(SCHEMA, NAME) != null;
  }

  private static Item item(ClusterAccess cluster) {
    Entries entries = cluster.mirror().current();
    if (!exists(entries)) {
      create(cluster, RetryBudget.waitFor(cluster.mirror()::confirmed));
      entries = RetryBudget.waitFor(cluster.mirror()::confirmed);
    }
    Item table = entries.relation(SCHEMA, NAME);
    if (table == null) {
      throw Conflicts.definitionChanged();
    }
    return table;
  }

  private static void create(ClusterAccess cluster, Entries entries) {
    Transaction work = cluster.dispatcher().begin(Transaction.Isolation.READ_COMMITTED);
    try {
      RoomExemption.around(work::stage, () -> define(work, cluster, entries));
      work.commit();
    } catch (StalePlanException _) {
      // Another session has made it.
    } finally {
      work.rollback();
    }
  }

  private static void define(Transaction work, ClusterAccess cluster, Entries entries) {
    Engine engine = ClusterSettings.defaultEngine(entries);
    Item schema = entries.schema(SCHEMA);
    long schemaId = schema != null ? schema.id() : RetryBudget.waitFor(cluster.entryIds()::next);
    if (schema == null) {
      byte[] bytes = new StoredObject.Schema(Access.ownedBy(Access.NO_ROLE), null).toBytes();
      work.stage(
          new EntryChange.Create(
              new Entry(
                  new Entry.Name(Entry.Space.SCHEMA, 0, SCHEMA),
                  schemaId,
                  Entry.Kind.SCHEMA,
                  0,
                  bytes),
              engine));
    }
    work.stage(
        new EntryChange.Create(
            new Entry(
                new Entry.Name(Entry.Space.RELATION, schemaId, NAME),
                RetryBudget.waitFor(cluster.entryIds()::next),
                Entry.Kind.TABLE,
                0,
                StoredObject.tableBytes(DEFINITION)),
            engine));
  }
}
