package turntable.sql.bind;

import turntable.sql.SqlException;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.RoutineCall;
import turntable.sql.syntax.Expression;

/**
 * An operand that the plan needs in several places. Each place gets its own copy, since a
 * subquery's columns may be made only once.
 */
final class Repeated {
  private final Expression expression;
  private final Scope scope;
  private final String construct;
  private boolean used;

  Repeated(Expression expression, Scope scope, String construct) {
    this.expression = expression;
    this.scope = scope;
    this.construct = construct;
  }

  /** Whether anyone could tell that a value is computed twice. Even a stable routine may write. */
  static boolean wouldShow(Expr value) {
    return Exprs.any(
        value,
        node ->
            node instanceof Expr.Call(var function, _)
                && (function.runsEveryTime() || function.body() instanceof RoutineCall));
  }

  Expr copy() {
    Expr value = scope.bind(expression);
    if (used && scope.binding().isVolatile(value)) {
      throw SqlException.unsupported("a volatile operand of " + construct);
    }
    used = true;
    return value;
  }
}
