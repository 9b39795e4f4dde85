package turntable.proxy.routine;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;

/**
 * Guesses how many rows a write by key has: as many as its longest list of rows or values. Only
 * speed depends on it, since a writer that finds more sends the piece back.
 */
final class ExpectedRows {
  private final List<@Nullable Object> arguments;
  private int most = 1;

  private ExpectedRows(List<@Nullable Object> arguments) {
    this.arguments = arguments;
  }

  static int of(Plan changes, List<@Nullable Object> arguments) {
    ExpectedRows rows = new ExpectedRows(arguments);
    Plans.forEach(changes, rows::note);
    var _ = Plans.anyExpression(changes, rows::note);
    return rows.most;
  }

  private void note(Plan node) {
    if (node instanceof Plan.Values values) {
      most = Math.max(most, values.rows().size());
    } else if (node instanceof Plan.FunctionScan scan) {
      scan.arguments().forEach(array -> most = Math.max(most, lengthOf(array)));
    }
  }

  private boolean note(Expr node) {
    if (node instanceof Expr.InList list) {
      most = Math.max(most, list.candidates().size());
    } else if (node instanceof Expr.CompareArray any) {
      most = Math.max(most, lengthOf(any.array()));
    } else if (node instanceof Expr.Or(var terms)
        && terms.stream().allMatch(ExpectedRows::isEquality)) {
      most = Math.max(most, terms.size());
    }
    return false;
  }

  private static boolean isEquality(Expr term) {
    return term instanceof Expr.Compare compare && compare.comparison() == Expr.Comparison.EQUAL;
  }

  private int lengthOf(Expr array) {
    return switch (array) {
      case Expr.Constant(List<?> elements, _) -> elements.size();
      // Those beyond its arguments stand for values of the session.
      case Expr.Parameter(int index, _)
          when index < arguments.size() && arguments.get(index) instanceof List<?> elements ->
          elements.size();
      case Expr.Call call when call.type().array() && !call.arguments().isEmpty() ->
          call.arguments().getFirst().type().array()
              ? lengthOf(call.arguments().getFirst())
              : call.arguments().size();
      default -> 1;
    };
  }
}
