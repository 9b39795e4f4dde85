package turntable.parquet;

import org.jspecify.annotations.Nullable;
import turntable.kernel.vector.Batches;
import turntable.kernel.vector.Vector;
import turntable.parquet.page.Hybrid;
import turntable.parquet.page.Nulls;

/**
 * Reads a column that is not nested. A vector never spans two pages, which also bounds its size.
 */
record FlatReader(Pages pages, Decoding decoding, Host host) implements ColumnReader {
  @Override
  public int rowsAtHand(long row) {
    return pages.seek(row);
  }

  @Override
  public Vector read(long row, int count, int @Nullable [] picks) {
    DataPage page = pages.open();
    skip(page, pages.offsetOf(row) - page.taken());
    long[] stored = new long[count];
    boolean[] nulls = readRows(page, stored, count);
    int size = count;
    if (picks != null) {
      size = picks.length;
      for (int i = 0; i < size; i++) {
        stored[i] = stored[picks[i]];
      }
      for (int i = 0; nulls != null && i < size; i++) {
        nulls[i] = nulls[picks[i]];
      }
    }
    Dictionary dictionary = page.dictionary();
    return dictionary == null
        ? decoding.vector(stored, page.bytes(), nulls, size)
        : dictionary.vector(stored, nulls, size);
  }

  private void skip(DataPage page, int rows) {
    long[] ignored = new long[Math.min(rows, Batches.ROWS)];
    for (int left = rows; left > 0; left -= ignored.length) {
      host.checkCancelled();
      readRows(page, ignored, Math.min(left, ignored.length));
    }
  }

  private static boolean @Nullable [] readRows(DataPage page, long[] into, int rows) {
    Hybrid levels = page.definitions();
    boolean[] nulls = levels == null ? null : Nulls.read(levels, into, rows);
    int values = Nulls.countValues(nulls, rows);
    page.readValues(rows, into, values);
    Nulls.spread(into, values, nulls);
    return nulls;
  }
}
