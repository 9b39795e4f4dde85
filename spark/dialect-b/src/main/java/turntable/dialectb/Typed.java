package turntable.dialectb;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.pack.SparkType;
import turntable.sql.plan.Expr;

/**
 * A bound expression with its Spark type. A cast that changes nothing in memory changes only the
 * type here, so the kernel still sees bare columns.
 *
 * @param formula the same value as arithmetic on one long, if it is that
 */
record Typed(Expr expr, SparkType type, @Nullable Formula formula) {
  Typed(Expr expr, SparkType type) {
    this(expr, type, null);
  }

  static Typed condition(Expr expr) {
    return new Typed(expr, SparkType.Simple.BOOLEAN);
  }

  static List<Expr> exprs(List<Typed> values) {
    return values.stream().map(Typed::expr).toList();
  }

  Typed as(SparkType other) {
    return new Typed(expr, other, formula);
  }

  /** The value of an argument that must be a string literal. */
  String text() {
    if (expr instanceof Expr.Constant(String text, _)) {
      return text;
    }
    throw SqlException.unsupported("a computed name, unit or pattern on engine B");
  }
}
