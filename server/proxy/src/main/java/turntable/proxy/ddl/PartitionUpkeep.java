package turntable.proxy.ddl;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Entry;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.metadata.PartitionTree;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.parse.Identifiers;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Partition;
import turntable.sql.schema.StoredObject;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.IndexShape;
import turntable.sql.syntax.Sourced;

/**
 * Brings partitions in step with their table at the end of a statement: their columns, their
 * queries, their indexes, and the check that each row has a partition. A partition's index is only
 * a name for its part of the table's.
 */
final class PartitionUpkeep {
  private final Editor editor;

  PartitionUpkeep(Editor editor) {
    this.editor = editor;
  }

  Definition.View view(Item parent, Partition bound, List<Definition.TableColumn> columns) {
    PartitionTree tree = PartitionTree.of(parent, editor.entries());
    return new Definition.View(
        "SELECT * FROM "
            + editor.entries().sqlName(tree.table())
            + " WHERE "
            + tree.condition(parent, bound),
        List.of("pg_catalog"),
        columns,
        List.of(Views.asSeenNow(editor.entries().asRelation(tree.table()))),
        bound);
  }

  /** With no name, it gets the one that PostgreSQL would choose. */
  void mirror(Item index, Item partition, @Nullable String name) {
    StoredObject.Index source = Indexes.index(index);
    Item made =
        add(
            partition,
            name != null
                ? name
                : GeneratedNames.ofIndex(
                    partition.name(),
                    source.kind(),
                    source.labels(),
                    taken -> editor.isTaken(partition.parent(), taken)),
            source.kind(),
            Indexes.shape(index));
    new Indexes(editor).takeLabels(made, source);
  }

  /** Any index but a plain one must be the table's, since only that is enforced. */
  Item add(Item partition, @Nullable String stated, StoredObject.IndexKind kind, IndexShape shape) {
    StorageOptions.check(shape);
    boolean primary = kind == StoredObject.IndexKind.PRIMARY_KEY;
    if (primary
        && Indexes.of(partition, editor).stream()
            .anyMatch(index -> Indexes.index(index).kind() == kind)) {
      throw new SqlException(
          SqlState.INVALID_TABLE_DEFINITION,
          "multiple primary keys for table \"" + partition.name() + "\" are not allowed");
    }
    String name =
        stated != null
            ? stated
            : GeneratedNames.ofIndex(
                partition.name(),
                kind,
                shape.labels(),
                taken -> editor.isTaken(partition.parent(), taken));
    editor.claim(partition.parent(), name, false);
    Item made =
        editor.create(
            Editor.relationName(partition.parent(), name),
            Entry.Kind.INDEX,
            new StoredObject.Index(
                partition.id(),
                kind,
                shape.keys().stream()
                    .map(key ->
                        key.column() == null ? 0 : Editor.column(partition, key.column()).id())
                    .toList(),
                shape.text()));
    PartitionTree tree = PartitionTree.of(partition, editor.entries());
    if (tree.alike(made, tree.table()).findAny().isEmpty()) {
      if (kind != StoredObject.IndexKind.PLAIN || shape.computes()) {
        throw SqlException.unsupported(
            "a unique, partial or expression index on a partition that its table lacks");
      }
      editor
          .workspace()
          .notice(
              new SqlException(
                  SqlState.SUCCESSFUL_COMPLETION,
                  "an index on one partition is recorded, but speeds nothing up"));
    }
    return made;
  }

  /** Gives a divided partition's new index to those below it. */
  void passDown(Item index, Item partition) {
    for (Item child : PartitionTree.of(partition, editor.entries()).children(partition)) {
      if (PartitionTree.of(child, editor.entries()).twin(index, child).isEmpty()) {
        mirror(index, child, null);
      }
      passDown(index, child);
    }
  }

  /** Gives all partitions under a table or a partition the default that it has for a column. */
  void passDefaultDown(Item parent, String name) {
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

  void followAll(Entries before, boolean only) {
    editor.repartitioned().forEach(table -> follow(table, before, only));
  }

  /** With {@code only}, new indexes and defaults stay the table's own. */
  void follow(Item named, Entries before, boolean only) {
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
          view(tree.parent(partition), requireNonNull(partition.partition()), columns);
      if (!view.equals(partition.view())) {
        editor.replace(partition, partition.rel().with(view));
      }
      followIndexes(editor.get(partition.id()), new PartitionTree(before, old), only);
    }
    Definition.Check check =
        new Definition.Check(Definition.Check.HAS_PARTITION, tree.taken(table));
    // Saved even if it is the same, so that no write planned under the old bounds can commit.
    TableDraft draft = TableDraft.of(editor, editor.get(table.id()));
    draft.removeConstraint(check.name());
    draft.addCheck(check);
    draft.save();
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

  private void followIndexes(Item partition, PartitionTree before, boolean only) {
    PartitionTree tree = PartitionTree.of(partition, editor.entries());
    for (Item index : tree.indexes(partition)) {
      Item earlier = before.entries().byId(index.id());
      Item source = earlier == null ? null : before.twin(earlier, before.table()).orElse(null);
      Item now = source == null ? null : editor.entries().byId(source.id());
      if (source == null && earlier != null) {
        followOwn(index, before.table().table(), tree);
      } else if (source != null && now == null) {
        editor.drop(index);
      } else if (now != null
          && (!Indexes.index(now).isLike(Indexes.index(index))
              || !Indexes.index(now).formerLabels().equals(Indexes.index(index).formerLabels()))) {
        editor.replace(
            index, Indexes.index(now).on(partition.id(), Indexes.index(now).columnIds()));
      }
    }
    for (Item index : tree.indexes(tree.table())) {
      if (!only
          && before.entries().byId(index.id()) == null
          && PartitionTree.of(partition, editor.entries()).twin(index, partition).isEmpty()) {
        mirror(index, partition, null);
      }
    }
  }

  /** The columns of an index that is the partition's own may have gone or been renamed. */
  private void followOwn(Item index, Definition.Table old, PartitionTree tree) {
    Map<String, String> names = new HashMap<>();
    for (Definition.TableColumn column : tree.table().table().columns()) {
      old.columns().stream()
          .filter(each -> each.id() == column.id())
          .forEach(each -> names.put(each.name(), column.name()));
    }
    IndexShape shape = Indexes.shape(index);
    if (shape.computes() || Indexes.index(index).kind() != StoredObject.IndexKind.PLAIN) {
      if (tree.alike(index, tree.table()).findAny().isEmpty()) {
        throw SqlException.unsupported(
            "dropping or changing a table's index while a partition has a second one like it");
      }
      return;
    }
    if (!Stream.concat(shape.keys().stream().map(IndexShape.Key::column), shape.included().stream())
        .allMatch(names::containsKey)) {
      editor.drop(index);
      return;
    }
    UnaryOperator<String> renamed = name -> requireNonNull(names.get(name));
    Function<Sourced<Expression>, String> key =
        part ->
            part.tree() instanceof Expression.ColumnName(var parts, int _)
                    && !renamed.apply(parts.getLast()).equals(parts.getLast())
                ? Identifiers.quote(renamed.apply(parts.getLast()))
                : part.text();
    StoredObject.Index stored = Indexes.index(index);
    String text = shape.text(key, key, renamed);
    if (!text.equals(stored.text())) {
      editor.replace(index, stored.withText(text));
    }
  }
}
