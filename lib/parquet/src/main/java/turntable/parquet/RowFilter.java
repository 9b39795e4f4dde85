package turntable.parquet;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import turntable.kernel.Restriction;
import turntable.kernel.vector.Vector;
import turntable.sql.type.TypeCodec;

/**
 * Finds the rows that may satisfy a restriction, so that no other column is decoded for the rest.
 */
public record RowFilter(Restriction restriction, TypeCodec codec) {
  /** The rows' numbers, in order. Null if that is all of them. */
  public int @Nullable [] keep(Vector vector) {
    int[] kept = new int[vector.size()];
    int count;
    if (vector instanceof Vector.Longs longs && restriction instanceof Restriction.Range range) {
      count = keepBetween(longs, range, kept);
    } else if (vector instanceof Vector.Longs longs
        && restriction instanceof Restriction.OneOf(int field, var values)
        && values.size() == 1) {
      Object only = values.getFirst();
      count = keepBetween(longs, new Restriction.Range(field, only, true, only, true), kept);
    } else if (vector instanceof Vector.Boxed boxed && boxed.codes() != null) {
      count = keepByCode(boxed.codes(), boxed.dictionary(), kept);
    } else {
      count = 0;
      for (int row = 0; row < kept.length; row++) {
        kept[count] = row;
        count += admits(vector.get(row)) ? 1 : 0;
      }
    }
    return count == kept.length ? null : Arrays.copyOf(kept, count);
  }

  boolean admits(@Nullable Object value) {
    return value != null && Bounds.admits(restriction, value, codec);
  }

  /** An excluded end that is also the end of the longs is kept, which does no harm. */
  private static int keepBetween(Vector.Longs vector, Restriction.Range range, int[] kept) {
    long low = range.low() == null ? Long.MIN_VALUE : (Long) range.low();
    long high = range.high() == null ? Long.MAX_VALUE : (Long) range.high();
    low += range.low() != null && !range.lowIncluded() && low < Long.MAX_VALUE ? 1 : 0;
    high -= range.high() != null && !range.highIncluded() && high > Long.MIN_VALUE ? 1 : 0;
    long[] values = vector.values();
    int count = 0;
    for (int row = 0; row < kept.length; row++) {
      kept[count] = row;
      count += values[row] >= low && values[row] <= high && !vector.isNull(row) ? 1 : 0;
    }
    return count;
  }

  private int keepByCode(byte[] codes, @Nullable Object[] dictionary, int[] kept) {
    int[] matches = new int[dictionary.length];
    Arrays.setAll(matches, code -> admits(dictionary[code]) ? 1 : 0);
    int count = 0;
    for (int row = 0; row < kept.length; row++) {
      kept[count] = row;
      count += matches[codes[row]];
    }
    return count;
  }
}
