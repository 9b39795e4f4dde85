package turntable.spark.engine;

import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.plans.logical.GlobalLimit;
import org.apache.spark.sql.catalyst.plans.logical.LocalLimit;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.rules.Rule;
import turntable.spark.PackScalar;

/** {@code LIMIT pg_limit(NULL)} keeps every row, which no INT can say. */
final class DropNullLimits extends Rule<LogicalPlan> {
  @Override
  public LogicalPlan apply(LogicalPlan plan) {
    return plan instanceof GlobalLimit limit
            && limit.child() instanceof LocalLimit local
            && limit.limitExpr() instanceof PackScalar call
            && call.resolved()
            && isNull(call.children().head())
        ? apply(local.child())
        : plan.mapChildren(this::apply);
  }

  private static boolean isNull(Expression count) {
    return count.foldable() && count.eval(null) == null;
  }
}
