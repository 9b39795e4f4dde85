package turntable.parquet.page;

import org.jspecify.annotations.Nullable;

/** The NULLs of a flat column, whose values leave them out. */
public final class Nulls {
  private Nulls() {}

  /** Reads definition levels of one bit. Null if no row is NULL. It overwrites {@code scratch}. */
  public static boolean @Nullable [] read(Hybrid levels, long[] scratch, int rows) {
    if (levels.skipsRunOf(1, rows)) {
      return null;
    }
    levels.read(scratch, rows);
    boolean[] nulls = new boolean[rows];
    long all = 1;
    for (int row = 0; row < rows; row++) {
      nulls[row] = scratch[row] == 0;
      all &= scratch[row];
    }
    return all == 1 ? null : nulls;
  }

  public static int countValues(boolean @Nullable [] nulls, int rows) {
    int count = rows;
    for (int row = 0; nulls != null && row < rows; row++) {
      count -= nulls[row] ? 1 : 0;
    }
    return count;
  }

  /** Moves the first {@code count} values to their rows, and gives each NULL row a 0. */
  public static void spread(long[] values, int count, boolean @Nullable [] nulls) {
    if (nulls == null) {
      return;
    }
    // No branch depends on a row, since NULLs come at random.
    for (int row = nulls.length - 1, left = count; row >= left; row--) {
      int present = nulls[row] ? 0 : 1;
      left -= present;
      values[row] = values[left] & -present;
    }
  }
}
