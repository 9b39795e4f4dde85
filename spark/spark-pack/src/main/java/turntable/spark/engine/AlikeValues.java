package turntable.spark.engine;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import turntable.sql.function.ScalarFunction.Intrinsic;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.type.SqlType;

/**
 * Spark runs a correlated subquery once for all outer values that are equal. That is wrong for
 * those that are equal but not the same, such as 1.0 and 1.00, unless the subquery only compares
 * them.
 */
final class AlikeValues {
  /** These give equal results for equal operands. */
  private static final Set<Intrinsic> BLIND =
      Set.of(
          Intrinsic.ADD,
          Intrinsic.SUBTRACT,
          Intrinsic.MULTIPLY,
          Intrinsic.NEGATE,
          Intrinsic.IDENTITY,
          Intrinsic.CONVERT);

  private AlikeValues() {}

  /** Whether one of this node's own subqueries could tell such outer values apart. */
  static boolean areToldApartInside(Plan node) {
    return (node instanceof Plan.Join join && join.lateral() && tellsApart(join.right()))
        || Plans.expressions(node).stream().anyMatch(AlikeValues::hasSubqueryThatTells);
  }

  private static boolean hasSubqueryThatTells(Expr expr) {
    Plan query = Exprs.subquery(expr);
    return (query != null && tellsApart(query))
        || Exprs.children(expr).stream().anyMatch(AlikeValues::hasSubqueryThatTells);
  }

  private static boolean tellsApart(Plan query) {
    Set<Column> outer =
        Plans.freeColumns(query).stream()
            .filter(column -> hasAlikeValues(column.type()))
            .collect(Collectors.toSet());
    List<Expr> all = new ArrayList<>();
    Plans.forEach(query, node -> all.addAll(Plans.expressions(node)));
    return all.stream().anyMatch(expr -> shows(expr, outer, false));
  }

  private static boolean shows(Expr expr, Set<Column> outer, boolean onlyCompared) {
    if (expr instanceof Expr.Reference(var column)) {
      return !onlyCompared && outer.contains(column);
    }
    boolean blind =
        switch (expr) {
          case Expr.Compare _, Expr.InList _, Expr.IsNull _, Expr.CompareSubquery _ -> true;
          case Expr.Case _, Expr.Coalesce _ -> onlyCompared;
          case Expr.Call call -> onlyCompared && BLIND.contains(call.function().intrinsic());
          default -> false;
        };
    return Exprs.children(expr).stream().anyMatch(child -> shows(child, outer, blind));
  }

  private static boolean hasAlikeValues(SqlType type) {
    return switch (type.kind()) {
      case FLOAT4, FLOAT8, INTERVAL, JSONB, RECORD -> true;
      case NUMERIC, BPCHAR -> !type.hasModifier();
      default -> false;
    };
  }
}
