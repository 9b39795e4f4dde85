package turntable.spark.engine;

import java.util.List;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Offset;
import org.apache.spark.sql.catalyst.plans.logical.ReturnAnswer;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.SparkStrategy;
import scala.collection.immutable.Seq;
import turntable.spark.SparkValues;

/**
 * Drops {@code OFFSET 0} once the optimizer is done. Until then it keeps conditions out of a
 * barrier view, and Spark's own operators would refuse it.
 */
final class ZeroOffsets extends SparkStrategy {
  @Override
  public Seq<SparkPlan> apply(LogicalPlan plan) {
    LogicalPlan top = plan instanceof ReturnAnswer answer ? answer.child() : plan;
    if (!(top instanceof Offset offset
        && offset.offsetExpr() instanceof Literal count
        && count.value() instanceof Integer rows
        && rows == 0)) {
      return SparkValues.seq(List.of());
    }
    return SparkValues.seq(
        List.of(
            planLater(
                plan instanceof ReturnAnswer ? new ReturnAnswer(offset.child()) : offset.child())));
  }
}
