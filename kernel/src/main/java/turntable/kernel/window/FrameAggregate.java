package turntable.kernel.window;

import java.math.BigDecimal;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.kernel.vector.Batch;
import turntable.sql.function.AggregateFunction;
import turntable.sql.function.AggregateFunction.Accumulator;
import turntable.sql.function.AggregateFunction.Intrinsic;
import turntable.sql.plan.WindowCall;
import turntable.sql.type.Environment;
import turntable.sql.type.TypeCodec;
import turntable.sql.type.Types;

/**
 * An aggregate over each row's frame, asked for in row order. A frame that only grows extends one
 * accumulator. One that moves is read from a segment tree if the aggregate is exact, and otherwise
 * added up again, since a float total depends on the order of its terms.
 */
final class FrameAggregate {
  private final AggregateFunction function;
  private final Batch arguments;
  private final boolean @Nullable [] included;
  private final Frames frames;
  private final Environment environment;
  private final @Nullable SegmentTree tree;
  private final @Nullable Object[] values;

  // The accumulator holds the rows from start to end, and result is its result.
  private Accumulator accumulator;
  private int start;
  private int end;
  private @Nullable Object result;

  FrameAggregate(
      AggregateFunction function,
      Batch arguments,
      boolean @Nullable [] included,
      Frames frames,
      Environment environment,
      @Nullable Accumulator earlierRows) {
    this.function = function;
    this.arguments = arguments;
    this.included = included;
    this.frames = frames;
    this.environment = environment;
    values = new Object[arguments.columns().length];
    accumulator = earlierRows == null ? function.accumulator().get() : earlierRows;
    start = earlierRows == null ? -1 : 0;
    tree = moves() ? tree() : null;
  }

  Accumulator accumulator() {
    return accumulator;
  }

  @Nullable Object result(int row) {
    int[] ranges = frames.ranges(row);
    if (tree != null) {
      return fromTree(tree, ranges);
    }
    if (ranges.length == 2 && ranges[0] == start && ranges[1] >= end) {
      if (ranges[1] == end) {
        return result;
      }
      add(end, ranges[1]);
    } else {
      environment.checkCancelled();
      accumulator = function.accumulator().get();
      for (int i = 0; i < ranges.length; i += 2) {
        add(ranges[i], ranges[i + 1]);
      }
    }
    start = ranges[0];
    end = Math.max(start, ranges[1]);
    result = accumulator.result(environment);
    return result;
  }

  private void add(int from, int to) {
    for (int row = from; row < to; row++) {
      if (included == null || included[row]) {
        for (int i = 0; i < values.length; i++) {
          values[i] = arguments.columns()[i].get(row);
        }
        accumulator.add(values, environment);
      }
    }
  }

  /** Whether some frame drops rows that the one before it had, yet overlaps it. */
  private boolean moves() {
    return frames.exclusion() != WindowCall.Exclusion.NO_OTHERS
        || IntStream.range(1, arguments.size())
            .anyMatch(row ->
                frames.starts()[row] > frames.starts()[row - 1]
                    && frames.starts()[row] < frames.ends()[row - 1]);
  }

  private @Nullable SegmentTree tree() {
    Intrinsic intrinsic = function.intrinsic();
    if (intrinsic == Intrinsic.NONE || values.length > 1) {
      return null;
    }
    boolean sums = intrinsic == Intrinsic.SUM || intrinsic == Intrinsic.AVG;
    @Nullable Object[] leaves = new Object[arguments.size()];
    for (int row = 0; row < leaves.length; row++) {
      Object value =
          included != null && !included[row]
              ? null
              : values.length == 0 ? (Object) true : arguments.columns()[0].get(row);
      leaves[row] = sums && value instanceof Long integer ? BigDecimal.valueOf(integer) : value;
      if (sums && value != null && !(leaves[row] instanceof BigDecimal)) {
        return null;
      }
    }
    TypeCodec codec = Types.codec(function.result());
    return new SegmentTree(
        leaves,
        switch (intrinsic) {
          case SUM, AVG -> (a, b) -> ((BigDecimal) a).add((BigDecimal) b);
          case MIN -> (a, b) -> codec.compare(a, b) < 0 ? a : b;
          case MAX -> (a, b) -> codec.compare(a, b) > 0 ? a : b;
          case COUNT, NONE -> (a, _) -> a;
        });
  }

  private @Nullable Object fromTree(SegmentTree segments, int[] ranges) {
    long count = segments.count(ranges);
    return switch (function.intrinsic()) {
      case COUNT -> count;
      case MIN, MAX, NONE -> segments.fold(ranges);
      case SUM, AVG -> {
        Accumulator total = function.accumulator().get();
        if (segments.fold(ranges) instanceof BigDecimal sum) {
          total.addTotal(sum, count);
        }
        yield total.result(environment);
      }
    };
  }
}
