package turntable.kernel.aggregate;

import turntable.kernel.eval.Flags;
import turntable.kernel.vector.Vector;
import turntable.kernel.vector.Vectors;

/** Counts the rows in which no argument is NULL. */
final class Counts implements States.Mergeable {
  private long[] counts = {};

  @Override
  public void add(int[] groups, int groupCount, Vector[] arguments, int size) {
    long[] totals = States.sized(counts, groupCount);
    counts = totals;
    boolean[] nulls = null;
    for (Vector argument : arguments) {
      nulls = Flags.either(nulls, Vectors.nulls(argument), size);
    }
    if (nulls != null) {
      for (int row = 0; row < size; row++) {
        totals[groups[row]] += (nulls[row] ? 1 : 0) ^ 1;
      }
    } else if (groupCount == 1) {
      totals[0] += size;
    } else {
      for (int row = 0; row < size; row++) {
        totals[groups[row]]++;
      }
    }
  }

  @Override
  public void merge(Mergeable other, int[] groups, int groupCount) {
    counts = States.sized(counts, groupCount);
    long[] theirs = ((Counts) other).counts;
    for (int group = 0; group < Math.min(groups.length, theirs.length); group++) {
      counts[groups[group]] += theirs[group];
    }
  }

  @Override
  public Vector finish(int groupCount) {
    return new Vector.Longs(States.sized(counts, groupCount), null, groupCount);
  }

  @Override
  public long bytes() {
    return (long) Long.BYTES * counts.length;
  }
}
