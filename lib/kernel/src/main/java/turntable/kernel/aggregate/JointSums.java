package turntable.kernel.aggregate;

import java.util.List;
import turntable.kernel.eval.ColumnValue;
import turntable.kernel.runtime.Rows;
import turntable.kernel.vector.Vectors;

/**
 * Takes a batch's sums of plain columns, and its counts of rows, in one pass. Each of those alone
 * mostly waits for the last addition to the same group.
 */
final class JointSums {
  private static final int WIDTH = 3;

  /** The places of rows that no filter has picked. */
  private static final int[] IN_ORDER = Rows.sequence(0, Subtotals.MAX_ROWS);

  private JointSums() {}

  /** Adds the rows to some of the first 64 calls' states, and returns a bit for each of those. */
  static long add(
      List<Aggregation> calls, States[] states, Rows rows, int[] groups, int groupCount) {
    if (!Subtotals.suit(groupCount, rows.size())) {
      return 0;
    }
    int[] summed = new int[WIDTH];
    int[] columns = new int[WIDTH];
    int width = 0;
    long counted = 0;
    for (int i = 0; i < Math.min(states.length, Long.SIZE); i++) {
      Aggregation call = calls.get(i);
      if (call.filter() != null) {
        continue;
      }
      if (states[i] instanceof Counts && call.arguments().isEmpty()) {
        counted |= 1L << i;
      } else if (width < WIDTH
          && states[i] instanceof ExactSums sums
          && call.arguments().getFirst() instanceof ColumnValue(int column)
          && sums.takesSubtotals(rows.source(column))
          && Vectors.nulls(rows.source(column)) == null) {
        summed[width] = i;
        columns[width++] = column;
      }
    }
    if (width < 2) {
      return 0;
    }
    columns[WIDTH - 1] = columns[width - 1];
    long[] subtotals = new long[WIDTH * groupCount];
    if (!total(subtotals, rows, columns, groups)) {
      for (int i = 0; i < width; i++) {
        ((ExactSums) states[summed[i]]).expectLargeValues();
      }
      return 0;
    }
    long done = counted;
    for (int i = 0; i < width; i++) {
      ((ExactSums) states[summed[i]]).addSubtotals(rows.source(columns[i]), subtotals, i, WIDTH);
      done |= 1L << summed[i];
    }
    for (; counted != 0; counted &= counted - 1) {
      ((Counts) states[Long.numberOfTrailingZeros(counted)]).addSubtotals(subtotals, WIDTH);
    }
    return done;
  }

  private static boolean total(long[] subtotals, Rows rows, int[] columns, int[] groups) {
    long[] a = values(rows, columns[0]);
    long[] b = values(rows, columns[1]);
    long[] c = values(rows, columns[2]);
    int[] inA = places(rows, columns[0]);
    int[] inB = places(rows, columns[1]);
    int[] inC = places(rows, columns[2]);
    long bits = 0;
    for (int row = 0, size = rows.size(); row < size; row++) {
      int at = WIDTH * groups[row];
      long x = a[inA[row]];
      long y = b[inB[row]];
      long z = c[inC[row]];
      bits |= (x + Subtotals.BIAS) | (y + Subtotals.BIAS) | (z + Subtotals.BIAS);
      subtotals[at] += (x << Subtotals.COUNT_BITS) + 1;
      subtotals[at + 1] += (y << Subtotals.COUNT_BITS) + 1;
      subtotals[at + 2] += (z << Subtotals.COUNT_BITS) + 1;
    }
    return bits >>> Subtotals.VALUE_BITS == 0;
  }

  private static long[] values(Rows rows, int column) {
    return java.util.Objects.requireNonNull(Vectors.longs(rows.source(column)));
  }

  private static int[] places(Rows rows, int column) {
    int[] places = rows.places(column);
    return places == null ? IN_ORDER : places;
  }
}
