package turntable.kernel.vector;

import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/**
 * One column of a batch. Its arrays may be longer than {@code size}; {@code nulls} is null when no
 * row is NULL.
 */
public sealed interface Vector {
  int size();

  /** The row's value in the form that TypeKind documents. */
  @Nullable Object get(int row);

  boolean isNull(int row);

  record Booleans(boolean[] values, boolean @Nullable [] nulls, int size) implements Vector {
    @Override
    public @Nullable Object get(int row) {
      return isNull(row) ? null : values[row];
    }

    @Override
    public boolean isNull(int row) {
      return nulls != null && nulls[row];
    }
  }

  /** Every type whose value is a Long. */
  record Longs(long[] values, boolean @Nullable [] nulls, int size) implements Vector {
    @Override
    public @Nullable Object get(int row) {
      return isNull(row) ? null : values[row];
    }

    @Override
    public boolean isNull(int row) {
      return nulls != null && nulls[row];
    }
  }

  record Doubles(double[] values, boolean @Nullable [] nulls, int size) implements Vector {
    @Override
    public @Nullable Object get(int row) {
      return isNull(row) ? null : values[row];
    }

    @Override
    public boolean isNull(int row) {
      return nulls != null && nulls[row];
    }
  }

  /**
   * Numerics that share one scale and fit a long. Any batch of a numeric column may come as Boxed
   * instead.
   */
  record Decimals(long[] unscaled, int scale, boolean @Nullable [] nulls, int size)
      implements Vector {
    @Override
    public @Nullable Object get(int row) {
      return isNull(row) ? null : BigDecimal.valueOf(unscaled[row], scale);
    }

    @Override
    public boolean isNull(int row) {
      return nulls != null && nulls[row];
    }
  }

  /**
   * Every other type. Where few values repeat, it may hold a dictionary of them and a code for each
   * row.
   */
  final class Boxed implements Vector {
    private final @Nullable Object[] dictionary;
    private final byte @Nullable [] codes;
    private final int size;

    public Boxed(@Nullable Object[] values, int size) {
      this(values, null, size);
    }

    private Boxed(@Nullable Object[] dictionary, byte @Nullable [] codes, int size) {
      this.dictionary = dictionary;
      this.codes = codes;
      this.size = size;
    }

    /** No code is negative. The dictionary may hold NULL, and values that no row has. */
    public static Boxed coded(byte[] codes, @Nullable Object[] dictionary, int size) {
      return new Boxed(dictionary, codes, size);
    }

    /** Each row's place in the dictionary, or null if that is the row's own number. */
    public byte @Nullable [] codes() {
      return codes;
    }

    public @Nullable Object[] dictionary() {
      return dictionary;
    }

    /** Each row's value. A coded vector makes the array anew. */
    public @Nullable Object[] values() {
      if (codes == null) {
        return dictionary;
      }
      @Nullable Object[] values = new Object[size];
      for (int row = 0; row < size; row++) {
        values[row] = dictionary[codes[row]];
      }
      return values;
    }

    /** The first rows, in the same arrays. */
    Boxed first(int count) {
      return new Boxed(dictionary, codes, count);
    }

    @Override
    public int size() {
      return size;
    }

    @Override
    public @Nullable Object get(int row) {
      return dictionary[codes == null ? row : codes[row]];
    }

    @Override
    public boolean isNull(int row) {
      return get(row) == null;
    }
  }
}
