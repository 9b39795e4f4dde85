package turntable.kernel.eval;

import turntable.kernel.runtime.Rows;
import turntable.kernel.vector.Vector;

/** Some rows of a batch, in ascending order. */
public record Selection(int[] rows, int count) {
  public static Selection whereTrue(Vector condition) {
    return where(isTrue(condition), true, condition.size());
  }

  /** The rows whose flag is as wanted. The loop has no branch to mispredict. */
  public static Selection where(boolean[] flags, boolean wanted, int size) {
    return where(flags, wanted, size, new int[size]);
  }

  /** As {@link #where}, for a list that need last no longer than the rows. */
  static Selection among(Rows all, boolean[] flags, boolean wanted) {
    return where(flags, wanted, all.size(), all.scratch().ints(all.size()));
  }

  /** Those of some rows whose flag is as wanted. */
  static Rows keep(Rows all, boolean[] flags, boolean wanted) {
    return among(all, flags, wanted).of(all);
  }

  private static Selection where(boolean[] flags, boolean wanted, int size, int[] rows) {
    int unwanted = wanted ? 0 : 1;
    int count = 0;
    for (int row = 0; row < size; row++) {
      rows[count] = row;
      count += (flags[row] ? 1 : 0) ^ unwanted;
    }
    return new Selection(rows, count);
  }

  /** The rows whose id was found in a dictionary, or those whose id was not. */
  public static Selection whereFound(int[] ids, boolean found) {
    int[] rows = new int[ids.length];
    int count = 0;
    for (int row = 0; row < ids.length; row++) {
      rows[count] = row;
      count += (ids[row] >= 0) == found ? 1 : 0;
    }
    return new Selection(rows, count);
  }

  /** For each row, whether the condition is true rather than false or NULL. */
  @SuppressWarnings("ShortCircuitBoolean") // A branch here would be mispredicted.
  public static boolean[] isTrue(Vector condition) {
    var booleans = (Vector.Booleans) condition;
    boolean[] values = booleans.values();
    boolean[] nulls = booleans.nulls();
    if (nulls == null) {
      return values;
    }
    boolean[] truths = new boolean[booleans.size()];
    for (int row = 0; row < truths.length; row++) {
      truths[row] = values[row] & !nulls[row];
    }
    return truths;
  }

  public Rows of(Rows all) {
    return all.keep(rows, count);
  }

  /** The selected elements of an array over the same batch. */
  public int[] of(int[] values) {
    return Rows.compose(values, rows, count);
  }
}
