package turntable.proxy.drift;

import java.util.ArrayList;
import java.util.List;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.function.Functions;
import turntable.sql.function.ScalarFunction;
import turntable.sql.plan.AggregateCall;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.plan.Ties;
import turntable.sql.plan.Uniqueness;
import turntable.sql.plan.WindowCall;
import turntable.sql.type.SqlType;

/**
 * Makes a query stop where it really has to choose among rows. On tables where it does not stop, it
 * has only one right answer, whatever its limits, windows and lists might do on others.
 */
final class TieStops {
  private static final Expr ONE = new Expr.Constant(1L, SqlType.INT8);

  static final WindowCall.Frame PEERS =
      new WindowCall.Frame(
          WindowCall.Unit.RANGE,
          new WindowCall.Bound(WindowCall.Edge.UNBOUNDED_PRECEDING, null, null),
          new WindowCall.Bound(WindowCall.Edge.CURRENT_ROW, null, null),
          WindowCall.Exclusion.NO_OTHERS);

  /** Volatile, so that the planner neither moves nor drops it. */
  private static final ScalarFunction AT_MOST =
      new ScalarFunction(
          "at_most",
          List.of(SqlType.INT8, SqlType.INT8),
          SqlType.BOOL,
          ScalarFunction.Volatility.VOLATILE,
          false,
          ScalarFunction.Intrinsic.NONE,
          (values, _) -> {
            if (values[0] instanceof Long rows && values[1] instanceof Long most && rows > most) {
              throw new SqlException(SqlState.QUERY_CANCELED, "there are several right answers");
            }
            return true;
          });

  private final Ties ties;
  private int lastId;

  private TieStops(Ties ties, Plan query) {
    this.ties = ties;
    Plans.forEach(
        query, node -> node.output().forEach(column -> lastId = Math.max(lastId, column.id())));
  }

  static Plan in(Plan query, Ties ties) {
    return new TieStops(ties, query).stopping(query);
  }

  private Plan stopping(Plan written) {
    Plan node =
        Plans.mapExpressions(Plans.mapChildren(written, this::stopping), this::inSubqueries);
    if (!ties.arePickedBy(written)) {
      return node;
    }
    return Plans.mapChildren(
        node,
        input ->
            switch (node) {
              case Plan.Window window -> watched(input, Ties.keys(window), ONE);
              case Plan.Aggregate aggregate -> lists(aggregate);
              case Plan.Limit limit -> ordered(input, takenWhole(limit));
              default -> ordered(input, ONE);
            });
  }

  private Expr inSubqueries(Expr expr) {
    return Exprs.mapSubquery(Exprs.mapChildren(expr, this::inSubqueries), this::stopping);
  }

  /** How many rows in no order leave the limit no choice. */
  private static Expr takenWhole(Plan.Limit limit) {
    Expr count = limit.count();
    return limit.offset() == null
            && count != null
            && !Exprs.any(count, part -> Exprs.subquery(part) != null)
        ? count
        : ONE;
  }

  private Plan lists(Plan.Aggregate aggregate) {
    Plan rows = aggregate.input();
    for (AggregateCall call : aggregate.calls()) {
      if (Ties.dependsOnOrder(call.function())) {
        List<Expr> keys = new ArrayList<>(Uniqueness.values(call.order()));
        if (aggregate.sets().isEmpty()) {
          aggregate.keys().forEach(key -> keys.add(key.value()));
        }
        rows = watched(rows, keys, ONE);
      }
    }
    return rows;
  }

  /** Watches the sort that gives the rows their order, or else all of them. */
  private Plan ordered(Plan rows, Expr most) {
    return switch (rows) {
      case Plan.Sort(var input, var keys) ->
          new Plan.Sort(watched(input, Uniqueness.values(keys), ONE), keys);
      case Plan.Project _, Plan.Filter _, Plan.DistinctOn _ when isSorted(rows) ->
          Plans.mapChildren(rows, input -> ordered(input, most));
      default -> watched(rows, List.of(), most);
    };
  }

  static boolean isSorted(Plan rows) {
    return switch (rows) {
      case Plan.Sort _ -> true;
      case Plan.Project _, Plan.Filter _, Plan.DistinctOn _ ->
          isSorted(Plans.children(rows).getFirst());
      default -> false;
    };
  }

  /**
   * The rows, unless more than {@code most} agree on the keys. A subquery cannot be planned twice,
   * so it is no key here.
   */
  private Plan watched(Plan rows, List<Expr> keys, Expr most) {
    Column peers = new Column(++lastId, "peers", SqlType.INT8);
    WindowCall count =
        new WindowCall(
            peers,
            WindowCall.Kind.AGGREGATE,
            Functions.aggregate("count", List.of()),
            List.of(),
            null,
            PEERS);
    List<Expr> plain =
        keys.stream().filter(key -> !Exprs.any(key, part -> Exprs.subquery(part) != null)).toList();
    return new Plan.Project(
        new Plan.Filter(
            new Plan.Window(rows, plain, List.of(), List.of(count)),
            new Expr.Call(AT_MOST, List.of(new Expr.Reference(peers), most))),
        Plans.passOn(rows.output()));
  }
}
