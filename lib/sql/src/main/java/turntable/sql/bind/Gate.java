package turntable.sql.bind;

import java.util.List;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.type.SqlType;

/**
 * PostgreSQL tests a condition that reads no column once, before any row. Applications rely on that
 * to call set_config in a subquery of WHERE, for the views in FROM to read.
 */
final class Gate {
  private Gate() {}

  /** The same rows, with such conditions in a LIMIT, which is computed before its input starts. */
  static Plan first(Plan rows) {
    if (!(rows instanceof Plan.Filter(Plan input, Expr condition))) {
      return rows;
    }
    List<Expr> terms = Exprs.conjuncts(condition);
    List<Expr> gates = terms.stream().filter(Gate::isOne).toList();
    if (gates.isEmpty()) {
      return rows;
    }
    Expr count =
        new Expr.Case(
            List.of(new Expr.When(Exprs.and(gates), Coercions.nullOf(SqlType.INT8))),
            new Expr.Constant(0L, SqlType.INT8),
            SqlType.INT8);
    Expr others = Exprs.and(terms.stream().filter(term -> !isOne(term)).toList());
    return new Plan.Limit(new Plan.Filter(input, others), count, null, List.of());
  }

  private static boolean isOne(Expr term) {
    return Exprs.any(
            term,
            node -> node instanceof Expr.Call call && call.function().name().equals("set_config"))
        && !hasOwnEffect(term)
        && Exprs.freeColumns(term).isEmpty();
  }

  /** A call outside any subquery is made for each row. */
  private static boolean hasOwnEffect(Expr expr) {
    return (expr instanceof Expr.Call call && call.function().runsEveryTime())
        || Exprs.children(expr).stream().anyMatch(Gate::hasOwnEffect);
  }
}
