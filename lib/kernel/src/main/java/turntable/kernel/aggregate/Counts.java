package turntable.kernel.aggregate;

import java.util.Arrays;
import turntable.kernel.eval.Flags;
import turntable.kernel.runtime.RowStream;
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
  public void merge(Mergeable other, int start, int[] groups, int groupCount) {
    mergeSaved(other.save(start, start + groups.length), groups, groupCount);
  }

  @Override
  public Vector save(int start, int end) {
    counts = States.sized(counts, end);
    return new Vector.Longs(Arrays.copyOfRange(counts, start, end), null, end - start);
  }

  @Override
  public void mergeSaved(Vector saved, int[] groups, int groupCount) {
    counts = States.sized(counts, groupCount);
    long[] theirs = ((Vector.Longs) saved).values();
    for (int row = 0; row < saved.size(); row++) {
      counts[groups[row]] += theirs[row];
    }
  }

  @Override
  public RowStream results(int groupCount) {
    return States.inBatches(groupCount, this::save);
  }

  @Override
  public long bytes() {
    return (long) Long.BYTES * counts.length;
  }
}
