package turntable.sql.bind;

import turntable.sql.SqlException;
import turntable.sql.plan.Expr;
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

  Expr copy() {
    Expr value = scope.bind(expression);
    if (used && scope.binding().isVolatile(value)) {
      throw SqlException.unsupported("a volatile operand of " + construct);
    }
    used = true;
    return value;
  }
}
