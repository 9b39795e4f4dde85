package turntable.proxy.transaction;

import java.util.ArrayList;
import java.util.List;
import turntable.catalog.api.Entry;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.metadata.PartitionTree;
import turntable.proxy.dispatch.lock.Lockable;
import turntable.sql.plan.BoundStatement;

/**
 * Besides the table, a reader of a partitioned one locks the partitions that it names, or else one
 * lock that stands for all. A change to some partitions can then leave the readers of others be.
 */
final class PartitionLocks {
  private PartitionLocks() {}

  static boolean areOf(Item table) {
    return table.kind() == Entry.Kind.TABLE && table.partitioning() != null;
  }

  /** Whether its rows and bounds stay the same through any change to another partition. */
  static boolean hasOwn(Item partition, Entries entries) {
    return partition.partition() != null
        && partition.partitioning() == null
        && PartitionTree.of(partition, entries)
            .ancestors(partition)
            .map(Item::partition)
            .noneMatch(bound -> bound != null && bound.isDefault());
  }

  /** For a reader that may reach any partition. */
  static List<Long> all(Item table) {
    return areOf(table) ? List.of(Lockable.allPartitionsOf(table.id())) : List.of();
  }

  /** Those that a statement needs to read a relation. */
  static List<Long> neededBy(BoundStatement statement, Item table, Entries entries) {
    if (!areOf(table)) {
      return List.of();
    }
    List<Long> named = new ArrayList<>(1);
    for (BoundStatement.Use use : statement.uses()) {
      if (use.relationId() == table.id()) {
        Item via = entries.byId(use.viaViewId());
        if (via == null || !hasOwn(via, entries)) {
          return all(table);
        }
        named.add(via.id());
      }
    }
    return named.isEmpty() ? all(table) : named;
  }

  /** Whether all changes to the table since that position have left such a reader be. */
  static boolean spare(BoundStatement statement, Item table, long position, Entries committed) {
    List<Long> needed = neededBy(statement, table, committed);
    return !needed.equals(all(table))
        && !ExclusiveCommits.anyAfter(position, table.id(), committed)
        && needed.stream().noneMatch(id -> ExclusiveCommits.anyAfter(position, id, committed));
  }
}
