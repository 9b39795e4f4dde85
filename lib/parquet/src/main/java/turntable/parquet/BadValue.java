package turntable.parquet;

import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;

/** Says which row of a vector in the making could not be read. */
final class BadValue extends RuntimeException {
  private final int row;
  private final SqlException reason;

  BadValue(int row, SqlException reason) {
    super(null, null, false, false);
    this.row = row;
    this.reason = reason;
  }

  int row() {
    return row;
  }

  SqlException reason() {
    return reason;
  }

  /** The value of each row that is not NULL. */
  static @Nullable Object[] box(
      boolean @Nullable [] nulls, int count, IntFunction<@Nullable Object> value) {
    @Nullable Object[] values = new Object[count];
    int row = 0;
    try {
      for (; row < count; row++) {
        if (nulls == null || !nulls[row]) {
          values[row] = value.apply(row);
        }
      }
    } catch (SqlException e) {
      throw new BadValue(row, e);
    }
    return values;
  }
}
