package turntable.proxy.dispatch.statement;

import java.util.HashSet;
import java.util.Set;
import turntable.sql.function.Functions;
import turntable.sql.function.ScalarFunction;
import turntable.sql.plan.BoundStatement;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.plan.Program;

/**
 * Tells the inserts of one row whose only volatile calls each draw once from a sequence of their
 * own. Given the same values, a second run of one does just what the first would have done.
 */
final class SerialInserts {
  private SerialInserts() {}

  static boolean include(BoundStatement bound) {
    if (!(bound.program() instanceof Program.Write<Plan> write)
        || write.command() != Program.Command.INSERT) {
      return false;
    }
    Plan rows = write.changes();
    while (rows instanceof Plan.Project project) {
      rows = project.input();
    }
    Set<Long> sequences = new HashSet<>();
    return rows instanceof Plan.Values values
        && values.rows().size() == 1
        && write.queries().stream()
            .noneMatch(query ->
                Plans.anyExpression(
                    query,
                    expr ->
                        expr instanceof Expr.Call call
                            && call.function().volatility() == ScalarFunction.Volatility.VOLATILE
                            && !(query.equals(write.changes()) && isFirstDraw(call, sequences))))
        && !sequences.isEmpty();
  }

  private static boolean isFirstDraw(Expr.Call call, Set<Long> sequences) {
    return call.function().equals(Functions.nextValue())
        && call.arguments().getFirst() instanceof Expr.Constant(Long sequenceId, var _)
        && sequences.add(sequenceId);
  }
}
