package turntable.kernel.aggregate;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import turntable.kernel.runtime.RowStream;
import turntable.kernel.runtime.Rows;
import turntable.kernel.vector.Form;
import turntable.kernel.vector.Vector;
import turntable.sql.function.AggregateFunction;
import turntable.sql.type.Environment;

/** One aggregate's state for every group, by group number. */
interface States {
  /** Adds rows. {@code groups} has each row's group, and all are below {@code groupCount}. */
  void add(int[] groups, int groupCount, Vector[] arguments, int size);

  /** The results of all groups. No rows may be added afterwards. */
  Vector finish(int groupCount);

  /** As finish, as a stream of one column. */
  default RowStream results(int groupCount) {
    return RowStream.of(new Rows(new Vector[] {finish(groupCount)}, groupCount));
  }

  long bytes();

  /** States that can be filled on several threads and then combined, with the same result. */
  interface Mergeable extends States {
    /** Adds other states of the same class, whose group i is {@code groups[i]} here. */
    void merge(Mergeable other, int[] groups, int groupCount);
  }

  static States of(AggregateFunction function, Environment environment) {
    Form form =
        function.parameters().isEmpty() ? Form.BOXED : Form.of(function.parameters().getFirst());
    return switch (function.intrinsic()) {
      case COUNT -> new Counts();
      case MIN, MAX -> new Extremes(function);
      case SUM, AVG ->
          form == Form.LONGS || form == Form.DECIMALS
              ? new ExactSums(function, environment)
              : new Accumulators(function, environment);
      case NONE -> new Accumulators(function, environment);
    };
  }

  static long[] sized(long[] values, int size) {
    return values.length >= size
        ? values
        : Arrays.copyOf(values, Math.max(size, 2 * values.length));
  }

  static @Nullable Object[] sized(@Nullable Object[] values, int size) {
    return values.length >= size
        ? values
        : Arrays.copyOf(values, Math.max(size, 2 * values.length));
  }
}
