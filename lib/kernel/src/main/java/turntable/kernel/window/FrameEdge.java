package turntable.kernel.window;

import static java.util.Objects.requireNonNull;

import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import turntable.kernel.eval.ColumnValue;
import turntable.kernel.eval.Compiler;
import turntable.kernel.eval.Evaluator;
import turntable.kernel.sort.Ordering;
import turntable.kernel.spill.Shelf;
import turntable.kernel.vector.Form;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.plan.Expr;
import turntable.sql.plan.WindowCall;
import turntable.sql.plan.WindowCall.Edge;
import turntable.sql.plan.WindowCall.Unit;
import turntable.sql.type.Interval;
import turntable.sql.type.NonFinite;
import turntable.sql.type.SqlType;
import turntable.sql.type.Types;

/** One compiled end of a frame. */
record FrameEdge(
    Unit unit, Edge edge, boolean isEnd, @Nullable Evaluator offset, @Nullable Evaluator limit) {
  static FrameEdge compile(Unit unit, WindowCall.Bound bound, boolean isEnd, Compiler compiler) {
    Expr offset = bound.offset();
    Expr limit = bound.limit();
    return new FrameEdge(
        unit,
        bound.edge(),
        isEnd,
        offset == null ? null : compiler.compile(offset),
        limit == null ? null : compiler.compile(limit));
  }

  /** For each row, its frame's first row, or the row after its last. */
  Shelf positions(Chunk chunk) {
    IntUnaryOperator position =
        switch (edge) {
          case UNBOUNDED_PRECEDING -> chunk.partitions()::start;
          case UNBOUNDED_FOLLOWING -> chunk.partitions()::end;
          case CURRENT_ROW -> unit == Unit.ROWS ? byRows(chunk, 0) : byGroups(chunk, 0);
          case PRECEDING, FOLLOWING -> byOffset(chunk);
        };
    Shelf positions = chunk.newShelf(Form.LONGS, Chunk.MOVING_PAGES);
    // As in PostgreSQL an edge never moves back, though a month from a later time may be earlier.
    int reached = 0;
    for (int row = 0; row < chunk.size(); row++) {
      reached = Math.max(reached, position.applyAsInt(row));
      positions.addInt(reached);
    }
    return positions;
  }

  /** Whether a count of rows from this one leads to the chunk's last. */
  boolean isAtLastRow(Chunk chunk, int row) {
    long after = chunk.size() - 1L - row;
    return unit == Unit.ROWS
        && (edge == Edge.FOLLOWING
            ? checked(requireNonNull(offset).value(chunk.run())).equals(after)
            : edge == Edge.CURRENT_ROW && after == 0);
  }

  private IntUnaryOperator byOffset(Chunk chunk) {
    Object distance = checked(requireNonNull(offset).value(chunk.run()));
    if (unit == Unit.RANGE) {
      return byValue(chunk);
    }
    long steps = Math.min((Long) distance, Integer.MAX_VALUE) * (edge == Edge.PRECEDING ? -1 : 1);
    return unit == Unit.ROWS ? byRows(chunk, steps) : byGroups(chunk, steps);
  }

  private IntUnaryOperator byRows(Chunk chunk, long steps) {
    return row ->
        Math.clamp(
            row + steps + (isEnd ? 1 : 0),
            chunk.partitions().start(row),
            chunk.partitions().end(row));
  }

  private IntUnaryOperator byGroups(Chunk chunk, long steps) {
    Spans peers = chunk.peers();
    return row ->
        peers
            .starts()
            .intAt(
                Math.clamp(
                    peers.number(row) + steps + (isEnd ? 1 : 0),
                    peers.number(chunk.partitions().start(row)),
                    peers.number(chunk.partitions().end(row) - 1) + 1));
  }

  private IntUnaryOperator byValue(Chunk chunk) {
    Ordering.Key key = chunk.order().keys().getFirst();
    Shelf keys = chunk.evaluate(new ColumnValue(key.column()), Chunk.SEARCHED_PAGES);
    Shelf limits = chunk.evaluate(requireNonNull(limit), Chunk.MOVING_PAGES);
    return row -> {
      Object wanted = defined(limits.get(row), keys.get(row), isEnd != key.descending());
      int low = chunk.partitions().start(row);
      int high = chunk.partitions().end(row);
      while (low < high) {
        int middle = (low + high) >>> 1;
        if (key.compare(keys.get(middle), wanted) < (isEnd ? 1 : 0)) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      return low;
    };
  }

  /** An infinite distance back from an infinite key leaves out no number on either side. */
  private static @Nullable Object defined(
      @Nullable Object limit, @Nullable Object key, boolean upper) {
    if (limit instanceof Double number && number.isNaN() && !number.equals(key)) {
      return upper ? Double.POSITIVE_INFINITY : Double.NEGATIVE_INFINITY;
    }
    if (limit == NonFinite.NAN && key != NonFinite.NAN) {
      return upper ? NonFinite.POSITIVE_INFINITY : NonFinite.NEGATIVE_INFINITY;
    }
    return limit;
  }

  private Object checked(@Nullable Object distance) {
    String which = isEnd ? "frame ending offset" : "frame starting offset";
    if (distance == null) {
      throw new SqlException(SqlState.NULL_VALUE_NOT_ALLOWED, which + " must not be null");
    }
    boolean invalid =
        switch (distance) {
          case Number number -> number.doubleValue() < 0 || Double.isNaN(number.doubleValue());
          case Interval interval ->
              Types.codec(SqlType.INTERVAL).compare(interval, new Interval(0, 0, 0)) < 0;
          default -> distance != NonFinite.POSITIVE_INFINITY;
        };
    if (invalid) {
      throw new SqlException(
          SqlState.INVALID_PRECEDING_OR_FOLLOWING_SIZE,
          unit == Unit.RANGE
              ? "invalid preceding or following size in window function"
              : which + " must not be negative");
    }
    return distance;
  }
}
