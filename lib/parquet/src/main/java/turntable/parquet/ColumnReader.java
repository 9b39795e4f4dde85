package turntable.parquet;

import org.jspecify.annotations.Nullable;
import turntable.kernel.vector.Vector;

/** One column of one row group. Rows count from the group's start, and only go forward. */
interface ColumnReader {
  /** How many rows can be read at once from this one: at least one. */
  default int rowsAtHand(long row) {
    return Integer.MAX_VALUE;
  }

  /**
   * Of the {@code count} rows from {@code row}, all of them, or those at the offsets in {@code
   * picks}. It throws {@link BadValue}.
   */
  Vector read(long row, int count, int @Nullable [] picks);
}
