package turntable.proxy.ddl.table;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.metadata.Item;
import turntable.metadata.PartitionTree;
import turntable.proxy.ddl.edit.Editor;
import turntable.proxy.ddl.edit.GeneratedNames;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.bind.RowExpression;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Partition;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.Nodes;
import turntable.sql.syntax.SchemaChange;

/** The checks and foreign keys that only one partition has. */
public record PartitionConstraints(Editor editor) {
  public void add(Item partition, SchemaChange.ForeignKeyConstraint key) {
    new ForeignKeys(editor).add(partition, key, false);
  }

  /** Returns whether the partition had one of this name. */
  public boolean drop(Item partition, String name) {
    ForeignKeys keys = new ForeignKeys(editor);
    Optional<Item> key = keys.find(partition, name);
    key.ifPresent(found -> {
      editor
          .workspace()
          .requireIdle(editor.get(found.foreignKey().parent().tableId()), "ALTER TABLE");
      keys.drop(found);
    });
    Partition bound = requireNonNull(partition.partition());
    List<Definition.Check> rest =
        bound.checks().stream().filter(check -> !check.name().equals(name)).toList();
    if (rest.size() == bound.checks().size()) {
      return key.isPresent();
    }
    Definition.View view = requireNonNull(partition.view());
    editor.replace(
        partition,
        partition
            .rel()
            .with(
                new Definition.View(
                    view.query(), view.columns(), view.dependencies(), bound.withChecks(rest))));
    return true;
  }

  private Stream<String> names(Item partition) {
    return Stream.concat(
        editor.entries().foreignKeysOf(partition).map(Item::name),
        requireNonNull(partition.partition()).checks().stream().map(Definition.Check::name));
  }

  /** A table's constraint is its partitions' too, so none of them may have that name. */
  void requireUnused(Item table, String name) {
    for (Item partition : PartitionTree.of(table, editor.entries()).partitions()) {
      if (names(partition).anyMatch(name::equals)) {
        throw alreadyExists(name, partition);
      }
    }
  }

  private static SqlException alreadyExists(String name, Item partition) {
    return new SqlException(
        SqlState.DUPLICATE_OBJECT,
        "constraint \"%s\" for relation \"%s\" already exists".formatted(name, partition.name()));
  }

  String freeName(Item partition, @Nullable String stated, List<String> columns, String suffix) {
    Item table = PartitionTree.of(partition, editor.entries()).table();
    Set<String> own =
        Stream.concat(
                names(partition),
                Indexes.of(partition, editor).stream()
                    .filter(index -> Indexes.index(index).isConstraint())
                    .map(Item::name))
            .collect(Collectors.toSet());
    Predicate<String> taken =
        name -> own.contains(name) || TableDraft.of(editor, table).hasConstraint(name);
    if (stated != null && taken.test(stated)) {
      throw alreadyExists(stated, partition);
    }
    return stated != null
        ? stated
        : GeneratedNames.choose(partition.name(), columns, suffix, taken);
  }

  /**
   * The checks of a table that its new parent lacks, over the parent's columns. Each must follow
   * from the bound, and read no column that could be dropped or retyped.
   */
  static List<Definition.Check> ownChecks(
      Item attached, Definition.Table parent, Expression bound) {
    Set<String> shared =
        parent.checks().stream().map(Definition.Check::name).collect(Collectors.toSet());
    Set<Expression.ColumnId> keys =
        Nodes.all(Expression.ColumnId.class, bound).collect(Collectors.toSet());
    List<Definition.Check> own =
        attached.table().checks().stream()
            .filter(check -> check.isConstraint() && !shared.contains(check.name()))
            .map(check ->
                check.withExpression(
                    check.expression().moved(attached.table().columns(), parent.columns())))
            .toList();
    if (!own.stream()
        .map(Definition.Check::expression)
        .allMatch(check ->
            check.all(Expression.ColumnId.class).allMatch(keys::contains)
                && RowExpression.implies(bound, check, parent))) {
      throw SqlException.unsupported(
          "attaching a table with a check of its own that its bound does not imply");
    }
    return own;
  }
}
