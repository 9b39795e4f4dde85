package turntable.kernel.eval;

import org.jspecify.annotations.Nullable;
import turntable.kernel.vector.Vector;
import turntable.kernel.vector.Vectors;

/** Arrays of one flag for each row, where null means that none is set. */
public final class Flags {
  private Flags() {}

  @SuppressWarnings("ShortCircuitBoolean") // A branch here would be mispredicted.
  public static boolean @Nullable [] either(
      boolean @Nullable [] left, boolean @Nullable [] right, int size) {
    if (left == null || right == null) {
      return left == null ? right : left;
    }
    boolean[] flags = new boolean[size];
    for (int row = 0; row < size; row++) {
      flags[row] = left[row] | right[row];
    }
    return flags;
  }

  static boolean[] not(boolean[] flags, int size) {
    boolean[] flipped = new boolean[size];
    for (int row = 0; row < size; row++) {
      flipped[row] = !flags[row];
    }
    return flipped;
  }

  static boolean[] ofNulls(Vector vector) {
    boolean[] nulls = Vectors.nulls(vector);
    return nulls == null ? new boolean[vector.size()] : nulls;
  }
}
