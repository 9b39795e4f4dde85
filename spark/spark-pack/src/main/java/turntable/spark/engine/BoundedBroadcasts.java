package turntable.spark.engine;

import java.util.List;
import org.apache.spark.TaskContext;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.ApplyFunctionExpression;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.UnsafeArrayData;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.connector.catalog.functions.ScalarFunction;
import org.apache.spark.sql.execution.ColumnarRule;
import org.apache.spark.sql.execution.FilterExec;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.exchange.BroadcastExchangeExec;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.unsafe.types.UTF8String;
import org.jspecify.annotations.Nullable;
import scala.jdk.javaapi.CollectionConverters;
import turntable.spark.Shortcut;
import turntable.spark.SparkValues;

/**
 * Spark gathers one side of a join in the driver's heap if it guesses that the side is small, and
 * it takes every text for 20 bytes. So those rows are weighed on their way. If they are too many,
 * the query runs again with only the broadcasts that Spark cannot do without.
 */
final class BoundedBroadcasts extends Rule<SparkPlan> {
  /** Spark holds about three copies, and many queries run at once. */
  private static final int HEAP_PARTS_IF_CHOSEN = 64;

  private static final int HEAP_PARTS_IF_NEEDED = 10;

  static final class Hook extends ColumnarRule {
    @Override
    public Rule<SparkPlan> preColumnarTransitions() {
      return new BoundedBroadcasts();
    }
  }

  @Override
  public SparkPlan apply(SparkPlan plan) {
    SparkPlan checked = plan.mapChildren(this::apply);
    return checked instanceof BroadcastExchangeExec
        ? checked.mapChildren(BoundedBroadcasts::weighed)
        : checked;
  }

  private static SparkPlan weighed(SparkPlan rows) {
    List<Expression> columns = List.copyOf(CollectionConverters.asJava(rows.output()));
    Scales scales =
        new Scales(
            columns.stream().map(Expression::dataType).toList(), Runtime.getRuntime().maxMemory());
    return new FilterExec(new ApplyFunctionExpression(scales, SparkValues.seq(columns)), rows);
  }

  /** Each task has its own copy, and an equal share of the limit. */
  private static final class Scales implements ScalarFunction<Boolean> {
    private final List<DataType> types;
    private final long driverHeap;
    private transient long bytes;

    Scales(List<DataType> types, long driverHeap) {
      this.types = types;
      this.driverHeap = driverHeap;
    }

    @Override
    public Boolean produceResult(InternalRow row) {
      bytes += Long.BYTES * (types.size() + 2L);
      for (int i = 0; i < types.size(); i++) {
        bytes +=
            switch (row.get(i, types.get(i))) {
              case UTF8String text -> text.numBytes();
              case byte[] binary -> binary.length;
              case UnsafeArrayData array -> array.getSizeInBytes();
              case UnsafeRow struct -> struct.getSizeInBytes();
              case null, default -> 0;
            };
      }
      TaskContext task = TaskContext.get();
      long share = driverHeap / task.numPartitions();
      if (bytes > share / HEAP_PARTS_IF_CHOSEN
          && (bytes > share / HEAP_PARTS_IF_NEEDED
              || Shortcut.BROADCASTS.isAllowed(task::getLocalProperty))) {
        throw new Shortcut.UnfitException(Shortcut.BROADCASTS);
      }
      return true;
    }

    @Override
    public String name() {
      return "fits_broadcast";
    }

    @Override
    public DataType[] inputTypes() {
      return types.toArray(DataType[]::new);
    }

    @Override
    public DataType resultType() {
      return DataTypes.BooleanType;
    }

    /** Spark makes equal broadcasts only once. */
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Scales scales && types.equals(scales.types);
    }

    @Override
    public int hashCode() {
      return types.hashCode();
    }
  }
}
