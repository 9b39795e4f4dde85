package turntable.proxy.dispatch.readset;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import turntable.engineapi.RowCondition;
import turntable.sql.SqlException;
import turntable.sql.function.ScalarFunction;
import turntable.sql.memory.Effort;
import turntable.sql.pack.FixedZone;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.type.Environment;
import turntable.sql.type.SqlType;

/**
 * What a row of a plan must meet to have any bearing on the answer.
 *
 * @param conjuncts all that can be computed again from the row alone, in the order that the plan
 *     tests them
 */
record Demands(Conditions comparisons, List<Expr> conjuncts, Environment environment) {
  /** Putting projections into each other can double a condition at each. */
  private static final int MAX_NODES = 20_000;

  Demands none() {
    return with(comparisons.none(), Stream.empty());
  }

  /** Those that hold for all of a group of equal values, or for none. */
  Demands onEqualValues() {
    return with(comparisons, Stream.empty());
  }

  Demands and(Expr condition) {
    return with(
        comparisons.and(condition),
        Stream.concat(
            Exprs.conjuncts(condition).stream().filter(this::canRepeat), conjuncts.stream()));
  }

  Demands beneath(List<Plan.Assignment> assignments) {
    Map<Integer, Expr> values = new HashMap<>();
    assignments.forEach(each -> values.put(each.column().id(), each.value()));
    return with(comparisons.beneath(assignments), Stream.empty())
        .and(
            Exprs.and(
                conjuncts.stream()
                    .filter(each ->
                        Exprs.freeColumns(each).stream()
                            .allMatch(column -> values.containsKey(column.id())))
                    .map(each -> Exprs.substitute(each, values))
                    .filter(this::canRepeat)
                    .toList()));
  }

  /**
   * Those on one side of a join.
   *
   * @param kept whether its rows that fail the join's condition stay
   * @param padded whether the other side's do. A row of this side then also matters by taking the
   *     place of NULLs, unless those fail too.
   */
  Demands onSide(Plan side, Plan other, Expr condition, boolean kept, boolean padded) {
    Demands passed =
        with(
            comparisons,
            conjuncts.stream()
                .filter(each -> side.output().containsAll(Exprs.freeColumns(each)))
                .filter(each -> !padded || rejectsNulls(each)));
    return kept
        ? passed
        : with(comparisons.andThoseOf(other), passed.conjuncts.stream()).and(condition);
  }

  private boolean rejectsNulls(Expr conjunct) {
    try {
      return !conditionOf(conjunct, Map.of()).isMetBy(_ -> null);
    } catch (SqlException failure) {
      Effort.rethrowIfStopped(failure);
      return false;
    }
  }

  /** Those on these stored columns that no term expresses. The keys are the plan's ids. */
  List<RowCondition> on(Map<Integer, Expr> stored) {
    return conjuncts.stream()
        .filter(each ->
            Exprs.freeColumns(each).stream().allMatch(column -> stored.containsKey(column.id()))
                && comparisons.none().and(each).terms().isEmpty())
        .map(each -> conditionOf(each, stored))
        .toList();
  }

  private RowCondition conditionOf(Expr conjunct, Map<Integer, Expr> columns) {
    Expr closed =
        Exprs.rewrite(
            Exprs.substitute(conjunct, columns),
            node ->
                node instanceof Expr.Parameter(int index, SqlType type)
                    ? new Expr.Constant(comparisons.parameters().get(index), type)
                    : node);
    boolean timeless =
        !Exprs.any(
            conjunct,
            node ->
                node instanceof Expr.Call call
                    && call.function().volatility() != ScalarFunction.Volatility.IMMUTABLE);
    // So a read that is repeated is kept once.
    return new RowCondition(closed, timeless ? FixedZone.UTC : environment);
  }

  private boolean canRepeat(Expr conjunct) {
    int[] nodes = {0};
    return !Exprs.any(conjunct, node -> ++nodes[0] > MAX_NODES || !isRepeatable(node));
  }

  private boolean isRepeatable(Expr node) {
    return switch (node) {
      case Expr.Parameter parameter -> parameter.index() < comparisons.parameters().size();
      case Expr.Call(ScalarFunction function, List<Expr> _) ->
          function.volatility().compareTo(ScalarFunction.Volatility.STABLE) <= 0
              && !(function.body() instanceof ScalarFunction.ProxyBody);
      default -> Exprs.subquery(node) == null;
    };
  }

  private Demands with(Conditions terms, Stream<Expr> all) {
    return new Demands(terms, all.toList(), environment);
  }
}
