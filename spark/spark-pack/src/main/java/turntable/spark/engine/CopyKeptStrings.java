package turntable.spark.engine;

import java.util.List;
import org.apache.spark.sql.catalyst.expressions.Concat;
import org.apache.spark.sql.catalyst.expressions.CreateNamedStruct;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.GetStructField;
import org.apache.spark.sql.catalyst.expressions.If;
import org.apache.spark.sql.catalyst.expressions.IsNull;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.expressions.WindowFunction;
import org.apache.spark.sql.catalyst.expressions.aggregate.AggregateExpression;
import org.apache.spark.sql.catalyst.expressions.aggregate.AggregateFunction;
import org.apache.spark.sql.catalyst.expressions.aggregate.DeclarativeAggregate;
import org.apache.spark.sql.catalyst.plans.logical.Aggregate;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StringType;
import scala.Option;
import turntable.spark.SparkValues;

/**
 * Spark's interpreter does not copy a collated string that an aggregate or a window keeps, so the
 * next row overwrites it. A concat of one string makes that copy.
 */
final class CopyKeptStrings extends Rule<LogicalPlan> {
  @Override
  public LogicalPlan apply(LogicalPlan plan) {
    LogicalPlan below = plan.mapChildren(this::apply);
    return below instanceof Aggregate
        ? below.mapExpressions(CopyKeptStrings::boxed)
        : below.mapExpressions(CopyKeptStrings::inside);
  }

  /**
   * An aggregate also keeps what it takes from each task's partial result. Spark does copy a
   * struct.
   */
  private static Expression boxed(Expression expression) {
    if (!(expression instanceof AggregateExpression call
        && call.aggregateFunction() instanceof DeclarativeAggregate
        && isCollated(call))) {
      return expression.mapChildren(CopyKeptStrings::boxed);
    }
    AggregateFunction ofBoxes =
        (AggregateFunction) call.aggregateFunction().mapChildren(CopyKeptStrings::box);
    return new GetStructField(
        ofBoxes.toAggregateExpression(call.isDistinct(), call.filter()), 0, Option.empty());
  }

  private static Expression box(Expression value) {
    Expression box =
        new CreateNamedStruct(
            SparkValues.seq(List.of(Literal.create("value", DataTypes.StringType), value)));
    return new If(new IsNull(value), new Literal(null, box.dataType()), box);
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
