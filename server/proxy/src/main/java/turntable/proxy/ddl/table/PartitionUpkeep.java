package turntable.proxy.ddl.table;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import turntable.engineapi.LockMode;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.metadata.PartitionTree;
import turntable.proxy.ddl.edit.Defaults;
import turntable.proxy.ddl.edit.Editor;
import turntable.proxy.ddl.trigger.StoredTriggers;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Partition;
import turntable.sql.schema.StoredObject;
import turntable.sql.schema.StoredTree;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.Expression.ColumnId;
import turntable.sql.syntax.FromItem;
import turntable.sql.syntax.Outline;
import turntable.sql.syntax.QualifiedName;
import turntable.sql.syntax.Query;

/**
 * Brings partitions in step with their table at the end of a statement: their columns, their
 * queries, their indexes, and the check that each row has a partition.
 */
public final class PartitionUpkeep {
  private final Editor editor;

  public PartitionUpkeep(Editor editor) {
    this.editor = editor;
  }

  public static Definition.View view(
      PartitionTree tree, Item parent, Partition bound, List<Definition.TableColumn> columns) {
    long tableId = tree.table().id();
    FromItem table =
        new FromItem.Named(
            QualifiedName.ofId(tableId, false),
            null,
            new Outline(ColumnId.OWN_ROW, List.of(), List.of(), false));
    // The star follows the table's columns.
    Query.Select rows =
        new Query.Select(
            false,
            List.of(),
            List.of(new Query.Item(new Expression.Star(List.of(), 0), null)),
            List.of(table),
            tree.condition(parent, bound),
            List.of(),
            false,
            null,
            List.of());
    return new Definition.View(
        StoredTree.of(Query.of(rows)),
        columns,
        List.of(new Definition.Dependency(tableId, null)),
        bound);
  }

  /** Gives all partitions under a table or a partition the default that it has for a column. */
  public void passDefaultDown(Item parent, String name) {
    Definition.TableColumn from = Editor.column(parent, name);
    PartitionTree tree = PartitionTree.of(parent, editor.entries());
    for (Item partition : tree.partitions()) {
      if (tree.ancestors(partition).skip(1).anyMatch(parent::equals)) {
        Columns.change(
            partition,
            column ->
                column.id() == from.id()
                    ? column.withDefault(from.defaultExpression(), Definition.Identity.NONE)
                    : column,
            editor);
      }
    }
  }

  /** PostgreSQL makes the indexes on a column with a new type anew, and so for all partitions. */
  public void completeIndexesOn(Item table, String column) {
    Indexes indexes = new Indexes(editor);
    for (Item index : indexes.using(table, Editor.column(table, column))) {
      StoredObject.Index stored = Indexes.index(index);
      if (stored.isValid() || index.isStandIn()) {
        continue;
      }
      indexes.compute(Indexes.shape(index), table);
      if (stored.kind() != StoredObject.IndexKind.PLAIN) {
        new Constraints(editor).requireDistinct(table, index.name(), Indexes.shape(index));
      }
      new PartitionIndexes(editor)
          .passDown(
              editor.replace(index, stored.with(new StoredObject.Standing(0, true, null))), false);
    }
  }

  public void followAll(Entries before, boolean only) {
    editor.repartitioned().forEach(table -> follow(table, before, only));
  }

  /** With {@code only}, new indexes and defaults stay the table's own. */
  void follow(Item named, Entries before, boolean only) {
    new StoredTriggers(editor).passDown(named);
    Item table = editor.get(named.id());
    Item old = Objects.requireNonNullElse(before.byId(table.id()), table);
    PartitionTree tree = new PartitionTree(editor.entries(), table);
    table.table().checks().forEach(each -> requireInherited(each, table));
    tree.members()
        .filter(member -> member.partitioning() != null)
        .forEach(member -> requireKey(requireNonNull(member.partitioning()), table.table()));
    for (Item partition : tree.partitions()) {
      List<Definition.TableColumn> columns =
          table.table().columns().stream()
              .map(column -> inPartition(column, partition, old, only))
              .toList();
      Definition.View view =
          view(tree, tree.parent(partition), requireNonNull(partition.partition()), columns);
      if (!view.equals(partition.view())) {
        editor.replace(partition, partition.rel().with(view));
      }
    }
    boolean reaches =
        new PartitionIndexes(editor).follow(table, new PartitionTree(before, old), only);
    Definition.Check check =
        new Definition.Check(Definition.Check.HAS_PARTITION, StoredTree.of(tree.taken(table)));
    // Saved even if it is the same, so that no write planned under the old bounds can commit.
    TableDraft draft = TableDraft.of(editor, editor.get(table.id()));
    draft.removeConstraint(check.name());
    draft.addCheck(check);
    if (reaches) {
      new Indexes(editor).putComputations(draft, editor.get(table.id()));
    }
    Item saved = draft.save();
    if (draft.takeUpPrimaryKey()) {
      editor.workspace().lock(saved, LockMode.ACCESS_EXCLUSIVE, false);
      new Constraints(editor).resort(saved, draft);
    }
  }

  static void requireInherited(Definition.Check check, Item table) {
    if (check.traits().contains(Definition.Check.Trait.NO_INHERIT)) {
      throw new SqlException(
          SqlState.INVALID_TABLE_DEFINITION,
          "cannot add NO INHERIT constraint to partitioned table \"" + table.name() + '"');
    }
  }

  private static void requireKey(Partition.Key key, Definition.Table table) {
    for (Definition.Key unique :
        Stream.concat(Stream.ofNullable(table.primaryKey()), table.uniqueKeys().stream())
            .toList()) {
      if (!unique.index().parts().stream()
          .map(Definition.IndexPart::columnId)
          .toList()
          .containsAll(key.columnIds())) {
        throw new SqlException(
            SqlState.FEATURE_NOT_SUPPORTED,
            "unique constraint on partitioned table must include all partitioning columns");
      }
    }
  }

  private Definition.TableColumn inPartition(
      Definition.TableColumn column, Item partition, Item old, boolean only) {
    Function<Item, Optional<Definition.TableColumn>> same =
        item -> Editor.columns(item).stream().filter(each -> each.id() == column.id()).findFirst();
    Definition.TableColumn own = same.apply(partition).orElse(null);
    // A default that was the table's is restated along with it, as when its type changes.
    boolean inherited =
        own != null
            && same.apply(old)
                .filter(
                    earlier -> Objects.equals(earlier.defaultExpression(), own.defaultExpression()))
                .isPresent()
            && own.defaultExpression() != null;
    if (column.generated()) {
      return column;
    }
    return column.withDefault(
        own != null && !own.generated() && (only || !inherited || column.isIdentity())
            ? Defaults.retyped(own, column.type(), editor)
            : column.isIdentity() ? null : column.defaultExpression(),
        Definition.Identity.NONE);
  }
}
