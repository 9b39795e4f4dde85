package turntable.sql.bind;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.function.Casts;
import turntable.sql.plan.Column;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.syntax.Query;
import turntable.sql.type.SqlType;

/** UNION, INTERSECT and EXCEPT. Types are settled pair by pair from the left, as in PostgreSQL. */
final class SetOperations {
  private SetOperations() {}

  static Plan bind(Query.Combination last, Scope scope) {
    Binding binding = scope.binding();
    Deque<Query.Combination> steps = new ArrayDeque<>(List.of(last));
    while (QueryBinder.isBare(steps.getFirst().left())
        && steps.getFirst().left().body() instanceof Query.Combination earlier) {
      steps.addFirst(earlier);
    }
    // A run holds operands of the same types under one associative operation.
    List<Plan> run = new ArrayList<>(List.of(QueryBinder.untyped(steps.getFirst().left(), scope)));
    List<Derivation> collations =
        run.getFirst().output().stream().map(binding.collations()::of).toList();
    Query.Combination previous = null;
    int levels = 0;
    for (Query.Combination step : steps) {
      Plan next = QueryBinder.untyped(step.right(), scope);
      if (step.left().body() instanceof Query.Select left
          && step.right().body() instanceof Query.Select right) {
        binding
            .collations()
            .requireOneInEachColumn(
                Stream.of(left, right)
                    .map(select -> select.items().stream().map(Query.Item::value).toList())
                    .toList());
      }
      List<Column> columns = run.getFirst().output();
      List<SqlType> types = commonTypes(step.kind(), columns, next.output());
      collations = collationsAfter(step, collations, next.output(), binding);
      if (previous == null
          || previous.kind() != step.kind()
          || previous.all() != step.all()
          || step.kind() == Plan.SetKind.EXCEPT
          || !types.equals(Plans.types(columns))) {
        run =
            new ArrayList<>(
                List.of(
                    converted(
                        previous == null ? run.getFirst() : combine(run, previous, binding),
                        types,
                        binding)));
        binding.descend(1);
        levels++;
      }
      run.add(converted(next, types, binding));
      previous = step;
    }
    binding.ascend(levels);
    Plan combined = combine(run, last, binding);
    for (int i = 0; i < collations.size(); i++) {
      binding.collations().declare(combined.output().get(i), collations.get(i));
    }
    return combined;
  }

  private static boolean compares(Query.Combination how) {
    return how.kind() != Plan.SetKind.UNION || !how.all();
  }

  private static List<Derivation> collationsAfter(
      Query.Combination step, List<Derivation> left, List<Column> right, Binding binding) {
    List<Derivation> after = new ArrayList<>();
    for (int i = 0; i < left.size(); i++) {
      Derivation met = left.get(i).meet(binding.collations().of(right.get(i)));
      if (compares(step)) {
        Collations.requireNoConflict(met);
      }
      after.add(met.outside());
    }
    return after;
  }

  private static Plan combine(List<Plan> run, Query.Combination how, Binding binding) {
    if (compares(how)) {
      run.getFirst().output().forEach(column -> Coercions.requireComparable(column.type(), false));
    }
    return Trees.balanced(
        run,
        (left, right) ->
            new Plan.SetOperation(
                how.kind(), how.all(), left, right, binding.copies(left.output())));
  }

  static List<SqlType> commonTypes(Plan.SetKind kind, List<Column> left, List<Column> right) {
    if (left.size() != right.size()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "each " + kind + " query must have the same number of columns");
    }
    return IntStream.range(0, left.size())
        .mapToObj(
            i -> Casts.commonType(List.of(left.get(i).type(), right.get(i).type()), kind.name()))
        .toList();
  }

  static Plan converted(Plan query, List<SqlType> types, Binding binding) {
    return Coercions.mapColumns(
        binding, query, (i, value) -> Coercions.exact(binding, value, types.get(i)));
  }
}
