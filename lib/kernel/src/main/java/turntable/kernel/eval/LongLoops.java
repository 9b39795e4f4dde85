package turntable.kernel.eval;

import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import turntable.kernel.vector.Scratch;
import turntable.kernel.vector.Vector;
import turntable.sql.type.SqlType;

/**
 * Exact arithmetic on arrays of longs. Each method returns null if some row overflows or divides by
 * zero.
 */
public final class LongLoops {
  public static final int MAX_DIGITS = 18;
  private static final long[] POWERS_OF_TEN =
      LongStream.iterate(1, power -> power * 10).limit(MAX_DIGITS + 1).toArray();

  private LongLoops() {}

  static long powerOfTen(int exponent) {
    return POWERS_OF_TEN[exponent];
  }

  static long @Nullable [] add(long[] a, long[] b, int size, Scratch scratch) {
    long[] results = scratch.longs(size);
    long overflow = 0;
    for (int row = 0; row < size; row++) {
      results[row] = a[row] + b[row];
      overflow |= (a[row] ^ results[row]) & (b[row] ^ results[row]);
    }
    return overflow < 0 ? null : results;
  }

  static long @Nullable [] subtract(long[] a, long[] b, int size, Scratch scratch) {
    long[] results = scratch.longs(size);
    long overflow = 0;
    for (int row = 0; row < size; row++) {
      results[row] = a[row] - b[row];
      overflow |= (a[row] ^ b[row]) & (a[row] ^ results[row]);
    }
    return overflow < 0 ? null : results;
  }

  static long @Nullable [] multiply(long[] a, long[] b, int size, Scratch scratch) {
    long[] results = scratch.longs(size);
    long overflow = 0;
    for (int row = 0; row < size; row++) {
      results[row] = a[row] * b[row];
      overflow |= Math.multiplyHigh(a[row], b[row]) ^ (results[row] >> 63);
    }
    return overflow != 0 ? null : results;
  }

  static long @Nullable [] divide(
      long[] a,
      long[] b,
      boolean remainder,
      boolean @Nullable [] nulls,
      int size,
      Scratch scratch) {
    long[] results = scratch.longs(size);
    if (divideByOneValue(a, b, remainder, results, size)) {
      return results;
    }
    for (int row = 0; row < size; row++) {
      if (nulls == null || !nulls[row]) {
        if (b[row] == 0 || a[row] == Long.MIN_VALUE) {
          return null;
        }
        results[row] = remainder ? a[row] % b[row] : a[row] / b[row];
      } else {
        results[row] = 0;
      }
    }
    return results;
  }

  /**
   * Multiplies by the reciprocal, which is exact for operands of 31 bits and several times faster.
   * False if the rows' divisors differ, or an operand is larger.
   */
  private static boolean divideByOneValue(
      long[] a, long[] b, boolean remainder, long[] results, int size) {
    long divisor = size < 2 || b[0] != b[size - 1] ? 0 : b[0];
    if (divisor < 2 || divisor > Integer.MAX_VALUE) {
      return false;
    }
    long reciprocal = Long.MAX_VALUE / divisor + 1;
    long unusual = 0;
    for (int row = 0; row < size; row++) {
      long sign = a[row] >> (Long.SIZE - 1);
      long magnitude = (a[row] ^ sign) - sign;
      unusual |= (b[row] ^ divisor) | (magnitude >>> (Integer.SIZE - 1));
      long quotient = (Math.multiplyHigh(2 * magnitude, reciprocal) ^ sign) - sign;
      results[row] = remainder ? a[row] - quotient * divisor : quotient;
    }
    return unusual == 0;
  }

  /** Unscaled decimals at another scale, rounded half away from zero. */
  static long @Nullable [] rescale(long[] values, int from, int to, int size) {
    if (from == to) {
      return values;
    }
    if (Math.abs(from - to) > MAX_DIGITS) {
      return null;
    }
    long factor = POWERS_OF_TEN[Math.abs(from - to)];
    if (from < to && !within(values, Long.MAX_VALUE / factor, size)) {
      return null;
    }
    long[] results = new long[size];
    if (from < to) {
      for (int row = 0; row < size; row++) {
        results[row] = values[row] * factor;
      }
    } else {
      for (int row = 0; row < size; row++) {
        results[row] = values[row] / factor + values[row] % factor * 2 / factor;
      }
    }
    return results;
  }

  /**
   * The values as a vector of an integer or numeric type, or null unless they all fit it at this
   * scale.
   */
  public static @Nullable Vector typed(
      long @Nullable [] values, int scale, boolean @Nullable [] nulls, int size, SqlType type) {
    if (values == null) {
      return null;
    }
    return switch (type.kind()) {
      case INT2 ->
          scale == 0 && within(values, Short.MAX_VALUE, size)
              ? new Vector.Longs(values, nulls, size)
              : null;
      case INT4 ->
          scale == 0 && within(values, Integer.MAX_VALUE, size)
              ? new Vector.Longs(values, nulls, size)
              : null;
      case INT8 -> scale == 0 ? new Vector.Longs(values, nulls, size) : null;
      case NUMERIC ->
          fitsModifier(values, scale, size, type)
              ? new Vector.Decimals(values, scale, nulls, size)
              : null;
      default -> null;
    };
  }

  private static boolean fitsModifier(long[] values, int scale, int size, SqlType type) {
    if (!type.hasModifier()) {
      return scale <= 2 * MAX_DIGITS;
    }
    return type.scale() == scale
        && (type.precision() > MAX_DIGITS
            || within(values, POWERS_OF_TEN[type.precision()] - 1, size));
  }

  /** Whether no value is further than {@code limit} from zero. */
  static boolean within(long[] values, long limit, int size) {
    long outside = 0;
    for (int row = 0; row < size; row++) {
      long magnitude = Math.abs(values[row]);
      outside |= magnitude | (limit - magnitude);
    }
    return outside >= 0;
  }
}
