package turntable.spark.engine;

import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.plans.logical.Filter;
import org.apache.spark.sql.catalyst.plans.logical.GlobalLimit;
import org.apache.spark.sql.catalyst.plans.logical.LocalLimit;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Project;
import org.apache.spark.sql.catalyst.plans.logical.Repartition;
import org.apache.spark.sql.catalyst.plans.logical.Sort;
import org.apache.spark.sql.catalyst.rules.Rule;

/**
 * A sort gives many partitions, and the next shuffle takes them in any order. The rewriter's text
 * relies on a subquery's order, as for an OFFSET. So only two kinds of sort run in parallel: that
 * of the result, and one that keeps its first few rows.
 */
final class KeepOrder extends Rule<LogicalPlan> {
  /** Each task holds this many rows in its heap. */
  static final int MAX_FIRST_ROWS = 100_000;

  @Override
  public LogicalPlan apply(LogicalPlan plan) {
    return mark(plan, true);
  }

  private static LogicalPlan mark(LogicalPlan plan, boolean mayDivide) {
    return switch (plan) {
      case Sort sort when sort.global() && !mayDivide && !(sort.child() instanceof Repartition) ->
          plan.mapChildren(child -> new Repartition(1, true, mark(child, false)));
      case Project _, Filter _, LocalLimit _ -> plan.mapChildren(child -> mark(child, mayDivide));
      default -> plan.mapChildren(child -> mark(child, keepsFirstRows(plan)));
    };
  }

  private static boolean keepsFirstRows(LogicalPlan plan) {
    return plan instanceof GlobalLimit limit
        && limit.limitExpr() instanceof Literal count
        && (Integer) count.value() < MAX_FIRST_ROWS
        && limit.child() instanceof LocalLimit local
        && local.limitExpr().equals(count)
        && (local.child() instanceof Project project ? project.child() : local.child())
            instanceof Sort;
  }
}
