package turntable.spark.engine;

import java.util.List;
import org.apache.spark.sql.catalyst.expressions.Concat;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.WindowFunction;
import org.apache.spark.sql.catalyst.expressions.aggregate.DeclarativeAggregate;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.types.StringType;
import turntable.spark.SparkValues;

/**
 * Spark's interpreter does not copy a collated string that an aggregate or a window keeps, so the
 * next row overwrites it. A concat of one string makes that copy.
 */
final class CopyKeptStrings extends Rule<LogicalPlan> {
  @Override
  public LogicalPlan apply(LogicalPlan plan) {
    return plan.mapChildren(this::apply).mapExpressions(CopyKeptStrings::inside);
  }

  private static Expression inside(Expression expression) {
    boolean keeps =
        (expression instanceof DeclarativeAggregate || expression instanceof WindowFunction)
            && isCollated(expression);
    return expression.mapChildren(keeps ? CopyKeptStrings::copy : CopyKeptStrings::inside);
  }

  private static Expression copy(Expression operand) {
    return isCollated(operand) && !operand.foldable() && !(operand instanceof Concat)
        ? new Concat(SparkValues.seq(List.of(operand)))
        : operand;
  }

  private static boolean isCollated(Expression expression) {
    return expression.dataType() instanceof StringType text && text.collationId() != 0;
  }
}
