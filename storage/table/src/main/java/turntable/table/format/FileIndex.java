package turntable.table.format;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.parquet.Bounds;

/**
 * Where a data file's pages are and what they hold. Every column breaks into pages at the same
 * rows. The arrays of pages run through one column's, then the next's.
 *
 * @param nextColumnId the writer's; a lower id that the file lacks had been dropped
 * @param starts where each page's body is, after its header
 * @param rawLengths each body's length once decompressed
 * @param least with {@code greatest}, each page's bounds in a column of longs; least is the greater
 *     where they are unknown
 * @param firstKeys each page's first key, at its place in {@code keyStarts}
 */
public record FileIndex(
    int rows,
    int pageRows,
    int nextColumnId,
    int[] columnIds,
    int[] encodings,
    int[] scales,
    int[] starts,
    int[] lengths,
    int[] rawLengths,
    long[] least,
    long[] greatest,
    byte[] firstKeys,
    int[] keyStarts) {
  public static final Envelope<FileIndex> STORED = new Envelope<>(FileIndex.class, "page index");
  private static final List<Encoding> ENCODINGS = List.of(Encoding.values());

  /** Describes one column of one page that lies in no file. */
  public static FileIndex ofOnePage(int rows, Encoding encoding, int scale) {
    int[] zero = {0};
    int[] encodings = {encoding.ordinal()};
    long[] none = {};
    return new FileIndex(
        rows,
        rows,
        0,
        zero,
        encodings,
        new int[] {scale},
        zero,
        zero,
        zero,
        none,
        none,
        new byte[0],
        zero);
  }

  public int pages() {
    return keyStarts.length;
  }

  public int rowsIn(int page) {
    return Math.min(pageRows, rows - page * pageRows);
  }

  public int slot(int column, int page) {
    return column * pages() + page;
  }

  public Encoding encoding(int column) {
    return ENCODINGS.get(encodings[column]);
  }

  public Object[] firstKey(int page, KeyOrder order) {
    return Values.readKey(firstKeys, keyStarts[page], order.width());
  }

  public int compareFirstKey(int page, Object[] key, KeyOrder order) {
    return order.compare(firstKeys, keyStarts[page], key);
  }

  public int columnOf(int columnId) {
    // Until a column is dropped, the ids count up from one.
    if (columnId <= columnIds.length && columnId > 0 && columnIds[columnId - 1] == columnId) {
      return columnId - 1;
    }
    for (int i = 0; i < columnIds.length; i++) {
      if (columnIds[i] == columnId) {
        return i;
      }
    }
    return -1;
  }

  public @Nullable Bounds bounds(int columnId, int page) {
    int column = columnOf(columnId);
    int slot = slot(column, page);
    return column < 0 || least[slot] > greatest[slot]
        ? null
        : new Bounds(least[slot], greatest[slot]);
  }

  public long weight() {
    return 300 + 12L * columnIds.length + 28L * starts.length + firstKeys.length;
  }
}
