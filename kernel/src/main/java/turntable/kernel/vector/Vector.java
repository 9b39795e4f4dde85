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

  /** Every other type. */
  record Boxed(@Nullable Object[] values, int size) implements Vector {
    @Override
    public @Nullable Object get(int row) {
      return values[row];
    }

    @Override
    public boolean isNull(int row) {
      return values[row] == null;
    }
  }
}
