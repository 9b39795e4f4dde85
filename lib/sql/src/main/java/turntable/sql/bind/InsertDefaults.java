package turntable.sql.bind;

import java.util.HashMap;
import java.util.Map;
import turntable.sql.plan.BoundStatement;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.PlanCutter;
import turntable.sql.plan.Plans;
import turntable.sql.plan.Program;
import turntable.sql.plan.SessionValues;

/**
 * PostgreSQL computes an insert's defaults among the columns of its query, if nothing there is
 * volatile. So a serial column draws before a later column fails, or asks another step for a row. A
 * planner does the same, but not once the query has been cut into {@link Pieces}.
 */
final class InsertDefaults {
  private InsertDefaults() {}

  static BoundStatement amongColumns(BoundStatement statement) {
    return statement.program() instanceof Program.Write<Plan> write
            && write.command() == Program.Command.INSERT
            && SharedDraws.anyIn(write.changes())
        ? statement.with(
            write.map(query -> query.equals(write.changes()) ? merged(query) : query),
            statement.parameters())
        : statement;
  }

  private static Plan merged(Plan query) {
    if (query instanceof Plan.With(int id, Plan definition, Plan input)) {
      return new Plan.With(id, definition, merged(input));
    }
    if (!(query instanceof Plan.Project(Plan.Project below, _))
        || TurnRows.isScan(below.input())
        || Plans.expressions(below).stream()
            .anyMatch(expr -> Exprs.any(expr, InsertDefaults::mustRunOnce))) {
      return query;
    }
    Map<Integer, Expr> values = new HashMap<>();
    below.assignments().forEach(each -> values.put(each.column().id(), each.value()));
    return merged(
        Plans.mapExpressions(
            Plans.mapChildren(query, _ -> below.input()), expr -> Exprs.substitute(expr, values)));
  }

  private static boolean mustRunOnce(Expr node) {
    return PlanCutter.isVolatile(node) || SessionValues.isSessionCall(node);
  }
}
