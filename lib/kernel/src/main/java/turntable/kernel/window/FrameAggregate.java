package turntable.kernel.window;

import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.kernel.runtime.ValueMeter;
import turntable.kernel.spill.Shelf;
import turntable.kernel.vector.Form;
import turntable.sql.SqlException;
import turntable.sql.function.AggregateFunction;
import turntable.sql.function.AggregateFunction.Accumulator;
import turntable.sql.function.AggregateFunction.Intrinsic;
import turntable.sql.function.AggregateFunction.Summary;
import turntable.sql.memory.Effort;
import turntable.sql.plan.Ties;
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
  private static final int STEPS_PER_ROW = 16;

  private final AggregateFunction function;
  private final Chunk chunk;
  private final List<Shelf> arguments;
  private final @Nullable Shelf included;
  private final Frames frames;
  private final Environment environment;
  private final Effort effort = new Effort();

  /** The result for a frame's ranges, if a tree gives it. */
  private final @Nullable Function<int[], @Nullable Object> tree;

  private final @Nullable Object[] values;

  // The accumulator holds the rows from start to end, and result is its result.
  private Accumulator accumulator;
  private int start;
  private int end;
  private @Nullable Object result;

  FrameAggregate(
      AggregateFunction function,
      Chunk chunk,
      List<Shelf> arguments,
      @Nullable Shelf included,
      Frames frames,
      @Nullable Accumulator earlierRows) {
    this.function = function;
    this.arguments = arguments;
    this.included = included;
    this.frames = frames;
    this.chunk = chunk;
    environment = chunk.run().environment();
    values = new Object[arguments.size()];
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
      return tree.apply(ranges);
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
    long _ = new ValueMeter(function).add(result);
    return result;
  }

  private boolean isIncluded(int row) {
    return included == null || Objects.equals(included.get(row), true);
  }

  private void add(int from, int to) {
    for (int row = from; row < to; row++) {
      addTo(accumulator, row);
    }
  }

  private void addTo(Accumulator total, int row) {
    effort.add(STEPS_PER_ROW);
    if (isIncluded(row)) {
      for (int i = 0; i < values.length; i++) {
        values[i] = arguments.get(i).get(row);
      }
      total.add(values, environment);
    }
  }

  /** Whether some frame drops rows that the one before it had, yet overlaps it. */
  private boolean moves() {
    return frames.exclusion() != WindowCall.Exclusion.NO_OTHERS
        || IntStream.range(1, chunk.size())
            .anyMatch(row ->
                frames.starts().intAt(row) > frames.starts().intAt(row - 1)
                    && frames.starts().intAt(row) < frames.ends().intAt(row - 1));
  }

  private @Nullable Function<int[], @Nullable Object> tree() {
    SegmentTree ofValues = treeOfValues();
    if (ofValues != null) {
      return ranges -> fromValues(ofValues, ranges);
    }
    SegmentTree ofStates =
        accumulator instanceof Summary && !Ties.rounds(function) ? treeOfStates() : null;
    return ofStates == null ? null : ranges -> merged(ofStates.fold(ranges)).result(environment);
  }

  /** Null if a total overflows, since that may be one that no frame has. */
  private @Nullable SegmentTree treeOfStates() {
    Shelf leaves = chunk.newShelf(Form.BOXED, Chunk.MOVING_PAGES);
    try {
      for (int row = 0; row < chunk.size(); row++) {
        Summary state = merged();
        addTo(state, row);
        leaves.add(state.save());
      }
      return new SegmentTree(chunk, leaves, (left, right) -> merged(left, right).save());
    } catch (SqlException e) {
      if (!e.state().isAboutData()) {
        throw e;
      }
      return null;
    }
  }

  private Summary merged(@Nullable Object... states) {
    Summary total = (Summary) function.accumulator().get();
    for (Object state : states) {
      if (state != null) {
        total.merge((List<?>) state);
      }
    }
    return total;
  }

  private @Nullable SegmentTree treeOfValues() {
    Intrinsic intrinsic = function.intrinsic();
    if (intrinsic == Intrinsic.NONE || values.length > 1) {
      return null;
    }
    boolean sums = intrinsic == Intrinsic.SUM || intrinsic == Intrinsic.AVG;
    Shelf leaves = chunk.newShelf(Form.BOXED, Chunk.MOVING_PAGES);
    for (int row = 0; row < chunk.size(); row++) {
      Object value =
          !isIncluded(row)
              ? null
              : values.length == 0 ? (Object) true : arguments.getFirst().get(row);
      Object leaf = sums && value instanceof Long integer ? BigDecimal.valueOf(integer) : value;
      if (sums && leaf != null && !(leaf instanceof BigDecimal)) {
        return null;
      }
      leaves.add(leaf);
    }
    TypeCodec codec = Types.codec(function.result());
    return new SegmentTree(
        chunk,
        leaves,
        switch (intrinsic) {
          case SUM, AVG -> (a, b) -> ((BigDecimal) a).add((BigDecimal) b);
          case MIN -> (a, b) -> codec.compare(a, b) < 0 ? a : b;
          case MAX -> (a, b) -> codec.compare(a, b) > 0 ? a : b;
          case COUNT, NONE -> (a, _) -> a;
        });
  }

  private @Nullable Object fromValues(SegmentTree segments, int[] ranges) {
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
