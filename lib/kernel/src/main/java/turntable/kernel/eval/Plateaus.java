package turntable.kernel.eval;

import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.type.Rising;

/**
 * Applies a function to a column, and spares the calls for rows on a plateau: a range of arguments
 * that have one result. Rows mostly come in the order of their times, so a few calls on later rows
 * find how far a day or an hour reaches. Rows in any other order only lose that gain.
 */
final class Plateaus {
  /** A search costs about as many calls. */
  private static final int LEAST_ROWS = 8;

  /** After a search that found fewer, the next comes this many times as far into the batch. */
  private static final int BACK_OFF = 4;

  private final LongUnaryOperator function;
  private final Rising.Ranges ranges;
  private final long[] values;
  private final boolean @Nullable [] nulls;
  private final int size;

  // The present plateau, with both its ends.
  private long low = 1;
  private long high;
  private long result;

  /** How many rows the last search passed. */
  private int reach = LEAST_ROWS;

  private int nextSearch;

  /** The first is forgiven, since a batch may start at the end of a plateau. */
  private int failures;

  private Plateaus(
      LongUnaryOperator function,
      Rising.Ranges ranges,
      long[] values,
      boolean @Nullable [] nulls,
      int size) {
    this.function = function;
    this.ranges = ranges;
    this.values = values;
    this.nulls = nulls;
    this.size = size;
  }

  /** Fills in the rows' results. An error is that of the first row to have one. */
  static void apply(
      LongUnaryOperator function,
      long[] values,
      boolean @Nullable [] nulls,
      int size,
      long[] results) {
    if (function instanceof Rising(LongUnaryOperator inner, Rising.Ranges ranges)) {
      new Plateaus(inner, ranges, values, nulls, size).compute(results);
    } else {
      Plateaus ofEqualRows = new Plateaus(function, Rising.Ranges.NONE, values, nulls, size);
      ofEqualRows.nextSearch = size;
      ofEqualRows.compute(results);
    }
  }

  private void compute(long[] results) {
    for (int row = fill(results, 0); row < size; row = fill(results, row + 1)) {
      if (isNull(row)) {
        results[row] = 0;
      } else {
        result = function.applyAsLong(values[row]);
        results[row] = result;
        low = values[row];
        high = values[row];
        if (row >= nextSearch) {
          search(row);
        }
      }
    }
  }

  /** Gives rows the plateau's result, and returns the first that is not on it. */
  private int fill(long[] results, int start) {
    int row = start;
    for (; row < size && values[row] >= low && values[row] <= high; row++) {
      results[row] = result;
    }
    return row;
  }

  private void search(int row) {
    int last;
    try {
      last = lastWithResult(row);
      while (last > row && !(hasResult(last) && tryPlateau(values[row], values[last]))) {
        last = row + (last - row) / 2;
      }
    } catch (SqlException _) {
      // It is a later row's, and an earlier one may have another.
      nextSearch = size;
      return;
    }
    reach = Math.max(LEAST_ROWS, last - row);
    nextSearch = last - row >= LEAST_ROWS ? 0 : failures++ == 0 ? 0 : BACK_OFF * (row + 1);
  }

  /** For two arguments that have the plateau's result. */
  private boolean tryPlateau(long one, long other) {
    long least = Math.min(one, other);
    long greatest = Math.max(one, other);
    if (least < greatest && !ranges.include(least, greatest)) {
      return false;
    }
    low = least;
    high = greatest;
    return true;
  }

  /** Some row with the plateau's result; the last, if the rows are in order. */
  private int lastWithResult(int row) {
    int last = row;
    int step = reach;
    if (hasResult(row + step)) {
      last += step;
      for (step = 1; hasResult(last + step); step *= 2) {
        last += step;
      }
    }
    while (step > 1) {
      step = Math.ceilDiv(step, 2);
      last += hasResult(last + step) ? step : 0;
    }
    return last;
  }

  private boolean hasResult(int row) {
    return row < size && !isNull(row) && function.applyAsLong(values[row]) == result;
  }

  private boolean isNull(int row) {
    return nulls != null && nulls[row];
  }
}
