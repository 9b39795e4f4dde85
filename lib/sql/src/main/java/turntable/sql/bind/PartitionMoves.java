package turntable.sql.bind;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.function.ScalarFunction;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Partition;
import turntable.sql.schema.Relation;
import turntable.sql.type.SqlType;

/** Keeps ON CONFLICT DO UPDATE from moving a row out of its partition. */
public final class PartitionMoves {
  public static final ScalarFunction REQUIRE =
      Requirement.function("require same partition", List.of(SqlType.BOOL), _ -> refusal());

  private PartitionMoves() {}

  public static SqlException refusal() {
    return new SqlException(SqlState.FEATURE_NOT_SUPPORTED, "invalid ON UPDATE specification")
        .with(
            'D', "The result tuple would appear in a different partition than the original tuple.");
  }

  /** Computes {@code changes}, which end in the new row, and fails at a row that would move. */
  static Plan project(
      Plan rows, List<Field> changes, List<Column> old, List<Column> proposed, WriteTarget target) {
    Binding binding = target.binding();
    int first = changes.size() - old.size();
    // The two rows conflict, so they are equal in the partition key.
    if (!target.table().isPartitioned()
        || IntStream.range(0, old.size())
            .filter(i -> mayDivide(target.columns().get(i), target.table()))
            .allMatch(i ->
                Exprs.references(List.of(old.get(i), proposed.get(i)))
                    .contains(changes.get(first + i).value()))) {
      return binding.project(rows, changes);
    }
    Plan both =
        binding.project(rows, Stream.concat(changes.stream(), Field.of(old).stream()).toList());
    List<Column> changed = both.output().subList(0, changes.size());
    List<Column> before = both.output().subList(changes.size(), both.output().size());
    List<Expr.When> stays = new ArrayList<>();
    for (Relation leaf : leaves(target.relation(), binding)) {
      ViewRows partition = new ViewRows(leaf, binding);
      stays.add(
          new Expr.When(
              Exprs.and(partition.over(before).conditions()),
              Exprs.and(partition.over(changed.subList(first, changes.size())).conditions())));
    }
    Expr test = stays.isEmpty() ? Exprs.TRUE : new Expr.Case(stays, Exprs.TRUE, SqlType.BOOL);
    return binding.project(
        new Plan.Filter(both, binding.call(REQUIRE, List.of(test))), Field.of(changed));
  }

  /** Whether one of these columns has a say in which partition a row is in. */
  static boolean dependOnAny(Set<Integer> columnIds, WriteTarget target) {
    // Apart, so that the statement's own columns keep their numbers.
    Binding scratch = new Binding(target.binding().slots().namespace(), List.of());
    List<Column> row = scratch.columns(target.columns());
    List<Column> set =
        IntStream.range(0, row.size())
            .filter(i ->
                columnIds.contains(target.columns().get(i).id())
                    && mayDivide(target.columns().get(i), target.table()))
            .mapToObj(row::get)
            .toList();
    return !set.isEmpty()
        && leaves(target.relation(), target.binding()).stream()
            .flatMap(leaf -> new ViewRows(leaf, scratch).over(row).conditions().stream())
            .anyMatch(condition -> !Collections.disjoint(Exprs.freeColumns(condition), set));
  }

  /** Every unique key has all the columns of every partition key. */
  private static boolean mayDivide(Definition.TableColumn column, Definition.Table table) {
    return Stream.concat(Stream.ofNullable(table.primaryKey()), table.uniqueKeys().stream())
        .allMatch(
            key -> key.index().parts().stream().anyMatch(part -> part.columnId() == column.id()));
  }

  private static List<Relation> leaves(Relation table, Binding binding) {
    List<Relation> all = binding.slots().namespace().partitionsOf(table);
    all.forEach(binding.slots()::dependOn);
    Set<Long> divided =
        all.stream().map(each -> bound(each).parentId()).collect(Collectors.toSet());
    return all.stream()
        .filter(each -> !divided.contains(each.id()))
        .sorted(Comparator.comparingLong(Relation::id))
        .toList();
  }

  private static Partition bound(Relation partition) {
    return requireNonNull(((Definition.View) partition.definition()).partition());
  }
}
