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
 * The inserts of listed rows whose only volatile calls draw from sequences as the rows are made.
 * Given the same values, a second run of one does just what the first would have done.
 */
enum SerialInserts {
  NONE,
  /** It draws once from each of its sequences. */
  ONE_ROW,
  SEVERAL_ROWS;

  static SerialInserts of(BoundStatement bound) {
    if (!(bound.program() instanceof Program.Write<Plan> write)
        || write.command() != Program.Command.INSERT) {
      return NONE;
    }
    Plan rows = write.changes();
    while (rows instanceof Plan.Project project) {
      rows = project.input();
    }
    Set<Long> sequences = new HashSet<>();
    if (!(rows instanceof Plan.Values values)) {
      return NONE;
    }
    boolean several = values.rows().size() > 1;
    boolean onlyDraws =
        write.queries().stream()
            .noneMatch(query ->
                Plans.anyExpression(
                    query,
                    expr ->
                        expr instanceof Expr.Call call
                            && call.function().volatility() == ScalarFunction.Volatility.VOLATILE
                            && !(query.equals(write.changes())
                                && isDraw(call, sequences, several))));
    return !onlyDraws || sequences.isEmpty() ? NONE : several ? SEVERAL_ROWS : ONE_ROW;
  }

  private static boolean isDraw(Expr.Call call, Set<Long> sequences, boolean mayRepeat) {
    return call.function().equals(Functions.nextValue())
        && call.arguments().getFirst() instanceof Expr.Constant(Long sequenceId, var _)
        && (sequences.add(sequenceId) || mayRepeat);
  }
}
