package turntable.spark.engine;

import java.util.List;
import org.apache.spark.TaskContext;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.ApplyFunctionExpression;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.connector.catalog.functions.ScalarFunction;
import org.apache.spark.sql.execution.ColumnarRule;
import org.apache.spark.sql.execution.FilterExec;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.joins.BaseJoinExec;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import turntable.spark.SparkValues;

/**
 * Spark notices that a task was cancelled only when it scans a row, and joins may make billions of
 * rows from one. So each join's rows pass through a check.
 */
final class Interruptible extends Rule<SparkPlan> {
  /**
   * Of Spark's hooks, only this one sees every physical plan before shared parts are matched up.
   */
  static final class Hook extends ColumnarRule {
    @Override
    public Rule<SparkPlan> preColumnarTransitions() {
      return new Interruptible();
    }
  }

  @Override
  public SparkPlan apply(SparkPlan plan) {
    SparkPlan checked = plan.mapChildren(this::apply);
    return checked instanceof BaseJoinExec
        ? new FilterExec(
            new ApplyFunctionExpression(new Check(), SparkValues.seq(List.of())), checked)
        : checked;
  }

  private record Check() implements ScalarFunction<Boolean> {
    @Override
    public Boolean produceResult(InternalRow none) {
      TaskContext.get().killTaskIfInterrupted();
      return true;
    }

    @Override
    public String name() {
      return "interruptible";
    }

    @Override
    public DataType[] inputTypes() {
      return new DataType[0];
    }

    @Override
    public DataType resultType() {
      return DataTypes.BooleanType;
    }
  }
}
