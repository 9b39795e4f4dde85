package turntable.kernel.window;

import org.jspecify.annotations.Nullable;
import turntable.kernel.runtime.RowStream;
import turntable.kernel.runtime.Rows;
import turntable.kernel.sort.Ordering;
import turntable.kernel.spill.Shelf;
import turntable.kernel.vector.Form;
import turntable.kernel.vector.RowOrder;

/**
 * Sorted rows divided into runs of equal rows.
 *
 * @param numbers each row's run
 * @param starts each run's first row, and then the number of rows
 */
record Spans(Shelf numbers, Shelf starts) {
  /** The runs by an ordering, none of which crosses the edge of an enclosing run. */
  static Spans of(Chunk chunk, Ordering ordering, @Nullable Spans enclosing) {
    Shelf numbers = chunk.newShelf(Form.LONGS, Chunk.MOVING_PAGES);
    Shelf starts = chunk.newShelf(Form.LONGS, Chunk.MOVING_PAGES);
    RowStream stream = chunk.rows();
    for (Rows previous = null, rows = stream.next();
        rows != null;
        previous = rows, rows = stream.next()) {
      RowOrder order = ordering.between(rows, rows);
      for (int i = 0; i < rows.size(); i++) {
        boolean differs =
            i > 0
                ? order.compare(i - 1, i) != 0
                : previous == null
                    || ordering.between(previous, rows).compare(previous.size() - 1, 0) != 0;
        int row = numbers.size();
        if (differs || (enclosing != null && enclosing.start(row) == row)) {
          starts.addInt(row);
        }
        numbers.addInt(starts.size() - 1);
      }
    }
    starts.addInt(numbers.size());
    return new Spans(numbers, starts);
  }

  int number(int row) {
    return numbers.intAt(row);
  }

  int start(int row) {
    return starts.intAt(number(row));
  }

  int end(int row) {
    return starts.intAt(number(row) + 1);
  }

  int length(int row) {
    return end(row) - start(row);
  }
}
