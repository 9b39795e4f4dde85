package turntable.sql.bind;

import java.util.List;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;

/**
 * Compares values as PostgreSQL's parser does when it looks for a key. It tells a COLLATE clause,
 * but neither a written cast from an implicit one, nor two copies of a subquery. The results are
 * only for comparing.
 */
record KeySpellings(Scope scope) {
  boolean areSame(Expr one, Expr other) {
    return identity(one).equals(identity(other)) && !scope.binding().shapes().differ(one, other);
  }

  /** A form also shows what the binder has expanded alike, such as NULLIF and its CASE. */
  List<Expr> identity(Expr value) {
    return scope.block().hasGroupingSets && !Exprs.any(value, node -> Exprs.subquery(node) != null)
        ? List.of(collated(value), scope.binding().forms().of(value))
        : List.of(collated(value));
  }

  /** Whether a value is the key, perhaps under a COLLATE clause of its own. */
  boolean isOrCollates(Expr value, Expr key) {
    Expr wanted = collated(key);
    return collated(value).equals(wanted) || belowOwnClause(value, true).equals(wanted);
  }

  /** Whether PostgreSQL's parser finds the key there too. */
  boolean isWrittenAs(Expr value, Expr key) {
    WrittenShapes shapes = scope.binding().shapes();
    return !shapes.differ(value, key)
        && (shapes.isCast(value)
            ? belowOwnClause(value, true).equals(collated(key))
            : isOrCollates(value, key));
  }

  Expr plain(Expr value) {
    return belowOwnClause(value, false);
  }

  Expr collated(Expr value) {
    return scope.binding().forms().withClauseOf(value, belowOwnClause(value, true));
  }

  private Expr belowOwnClause(Expr value, boolean collated) {
    Expr copy = scope.block().firstCopyOf(value);
    if (copy != null) {
      return copy;
    }
    if (KeyForms.liftsClause(value)) {
      return Exprs.mapChildren(value, operand -> belowOwnClause(operand, collated));
    }
    boolean compares = value instanceof Expr.Compare || value instanceof Expr.InList;
    return Exprs.mapChildren(
        value,
        written -> {
          Expr below = belowOwnClause(compares ? withoutCastToText(written) : written, collated);
          return collated ? scope.binding().forms().withClauseOf(written, below) : below;
        });
  }

  /** The binder compares a varchar as it is, and PostgreSQL casts it. */
  static Expr withoutCastToText(Expr operand) {
    return operand instanceof Expr.Call(var function, var arguments)
            && function.name().equals("cast")
            && operand.type().equals(SqlType.TEXT)
            && arguments.getFirst().type().kind() == TypeKind.VARCHAR
            && !arguments.getFirst().type().array()
        ? arguments.getFirst()
        : operand;
  }
}
