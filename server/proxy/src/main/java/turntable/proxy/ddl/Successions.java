package turntable.proxy.ddl;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.UnaryOperator;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.metadata.PartitionTree;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Partition;
import turntable.sql.schema.StoredObject.Standing;
import turntable.sql.type.NamedType;
import turntable.sql.type.SqlType;

/**
 * Hands a table's partitions and views to the partition that an ATTACH puts in its place. A dump
 * makes both before it attaches the table.
 */
final class Successions {
  private final Editor editor;
  private final Entries before;
  private final Item table;

  /** {@code table} is not attached yet. */
  Successions(Editor editor, Item table) {
    this.editor = editor;
    this.before = editor.entries();
    this.table = table;
  }

  /** They know the table's columns and its row type by id. */
  boolean arePossibleUnder(Definition.Table stored) {
    List<Item> heirs = before.dependents(table.id()).filter(each -> each.view() != null).toList();
    return heirs.isEmpty()
        || (ids(table.table()).equals(ids(stored))
            && table.table().nextColumnId() <= stored.nextColumnId()
            && heirs.stream()
                .flatMap(heir -> Editor.columns(heir).stream())
                .noneMatch(column -> holdsRows(column.type())));
  }

  private static List<Integer> ids(Definition.Table table) {
    return table.columns().stream().map(Definition.TableColumn::id).toList();
  }

  private static boolean holdsRows(SqlType type) {
    return (type.array() ? type.element() : type).named() instanceof NamedType.Row;
  }

  /** The successor has the table's indexes by now, under the same names. */
  void handTo(Item successor) {
    PartitionTree old = new PartitionTree(before, table);
    for (Item partition : old.partitions()) {
      Partition bound = requireNonNull(partition.partition());
      Item parent = editor.get(bound.parentId() == table.id() ? successor.id() : bound.parentId());
      Definition.View view =
          new PartitionUpkeep(editor)
              .view(
                  parent,
                  new Partition(parent.id(), bound.from(), bound.to()),
                  Editor.columns(partition));
      editor.replace(partition, partition.rel().with(view));
    }
    for (Item index : old.statedIndexes(table)) {
      Item heir = requireNonNull(editor.entries().byName(index.entry().name()));
      editor.replace(
          heir, Indexes.index(heir).with(new Standing(0, Indexes.index(index).isValid(), null)));
    }
    for (Item index :
        old.children(table).stream().flatMap(child -> old.indexes(child).stream()).toList()) {
      long parentId =
          old.attachedTo(index)
              .map(above -> requireNonNull(editor.entries().byName(above.entry().name())).id())
              .orElse(0L);
      editor.replace(
          index,
          Indexes.index(index).with(new Standing(parentId, Indexes.index(index).isValid(), null)));
    }
    Renames reads =
        new Renames(
            read -> read.id() == table.id() ? read.of(successor.id()) : read,
            UnaryOperator.identity());
    before
        .dependents(table.id())
        .filter(each -> each.view() != null && each.partition() == null)
        .forEach(view -> editor.replace(view, reads.applyTo(view.rel())));
  }
}
