package turntable.proxy.drift;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.function.AggregateFunction;
import turntable.sql.function.AggregateFunction.Accumulator;
import turntable.sql.function.Arguments;
import turntable.sql.plan.AggregateCall;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.plan.Ties;
import turntable.sql.plan.Uniqueness;
import turntable.sql.type.Environment;
import turntable.sql.type.SqlType;

/**
 * Aggregates such as string_agg with an ORDER BY of their own. Unless that holds a key, only the
 * rows can tell whether one answer is right or several.
 */
final class OrderedLists {
  private OrderedLists() {}

  static boolean isOne(AggregateCall call) {
    return !call.order().isEmpty() && Ties.dependsOnOrder(call.function());
  }

  /** The ids of the columns that the lists hold or sort by, traced back through projections. */
  static Set<Integer> columns(PlanParts parts) {
    Set<Integer> ids = new HashSet<>();
    for (Plan node : parts.nodes()) {
      List<Expr> read =
          switch (node) {
            case Plan.Aggregate aggregate ->
                aggregate.calls().stream()
                    .filter(OrderedLists::isOne)
                    .flatMap(call -> inputs(call).stream())
                    .toList();
            case Plan.Project project ->
                project.assignments().stream()
                    .filter(each -> ids.contains(each.column().id()))
                    .map(Plan.Assignment::value)
                    .toList();
            default -> List.of();
          };
      read.forEach(expr -> Exprs.forEachFreeColumn(expr, column -> ids.add(column.id())));
    }
    return ids;
  }

  /** The arguments, then the sort keys. */
  private static List<Expr> inputs(AggregateCall call) {
    return Stream.concat(call.arguments().stream(), Uniqueness.values(call.order()).stream())
        .toList();
  }

  /**
   * The same query, but cancelled when a list gets different values that tie. So any answer that it
   * gives has its lists in the only right order.
   */
  static Plan stoppingAtTies(Plan query) {
    Plan plan =
        Plans.mapExpressions(
            Plans.mapChildren(query, OrderedLists::stoppingAtTies), OrderedLists::inSubqueries);
    return plan instanceof Plan.Aggregate(var input, var keys, var sets, var calls, var groupingId)
        ? new Plan.Aggregate(
            input,
            keys,
            sets,
            calls.stream().map(call -> isOne(call) ? watched(call) : call).toList(),
            groupingId)
        : plan;
  }

  private static Expr inSubqueries(Expr expr) {
    Expr inner = Exprs.mapChildren(expr, OrderedLists::inSubqueries);
    return Exprs.subquery(inner) == null
        ? inner
        : Exprs.mapSubquery(inner, OrderedLists::stoppingAtTies);
  }

  private static AggregateCall watched(AggregateCall call) {
    AggregateFunction function = call.function();
    List<Expr> inputs = inputs(call);
    List<SqlType> types = inputs.stream().map(Expr::type).toList();
    return new AggregateCall(
        call.output(),
        new AggregateFunction(
            function.name(),
            types,
            function.result(),
            function.intrinsic(),
            () -> new TieWatch(function.accumulator().get(), types, call.arguments().size())),
        inputs,
        call.distinct(),
        call.filter(),
        call.order());
  }

  /** Rows come sorted, so those that tie are neighbours. */
  private static final class TieWatch implements Accumulator {
    private final Accumulator list;
    private final List<SqlType> types;
    private final int firstKey;
    private @Nullable Arguments previous;

    TieWatch(Accumulator list, List<SqlType> types, int firstKey) {
      this.list = list;
      this.types = types;
      this.firstKey = firstKey;
    }

    @Override
    public void add(@Nullable Object[] inputs, Environment environment) {
      Arguments row = new Arguments(inputs.clone(), types, environment);
      if (previous != null && tie(previous, row) && !shown(previous).equals(shown(row))) {
        throw new SqlException(SqlState.QUERY_CANCELED, "a list has several right orders");
      }
      previous = row;
      @Nullable Object[] arguments = new Object[firstKey];
      System.arraycopy(inputs, 0, arguments, 0, firstKey);
      list.add(arguments, environment);
    }

    private boolean tie(Arguments one, Arguments other) {
      return IntStream.range(firstKey, types.size())
          .allMatch(key ->
              (one.isNull(key) || other.isNull(key))
                  ? (one.isNull(key) && other.isNull(key))
                  : one.codec(key).compare(one.get(key), other.get(key)) == 0);
    }

    /** As text, since 1.0 and 1.00 are equal but make different lists. */
    private List<@Nullable String> shown(Arguments row) {
      List<@Nullable String> texts = new ArrayList<>();
      for (int i = 0; i < firstKey; i++) {
        texts.add(row.isNull(i) ? null : row.shown(i));
      }
      return texts;
    }

    @Override
    public @Nullable Object result(Environment environment) {
      return list.result(environment);
    }
  }
}
