package turntable.proxy.routine;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import turntable.proxy.plan.CachedPlan;
import turntable.sql.function.ScalarFunction;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Program;
import turntable.sql.plan.RoutineCall;
import turntable.sql.plan.SessionValues;

/**
 * A query that only calls one stored function, on arguments that can be computed twice without
 * harm.
 *
 * @param columns for a call in FROM, which of its columns the query shows
 */
public record BareCall(Expr.Call expr, RoutineCall routine, @Nullable List<Integer> columns) {
  private static final Set<String> WITHOUT_EFFECT =
      Set.of("random", "gen_random_uuid", "clock_timestamp");

  public static @Nullable BareCall in(CachedPlan plan) {
    if (plan.bound().program()
        instanceof Program.Read<Plan>(Plan.Project(Plan.FunctionScan scan, var items))) {
      List<Expr> given = Exprs.references(scan.output());
      List<Integer> columns = items.stream().map(item -> given.indexOf(item.value())).toList();
      BareCall call =
          scan.ordinality()
                  || scan.arguments().size() != 1
                  || columns.isEmpty()
                  || columns.contains(-1)
              ? null
              : of(scan.arguments().getFirst(), columns);
      // Otherwise it is only the argument of a function such as unnest.
      return call != null && scan.function().name().equals(call.expr.function().name())
          ? call
          : null;
    }
    return of(Meanings.onlyValue(plan), null);
  }

  private static @Nullable BareCall of(@Nullable Expr value, @Nullable List<Integer> columns) {
    return value instanceof Expr.Call call
            && call.function().body() instanceof RoutineCall routine
            && call.arguments().stream().allMatch(BareCall::isHarmless)
        ? new BareCall(call, routine, columns)
        : null;
  }

  /** Whether it needs no table and no session, and changes nothing. */
  static boolean isHarmless(Expr expr) {
    return !Exprs.any(
        expr,
        node ->
            Exprs.subquery(node) != null
                || SessionValues.isSessionCall(node)
                || (node instanceof Expr.Call call
                    && call.function().volatility() == ScalarFunction.Volatility.VOLATILE
                    && !WITHOUT_EFFECT.contains(call.function().name())));
  }
}
