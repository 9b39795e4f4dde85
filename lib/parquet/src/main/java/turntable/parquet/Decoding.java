package turntable.parquet;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.kernel.vector.Vector;
import turntable.kernel.vector.Vectors;
import turntable.parquet.page.Bytes;
import turntable.parquet.page.Damage;
import turntable.parquet.page.Slices;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.type.SqlType;
import turntable.sql.type.Types;

/** Turns what a {@link turntable.parquet.page.ValueDecoder} gives into the values of one type. */
sealed interface Decoding {
  /** In the form that TypeKind documents. */
  Object value(long stored, byte[] bytes);

  /**
   * It may overwrite and keep {@code stored}, which has 0 for a NULL. It throws {@link BadValue}.
   */
  Vector vector(long[] stored, byte[] bytes, boolean @Nullable [] nulls, int count);

  default boolean isBoxed() {
    return this instanceof Boxed;
  }

  interface ToLong {
    long apply(long stored, byte[] bytes);
  }

  interface FromBytes {
    Object apply(byte[] bytes, int start, int length);
  }

  /** Signs are cheaper to gather than comparisons. It may say no to a range of over 63 bits. */
  private static boolean allWithin(long[] values, int count, long least, long greatest) {
    long signs = least <= greatest ? 0 : -1;
    for (int row = 0; row < count; row++) {
      signs |= (values[row] - least) | (greatest - values[row]);
    }
    return signs >= 0;
  }

  static SqlException doesNotFit(SqlType type) {
    return new SqlException(
        SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
        "a value does not fit in type " + Types.displayName(type));
  }

  /** Integers, dates and times. {@code exact} changes no number from least to greatest. */
  record Longs(long least, long greatest, ToLong exact) implements Decoding {
    static final Longs AS_STORED = new Longs(Long.MIN_VALUE, Long.MAX_VALUE, (stored, _) -> stored);

    static Longs converted(ToLong exact) {
      return new Longs(1, 0, exact);
    }

    Longs within(long low, long high, Supplier<SqlException> refusal) {
      return new Longs(
          Math.max(least, low),
          Math.min(greatest, high),
          (stored, bytes) -> {
            long value = exact.apply(stored, bytes);
            if (value < low || value > high) {
              throw refusal.get();
            }
            return value;
          });
    }

    @Override
    public Object value(long stored, byte[] bytes) {
      return exact.apply(stored, bytes);
    }

    @Override
    public Vector vector(long[] stored, byte[] bytes, boolean @Nullable [] nulls, int count) {
      boolean any = least == Long.MIN_VALUE && greatest == Long.MAX_VALUE;
      if (!any && !allWithin(stored, count, least, greatest)) {
        for (int row = 0; row < count; row++) {
          try {
            stored[row] = nulls != null && nulls[row] ? 0 : exact.apply(stored[row], bytes);
          } catch (SqlException e) {
            throw new BadValue(row, e);
          }
        }
      }
      return new Vector.Longs(stored, nulls, count);
    }
  }

  /** Numerics of one scale. A type without a modifier takes any number of digits. */
  record Decimals(Storage storage, int scale, SqlType type) implements Decoding {
    enum Storage {
      SIGNED,
      UNSIGNED,
      BIG_ENDIAN_BYTES
    }

    /** Far more than any writer uses, and few enough to compute with. */
    static final int MAX_DIGITS = 1_000;

    private static final int LONG_DIGITS = 18;

    @Override
    public Object value(long stored, byte[] bytes) {
      BigDecimal number =
          switch (storage) {
            case SIGNED -> BigDecimal.valueOf(stored, scale);
            case UNSIGNED -> new BigDecimal(Long.toUnsignedString(stored));
            case BIG_ENDIAN_BYTES -> {
              int length = Objects.checkIndex(Slices.length(stored) - 1, MAX_DIGITS) + 1;
              yield new BigDecimal(new BigInteger(bytes, Slices.start(stored), length), scale);
            }
          };
      if (type.hasModifier() && number.precision() > type.precision()) {
        throw doesNotFit(type);
      }
      return number;
    }

    @Override
    public Vector vector(long[] stored, byte[] bytes, boolean @Nullable [] nulls, int count) {
      long[] unscaled = stored;
      if (storage == Storage.BIG_ENDIAN_BYTES) {
        unscaled = new long[count];
        for (int row = 0; row < count; row++) {
          unscaled[row] = nulls != null && nulls[row] ? 0 : narrowed(stored[row], bytes);
        }
      }
      int digits = type.hasModifier() ? Math.min(type.precision(), LONG_DIGITS) : LONG_DIGITS;
      long greatest = Math.powExact(10L, digits) - 1;
      return allWithin(unscaled, count, storage == Storage.UNSIGNED ? 0 : -greatest, greatest)
          ? new Vector.Decimals(unscaled, scale, nulls, count)
          : new Vector.Boxed(BadValue.box(nulls, count, row -> value(stored[row], bytes)), count);
    }

    /** The greatest long stands for any number that needs more. */
    private static long narrowed(long slice, byte[] bytes) {
      int start = Slices.start(slice);
      int length = Slices.length(slice);
      int end = start + length;
      if (length == 0 || length > 2 * Long.BYTES || end < 2 * Long.BYTES) {
        return length == 0 || length > MAX_DIGITS
            ? Long.MAX_VALUE
            : narrowed(new BigInteger(bytes, start, length));
      }
      long low = Long.reverseBytes(Bytes.longAt(bytes, end - Long.BYTES));
      if (length <= Long.BYTES) {
        return signExtended(low, length);
      }
      long high = Long.reverseBytes(Bytes.longAt(bytes, end - 2 * Long.BYTES));
      return signExtended(high, length - Long.BYTES) == low >> 63 ? low : Long.MAX_VALUE;
    }

    private static long narrowed(BigInteger number) {
      return number.bitLength() < Long.SIZE ? number.longValue() : Long.MAX_VALUE;
    }

    private static long signExtended(long bits, int lowBytes) {
      int unused = Long.SIZE - lowBytes * Byte.SIZE;
      return bits << unused >> unused;
    }
  }

  /** Floats of two, four or eight bytes. */
  record Doubles(int width) implements Decoding {
    private double unboxed(long stored, byte[] bytes) {
      return switch (width) {
        case Double.BYTES -> Double.longBitsToDouble(stored);
        case Float.BYTES -> Float.intBitsToFloat((int) stored);
        default -> Float.float16ToFloat((short) Bytes.charAt(bytes, Slices.start(stored)));
      };
    }

    @Override
    public Object value(long stored, byte[] bytes) {
      return unboxed(stored, bytes);
    }

    @Override
    public Vector vector(long[] stored, byte[] bytes, boolean @Nullable [] nulls, int count) {
      double[] values = new double[count];
      for (int row = 0; row < count; row++) {
        values[row] = nulls != null && nulls[row] ? 0 : unboxed(stored[row], bytes);
      }
      return new Vector.Doubles(values, nulls, count);
    }
  }

  record Booleans() implements Decoding {
    @Override
    public Object value(long stored, byte[] bytes) {
      return stored != 0;
    }

    @Override
    public Vector vector(long[] stored, byte[] bytes, boolean @Nullable [] nulls, int count) {
      boolean[] values = new boolean[count];
      for (int row = 0; row < count; row++) {
        values[row] = stored[row] != 0;
      }
      return new Vector.Booleans(values, nulls, count);
    }
  }

  record Boxed(FromBytes make) implements Decoding {
    @Override
    public Object value(long stored, byte[] bytes) {
      return make.apply(bytes, Slices.start(stored), Slices.length(stored));
    }

    @Override
    public Vector vector(long[] stored, byte[] bytes, boolean @Nullable [] nulls, int count) {
      return new Vector.Boxed(BadValue.box(nulls, count, row -> value(stored[row], bytes)), count);
    }
  }

  /** A column that has no type, since it has no value. */
  record OnlyNulls(SqlType type) implements Decoding {
    @Override
    public Object value(long stored, byte[] bytes) {
      throw Damage.of("a column of NULLs has a value");
    }

    @Override
    public Vector vector(long[] stored, byte[] bytes, boolean @Nullable [] nulls, int count) {
      return Vectors.of(
          type, Arrays.asList(BadValue.box(nulls, count, row -> value(stored[row], bytes))));
    }
  }
}
