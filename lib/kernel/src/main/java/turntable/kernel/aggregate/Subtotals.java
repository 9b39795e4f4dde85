package turntable.kernel.aggregate;

import org.jspecify.annotations.Nullable;

/**
 * Totals one batch that has few groups. Each group's sum and count share a long, so a row takes one
 * addition, and no test for overflow: the values' size is checked once, at the end.
 */
final class Subtotals {
  private static final int COUNT_BITS = 12;

  /** With fewer rows than the count can hold, no sum of such values leaves its bits. */
  private static final int VALUE_BITS = Long.SIZE - 2 * COUNT_BITS;

  /** Adding it makes every allowed value fit its bits without a sign. */
  private static final long BIAS = 1L << (VALUE_BITS - 1);

  private static final int LEAST_ROWS_PER_GROUP = 8;

  private Subtotals() {}

  static boolean suit(int groupCount, int rows) {
    return rows < 1 << COUNT_BITS && groupCount <= rows / LEAST_ROWS_PER_GROUP;
  }

  /**
   * By group, for the values at some places, or without a list the first ones. Null if a value is
   * too large.
   */
  static long @Nullable [] of(
      int[] groups,
      int groupCount,
      long[] values,
      boolean @Nullable [] nulls,
      int @Nullable [] places,
      int size) {
    long[] subtotals = new long[groupCount];
    long bits;
    if (nulls != null) {
      bits = addPresent(subtotals, groups, values, nulls, places, size);
    } else if (places != null) {
      bits = addPlaced(subtotals, groups, values, places, size);
    } else {
      bits = addAll(subtotals, groups, values, size);
    }
    return bits >>> VALUE_BITS == 0 ? subtotals : null;
  }

  static long sum(long subtotal) {
    return subtotal >> COUNT_BITS;
  }

  static long count(long subtotal) {
    return subtotal & ((1 << COUNT_BITS) - 1);
  }

  // Each loop returns all the bits of its biased values.

  private static long addAll(long[] subtotals, int[] groups, long[] values, int size) {
    long bits = 0;
    for (int row = 0; row < size; row++) {
      bits |= values[row] + BIAS;
      subtotals[groups[row]] += (values[row] << COUNT_BITS) + 1;
    }
    return bits;
  }

  private static long addPlaced(
      long[] subtotals, int[] groups, long[] values, int[] places, int size) {
    long bits = 0;
    for (int row = 0; row < size; row++) {
      long value = values[places[row]];
      bits |= value + BIAS;
      subtotals[groups[row]] += (value << COUNT_BITS) + 1;
    }
    return bits;
  }

  /** A NULL adds zero, since a branch would be mispredicted. */
  private static long addPresent(
      long[] subtotals,
      int[] groups,
      long[] values,
      boolean[] nulls,
      int @Nullable [] places,
      int size) {
    long bits = 0;
    for (int row = 0; row < size; row++) {
      int place = places == null ? row : places[row];
      long present = (nulls[place] ? 1 : 0) ^ 1;
      long value = values[place] & -present;
      bits |= value + BIAS;
      subtotals[groups[row]] += (value << COUNT_BITS) + present;
    }
    return bits;
  }
}
