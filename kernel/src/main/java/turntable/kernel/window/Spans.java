package turntable.kernel.window;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.jspecify.annotations.Nullable;
import turntable.kernel.runtime.Rows;
import turntable.kernel.sort.Ordering;
import turntable.kernel.vector.RowOrder;

/**
 * Sorted rows divided into runs of equal rows.
 *
 * @param numbers each row's run
 * @param starts each run's first row, and then the number of rows
 */
record Spans(int[] numbers, int[] starts) {
  /** The runs by an ordering, none of which crosses the edge of an enclosing run. */
  static Spans of(Rows rows, Ordering ordering, @Nullable Spans enclosing) {
    RowOrder order = ordering.between(rows, rows);
    int[] numbers = new int[rows.size()];
    IntArrayList starts = new IntArrayList();
    for (int row = 0; row < numbers.length; row++) {
      if (row == 0
          || (enclosing != null && enclosing.start(row) == row)
          || order.compare(row - 1, row) != 0) {
        starts.add(row);
      }
      numbers[row] = starts.size() - 1;
    }
    starts.add(numbers.length);
    return new Spans(numbers, starts.toIntArray());
  }

  int start(int row) {
    return starts[numbers[row]];
  }

  int end(int row) {
    return starts[numbers[row] + 1];
  }

  int length(int row) {
    return end(row) - start(row);
  }
}
