package turntable.kernel.sort;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.kernel.runtime.RowStream;
import turntable.kernel.runtime.Rows;
import turntable.kernel.vector.Batches;
import turntable.kernel.vector.RowOrder;

/** Merges two sorted streams. Of equal rows, the first stream's come first. */
final class Merge implements RowStream {
  /** Each stream that is being merged holds a batch in memory. */
  static final int MAX_STREAMS = 128;

  private final Ordering ordering;
  private final Cursor first;
  private final Cursor second;

  private Merge(RowStream first, RowStream second, Ordering ordering) {
    this.first = new Cursor(first);
    this.second = new Cursor(second);
    this.ordering = ordering;
  }

  static RowStream of(List<RowStream> streams, Ordering ordering) {
    int half = streams.size() / 2;
    return half == 0
        ? RowStream.concat(streams)
        : new Merge(
            of(streams.subList(0, half), ordering),
            of(streams.subList(half, streams.size()), ordering),
            ordering);
  }

  @Override
  public @Nullable Rows next() {
    Rows left = first.rest();
    Rows right = second.rest();
    if (left == null) {
      return right == null ? null : second.take(right, right.size());
    }
    if (right == null) {
      return first.take(left, left.size());
    }
    RowOrder order = ordering.between(left, right);
    int[] places = new int[Batches.ROWS];
    int i = 0;
    int j = 0;
    while (i < left.size() && j < right.size() && i + j < places.length) {
      int count = i + j;
      places[count] = order.compare(i, j) <= 0 ? i++ : ~j++;
    }
    for (int k = 0; k < i + j; k++) {
      places[k] = places[k] >= 0 ? places[k] : i + ~places[k];
    }
    return Rows.of(
            Batches.concat(List.of(first.take(left, i).toBatch(), second.take(right, j).toBatch())))
        .pick(places, i + j);
  }

  private static final class Cursor {
    private final RowStream stream;
    private @Nullable Rows rest;

    Cursor(RowStream stream) {
      this.stream = stream;
    }

    @Nullable Rows rest() {
      if (rest == null) {
        rest = stream.next();
      }
      return rest;
    }

    Rows take(Rows rows, int count) {
      rest = count == rows.size() ? null : rows.slice(count, rows.size() - count);
      return rows.slice(0, count);
    }
  }
}
