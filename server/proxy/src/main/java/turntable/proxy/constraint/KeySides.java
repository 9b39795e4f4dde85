package turntable.proxy.constraint;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.engineapi.KeyWatch;
import turntable.engineapi.LockMode;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.metadata.Link;
import turntable.metadata.PartitionTree;
import turntable.proxy.plan.CachedPlan;
import turntable.proxy.session.Session;
import turntable.proxy.session.StatementContext;
import turntable.proxy.transaction.TransactionState;
import turntable.sql.plan.ChangedColumns;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Program;
import turntable.sql.schema.Definition;
import turntable.sql.schema.PartitionBounds;
import turntable.sql.schema.Relation;
import turntable.sql.schema.StoredObject;
import turntable.sql.type.Types;

/** Finds the sides of foreign keys that a write may affect. */
public final class KeySides {
  public record Side(long keyId, KeyWatch watch) {}

  private KeySides() {}

  /** In the order in which PostgreSQL fires their triggers: as a parent first, then as a child. */
  public static List<Side> of(CachedPlan plan, Entries entries, TransactionState transaction) {
    Relation target = plan.statement().target();
    if (target == null || !entries.hasForeignKeys(target.id()) || transaction.isReplica()) {
      return List.of();
    }
    Program.Write<Plan> write = (Program.Write<Plan>) plan.bound().program();
    Definition.Table table = (Definition.Table) target.definition();
    List<Integer> ids = table.columns().stream().map(Definition.TableColumn::id).toList();
    List<Item> keys = entries.foreignKeys(target.id()).toList();
    List<Side> sides = new ArrayList<>();
    for (boolean referenced : List.of(true, false)) {
      for (Item key : keys) {
        StoredObject.KeyEnd end = referenced ? key.foreignKey().parent() : key.foreignKey().child();
        if (end.tableId() != target.id() || !end.enforced()) {
          continue;
        }
        List<Integer> columns = end.columnIds().stream().map(ids::indexOf).toList();
        boolean deferred = transaction.checks().defersAny(key, referenced);
        if (referenced
            ? ChangedColumns.mayLose(write, table, columns)
            : ChangedColumns.mayGain(write, table, columns)
                || followsRows(key, write, entries, transaction)) {
          PartitionBounds partitions =
              (deferred || key.foreignKey().partitionId() != null) && table.isPartitioned()
                  ? treeOf(end, entries).allBounds()
                  : null;
          sides.add(
              new Side(
                  key.id(),
                  new KeyWatch(
                      columns,
                      referenced,
                      mayBePartlyNull(key),
                      deferred,
                      partitions,
                      transaction.hasWork() ? transaction.work().copyStamp(target.id()) : 0,
                      null)));
        }
      }
    }
    return sides;
  }

  /** The places of the columns of each side that an update's plan says it leaves as it is. */
  public static List<Integer> keptColumns(CachedPlan plan, Entries entries) {
    Relation target = requireNonNull(plan.statement().target());
    if (!entries.hasForeignKeys(target.id())) {
      return List.of();
    }
    Program.Write<Plan> update = (Program.Write<Plan>) plan.bound().program();
    Definition.Table table = (Definition.Table) target.definition();
    List<Integer> ids = table.columns().stream().map(Definition.TableColumn::id).toList();
    return entries
        .foreignKeys(target.id())
        .flatMap(key -> Stream.of(key.foreignKey().parent(), key.foreignKey().child()))
        .filter(end -> end.tableId() == target.id())
        .map(end -> end.columnIds().stream().map(ids::indexOf).toList())
        .filter(columns -> !ChangedColumns.mayGain(update, table, columns))
        .flatMap(List::stream)
        .toList();
  }

  /** A key's values for an error's detail. Null if the session may not read them. */
  public static @Nullable String shown(
      Link.End end, List<@Nullable Object> key, Entries entries, Session session) {
    if (!session.roles().rights(entries).readsAllOf(end.table())) {
      return null;
    }
    StatementContext context = new StatementContext(session);
    return IntStream.range(0, end.columns().size())
        .mapToObj(i ->
            Types.codec(end.columns().get(i).type().unmodified())
                .toText(requireNonNull(key.get(i)), context))
        .collect(Collectors.joining(", "));
  }

  /**
   * Whether a write that sets no key matters all the same. A row takes its waiting check with it
   * when it is deleted, and gets one when it is updated again or moves to another partition. That
   * shows only if the check waits or can fail.
   */
  private static boolean followsRows(
      Item key, Program.Write<Plan> write, Entries entries, TransactionState transaction) {
    if (write.command() == Program.Command.DELETE) {
      return transaction.checks().awaits(key);
    }
    if (key.foreignKey().partitionId() != null && !write.command().locksOnly()) {
      return true; // A row may move into the key's partition.
    }
    if (write.command() != Program.Command.UPDATE
        || (key.foreignKey().valid() && !transaction.checks().defersAny(key, false))) {
      return false;
    }
    Item child = treeOf(key.foreignKey().child(), entries).table();
    return child.partitioning() != null
        || mayBePartlyNull(key)
        || transaction.changesSchema()
        || transaction.hasTaken(child.id(), LockMode.ROW_EXCLUSIVE);
  }

  /** Whether old rows may break MATCH FULL, which PostgreSQL tests at each update. */
  private static boolean mayBePartlyNull(Item key) {
    return key.foreignKey().rules().full() && !key.foreignKey().valid();
  }

  private static PartitionTree treeOf(StoredObject.KeyEnd end, Entries entries) {
    return new PartitionTree(entries, requireNonNull(entries.byId(end.tableId())));
  }
}
