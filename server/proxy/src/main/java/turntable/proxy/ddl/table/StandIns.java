package turntable.proxy.ddl.table;

import java.util.List;
import turntable.metadata.Item;
import turntable.metadata.PartitionTree;
import turntable.proxy.ddl.edit.Editor;
import turntable.sql.SqlException;
import turntable.sql.schema.StoredObject;
import turntable.sql.schema.StoredObject.IndexKind;
import turntable.sql.schema.StoredObject.Standing;

/**
 * Only an index of the table keeps rows out. Where partitions have one that the table lacks, it
 * gets a stand-in: an index as if made with ONLY, which no statement or catalog shows.
 */
final class StandIns {
  private StandIns() {}

  /** Whether a partition's index must have one like it on the table. */
  static boolean isNeededFor(Item index) {
    return Indexes.index(index).kind() != IndexKind.PLAIN || Indexes.shape(index).computes();
  }

  /** Writes rely on each key of the table having all the columns that decide a row's partition. */
  static void requirePossible(Item index, PartitionTree tree) {
    StoredObject.Index stored = Indexes.index(index);
    if (stored.shape().nullsEqual()) {
      throw SqlException.unsupported("NULLS NOT DISTINCT on a partition");
    }
    if (stored.kind() != IndexKind.PLAIN
        && tree.members()
            .map(Item::partitioning)
            .anyMatch(key -> key != null && !stored.columnIds().containsAll(key.columnIds()))) {
      throw SqlException.unsupported(
          "a unique index on a partition that lacks a partitioning column of its table");
    }
  }

  /** Makes and drops them as needed. The caller then gives them their reach. */
  static void follow(Item table, Editor editor) {
    PartitionTree tree = new PartitionTree(editor.entries(), table);
    List<Item> stated = tree.statedIndexes(table);
    List<Item> lacking =
        tree.partitions().stream()
            .flatMap(partition -> tree.indexes(partition).stream())
            .filter(own -> stated.stream().noneMatch(whole -> areAlike(own, whole)))
            .filter(StandIns::isNeededFor)
            .toList();
    for (Item index : tree.indexes(table)) {
      if (index.isStandIn() && lacking.stream().noneMatch(own -> areAlike(own, index))) {
        new Indexes(editor).drop(index);
      }
    }
    for (Item own : lacking) {
      if (Indexes.of(table, editor).stream().noneMatch(whole -> areAlike(own, whole))) {
        add(own, editor.get(table.id()), editor);
      }
    }
  }

  private static boolean areAlike(Item one, Item other) {
    return Indexes.index(one).isLike(Indexes.index(other));
  }

  private static void add(Item own, Item table, Editor editor) {
    String name = Item.STAND_IN + editor.workspace().newId();
    Item made =
        new Indexes(editor)
            .add(
                table,
                name,
                Indexes.shape(own),
                Indexes.index(own).kind() != IndexKind.PLAIN,
                false);
    editor.replace(made, Indexes.index(made).with(new Standing(0, false, null)));
  }
}
