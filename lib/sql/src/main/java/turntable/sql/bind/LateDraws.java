package turntable.sql.bind;

import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.PlanCutter;
import turntable.sql.plan.Plans;
import turntable.sql.plan.Program;
import turntable.sql.plan.SessionValues;

/**
 * For an update that draws in its SET, and whose rows a locking subquery picks. Its writer only
 * picks the rows. The proxy computes their changes, and so draws in turn with its routines.
 */
public final class LateDraws {
  private LateDraws() {}

  static boolean suit(Program.Write<Plan> write) {
    return write.lateTies() != null && SharedDraws.anyIn(write.changes()) && arePossible(write);
  }

  /** A volatile subquery must run once for all rows, and a writer lacks the session. */
  public static boolean arePossible(Program.Write<Plan> write) {
    return write.subqueryLock() != null
        && !Plans.anyExpression(
            write.changes(),
            node ->
                SessionValues.isSessionCall(node)
                    || (Exprs.subquery(node) != null && Exprs.any(node, PlanCutter::isVolatile)));
  }

  /** The same changes, with NULL for each value that is computed, and so might draw or fail. */
  static Plan without(Plan changes) {
    return switch (changes) {
      case Plan.Project _ ->
          Plans.mapExpressions(
              Plans.mapChildren(changes, LateDraws::without),
              value ->
                  value instanceof Expr.Reference || value instanceof Expr.Constant
                      ? value
                      : Coercions.nullOf(value.type()));
      case Plan.With(int id, Plan definition, Plan input) ->
          new Plan.With(id, definition, without(input));
      case Plan.SetOperation(var kind, boolean all, Plan locks, Plan writes, var output) ->
          new Plan.SetOperation(kind, all, locks, without(writes), output);
      case Plan.Limit _ -> Plans.mapChildren(changes, LateDraws::without);
      default -> changes;
    };
  }
}
