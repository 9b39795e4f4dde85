package turntable.kernel.aggregate;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import turntable.kernel.runtime.RowStream;
import turntable.kernel.runtime.Rows;
import turntable.kernel.runtime.Run;
import turntable.kernel.vector.Batches;
import turntable.kernel.vector.Form;
import turntable.kernel.vector.Vector;
import turntable.sql.function.AggregateFunction;
import turntable.sql.type.Environment;

/** One aggregate's state for every group, by group number. */
interface States {
  /** Adds rows. {@code groups} has each row's group, and all are below {@code groupCount}. */
  void add(int[] groups, int groupCount, Vector[] arguments, int size);

  /** The results of all groups, as one column. No rows may be added afterwards. */
  RowStream results(int groupCount);

  long bytes();

  /** Moves what it can to disk. It is for groups that cannot be saved, or merged, as a whole. */
  default void spillValues(Run run) {}

  /** States that can be filled on several threads and then combined, with the same result. */
  interface Mergeable extends States {
    /**
     * Adds other states of the same class, whose group {@code theirs[i]} is {@code groups[i]} here.
     * It only reads them, so several threads may merge the same ones.
     */
    void merge(Mergeable other, int[] theirs, int[] groups, int groupCount);

    /** The states of consecutive groups, as values that can go to disk. */
    Vector save(int start, int end);

    /** As {@link #merge}, for what {@link #save} gave. */
    void mergeSaved(Vector saved, int[] groups, int groupCount);
  }

  /** Makes the results of consecutive groups. */
  interface Finisher {
    Vector finish(int start, int end);
  }

  /** Results are made as they are read, since they may take far more room than their states. */
  static RowStream inBatches(int groupCount, Finisher finisher) {
    return new RowStream() {
      private int end;

      @Override
      public @Nullable Rows next() {
        int start = end;
        end = Math.min(start + Batches.ROWS, groupCount);
        return start == end
            ? null
            : new Rows(new Vector[] {finisher.finish(start, end)}, end - start);
      }
    };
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
      case NONE ->
          Summaries.suit(function)
              ? new Summaries(function, environment)
              : new Accumulators(function, environment);
    };
  }

  /** How many groups the arrays have room for, once they hold this many. */
  static int capacity(int groupCount) {
    return HashCommon.nextPowerOfTwo(groupCount);
  }

  static long[] sized(long[] values, int size) {
    return values.length >= size ? values : Arrays.copyOf(values, capacity(size));
  }

  static @Nullable Object[] sized(@Nullable Object[] values, int size) {
    return values.length >= size ? values : Arrays.copyOf(values, capacity(size));
  }
}
