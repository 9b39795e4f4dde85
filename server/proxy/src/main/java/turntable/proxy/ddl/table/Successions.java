package turntable.proxy.ddl.table;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import turntable.catalog.api.Entry;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.metadata.PartitionTree;
import turntable.proxy.ddl.edit.Editor;
import turntable.sql.schema.Definition;
import turntable.sql.schema.ObjectIds;
import turntable.sql.schema.Partition;
import turntable.sql.schema.StoredObject.Standing;
import turntable.sql.syntax.Expression.FieldId;
import turntable.sql.syntax.Outline;
import turntable.sql.syntax.QualifiedName;
import turntable.sql.type.NamedType;

/**
 * Hands a table's partitions and views to the partition that an ATTACH puts in its place. A dump
 * makes both before it attaches the table.
 */
@SuppressWarnings("BadInstanceof") // A pattern names a value that may be null.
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

  /** They know the table's columns by id. */
  boolean arePossibleUnder(Definition.Table stored) {
    return before.dependents(table.id()).allMatch(each -> each.view() == null)
        || (ids(table.table()).equals(ids(stored))
            && table.table().nextColumnId() <= stored.nextColumnId());
  }

  private static List<Integer> ids(Definition.Table table) {
    return table.columns().stream().map(Definition.TableColumn::id).toList();
  }

  /** The successor has the table's indexes by now, under the same names. */
  void handTo(Item successor) {
    PartitionTree old = new PartitionTree(before, table);
    for (Item partition : old.partitions()) {
      Partition bound = requireNonNull(partition.partition());
      Item parent = editor.get(bound.parentId() == table.id() ? successor.id() : bound.parentId());
      Definition.View view =
          PartitionUpkeep.view(
              PartitionTree.of(parent, editor.entries()),
              parent,
              new Partition(parent.id(), bound.from(), bound.to(), bound.checks()),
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

    before
        .dependents(table.id())
        .filter(each -> each.view() != null && each.partition() == null)
        .forEach(view ->
            editor.replace(
                view, view.rel().withView(reading(successor.id(), requireNonNull(view.view())))));
    passRowType(table, successor);
    passRoutines(successor);
  }

  /** Those that take or return its rows. A DETACH does this too. */
  void passRoutines(Item successor) {
    Map<Long, Long> types =
        Map.of(
            ObjectIds.rowType(table.id()),
            ObjectIds.rowType(successor.id()),
            ObjectIds.arrayType(table.id()),
            ObjectIds.arrayType(successor.id()));
    for (Item user :
        before.naming(table).filter(each -> each.kind() == Entry.Kind.ROUTINE).toList()) {
      Item now = editor.get(user.id());
      editor.replace(
          now,
          now.rel()
              .with(
                  new Definition.Callable(
                      now.routine().withTypes(type -> types.getOrDefault(type, type)))));
    }
  }

  /** To the columns of whole rows, in the views that read a relation and those that read them. */
  private void passRowType(Item relation, Item successor) {
    for (Item reader : before.dependents(relation.id()).toList()) {
      if (editor.entries().byId(reader.id()) instanceof Item now
          && now.kind() == Entry.Kind.VIEW
          && Editor.columns(now).stream().anyMatch(this::holdsRows)) {
        NamedType rows = new NamedType.Row(successor.id(), successor.name());
        Columns.change(
            now,
            column -> holdsRows(column) ? column.withType(column.type().as(rows), null) : column,
            editor);
        passRowType(reader, successor);
      }
    }
  }

  private boolean holdsRows(Definition.TableColumn column) {
    return column.type().named() instanceof NamedType.Row row && row.entryId() == table.id();
  }

  private Definition.View reading(long successor, Definition.View view) {
    LongUnaryOperator now = id -> id == table.id() ? successor : id;
    return view.withQuery(
        view.query()
            .map(
                Record.class,
                node ->
                    switch (node) {
                      case QualifiedName name when name.id() == table.id() ->
                          QualifiedName.ofId(successor, name.only());
                      case FieldId field ->
                          new FieldId(
                              field.row(),
                              field.column(),
                              field.name(),
                              now.applyAsLong(field.relation()));
                      case Outline.Label label ->
                          new Outline.Label(
                              label.id(), label.name(), now.applyAsLong(label.relation()));
                      default -> node;
                    }),
        view.dependencies().stream()
            .map(read -> new Definition.Dependency(now.applyAsLong(read.id()), read.needs()))
            .toList());
  }
}
