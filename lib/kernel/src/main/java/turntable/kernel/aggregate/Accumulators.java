package turntable.kernel.aggregate;

import org.jspecify.annotations.Nullable;
import turntable.kernel.runtime.RowStream;
import turntable.kernel.runtime.ValueMeter;
import turntable.kernel.vector.Form;
import turntable.kernel.vector.Vector;
import turntable.kernel.vector.VectorBuilder;
import turntable.kernel.vector.Vectors;
import turntable.sql.function.AggregateFunction;
import turntable.sql.function.AggregateFunction.Accumulator;
import turntable.sql.function.Functions;
import turntable.sql.memory.Effort;
import turntable.sql.memory.ValueSizes;
import turntable.sql.type.Environment;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;

/** The function's own accumulator for each group, given every row in order. */
sealed class Accumulators implements States permits Summaries {
  static final int BYTES_PER_GROUP = 128;

  /** An exact variance keeps a sum as long as its values, and a sum of squares twice as long. */
  private static final int VALUES_PER_GROUP = 3;

  private final AggregateFunction function;
  private final Environment environment;

  /** Whether the state grows with its input, as that of array_agg or of a percentile does. */
  private final boolean collects;

  private @Nullable Object[] accumulators = {};

  /** What the long numbers in the states take, at a guess. */
  private long valueBytes;

  Accumulators(AggregateFunction function, Environment environment) {
    this.function = function;
    this.environment = environment;
    collects =
        function.intrinsic() == AggregateFunction.Intrinsic.NONE
            && ((Form.of(function.result()) == Form.BOXED && !isInterval(function.result()))
                || Functions.kind(function.name()) == Functions.Kind.ORDERED_SET);
  }

  /** The one boxed type whose aggregates keep only a total. */
  private static boolean isInterval(SqlType type) {
    return type.kind() == TypeKind.INTERVAL && !type.array();
  }

  @Override
  public void add(int[] groups, int groupCount, Vector[] arguments, int size) {
    makeRoom(groupCount);
    if (!collects
        && arguments.length > 0
        && arguments[0] instanceof Vector.Boxed boxed
        && size > 0) {
      countValues(VALUES_PER_GROUP * Vectors.bytes(boxed), size, groupCount);
    }
    @Nullable Object[] values = new Object[arguments.length];
    Effort effort = new Effort();
    for (int row = 0; row < size; row++) {
      for (int i = 0; i < values.length; i++) {
        values[i] = arguments[i].get(row);
        effort.add(ValueSizes.of(values[i]));
      }
      of(groups[row]).add(values, environment);
    }
  }

  final void makeRoom(int groupCount) {
    accumulators = States.sized(accumulators, groupCount);
  }

  /** Notes that so many rows have brought values of {@code added} bytes in all. */
  final void countValues(long added, int rows, int groupCount) {
    valueBytes = Math.clamp(added / rows * groupCount, valueBytes, valueBytes + added);
  }

  final Accumulator of(int group) {
    if (accumulators[group] instanceof Accumulator accumulator) {
      return accumulator;
    }
    Accumulator accumulator = function.accumulator().get();
    accumulators[group] = accumulator;
    return accumulator;
  }

  @Override
  public RowStream results(int groupCount) {
    return States.inBatches(groupCount, this::take);
  }

  boolean collects() {
    return collects;
  }

  /** Finishes some groups and forgets their values. */
  Vector take(int start, int end) {
    makeRoom(end);
    VectorBuilder results = new VectorBuilder(function.result(), end - start);
    ValueMeter meter = new ValueMeter(function);
    for (int group = start; group < end; group++) {
      Object result = of(group).result(environment);
      if (collects) {
        long _ = meter.add(result);
      }
      results.append(result);
      accumulators[group] = null;
    }
    return results.build();
  }

  @Override
  public long bytes() {
    return (long) BYTES_PER_GROUP * accumulators.length + valueBytes;
  }
}
