package turntable.table;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.Vector;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/** Reads some columns of one data file, page by page, for one thread. */
final class PageReader {
  /** Reading ahead stops at this many bytes a request. */
  private static final int MAX_FETCH_BYTES = 2 << 20;

  /** Holds the name's numbers itself, which saves each look-up a miss in the processor's cache. */
  private record PageKey(long tableId, long position, long unique, int page) {
    PageKey(FileName file, int page) {
      this(file.tableId(), file.position(), file.unique(), page);
    }
  }

  /**
   * The columns of one page that have been decoded so far. One entry holds them all, so a row costs
   * one look-up.
   */
  private record Decoded(@Nullable Page[] columns, long weight) implements Weighed {}

  private final DataFile file;
  private final FileIndex index;
  private final SharedCache cache;
  private final Schema.Field[] fields;
  private final int keyWidth;
  private final boolean keep;

  /** The file's column for each field, then the one that marks deletes; -1 where it has none. */
  private final int[] columns;

  // The bytes last fetched: for each column that has a start, its pages from fetchedFrom to
  // fetchedEnd.
  private byte[] fetched = {};
  private int[] fetchedStarts = {};
  private int fetchedFrom;
  private int fetchedEnd;

  /** Unless {@code keep}, decoded pages stay out of the cache. */
  PageReader(DataFile file, Projection projection, boolean keep) {
    this.file = file;
    this.keep = keep;
    index = file.index();
    cache = file.store().cache();
    fields = projection.columns();
    keyWidth = projection.order().width();
    columns = new int[fields.length + 1];
    for (int i = 0; i < fields.length; i++) {
      columns[i] = index.columnOf(fields[i].id());
      if (columns[i] < 0 && fields[i].id() < index.nextColumnId()) {
        throw new SqlException(
            SqlState.SERIALIZATION_FAILURE,
            "column \"" + fields[i].name() + "\" was dropped while the statement was starting");
      }
    }
    columns[fields.length] = index.columnOf(Schema.DELETED);
  }

  /**
   * The row with this key, which may be a delete. With {@code likely}, one request brings the key
   * and the rest.
   */
  @Nullable Chunk find(Object[] key, KeyOrder order, boolean likely) {
    int page = file.pageOf(key, order);
    @Nullable Page[] pages = new Page[columns.length];
    load(pages, keyWidth, likely ? columns.length : keyWidth, page, page + 1);
    int rows = index.rowsIn(page);
    int row = KeyOrder.countWhile(0, rows, i -> order.compare(keyAt(pages, i), key) < 0);
    return row == rows || order.compare(keyAt(pages, row), key) != 0
        ? null
        : chunk(pages, page, page + 1, 1, column -> column.slice(row, 1));
  }

  /**
   * A page's rows in some ranges, or all if they are null. A fetch may read ahead up to {@code
   * aheadTo}.
   */
  @Nullable Chunk read(int page, @Nullable KeyRanges ranges, int aheadTo) {
    @Nullable Page[] pages = new Page[columns.length];
    int rows = index.rowsIn(page);
    if (ranges == null) {
      return chunk(pages, page, aheadTo, rows, column -> column.slice(0, rows));
    }
    load(pages, keyWidth, columns.length, page, aheadTo);
    IntArrayList picks = new IntArrayList();
    int end = 0;
    for (KeyRanges left = ranges; left != null && end < rows; left = left.afterFirst()) {
      KeyRange range = left.first();
      int start = KeyOrder.countWhileNear(end, rows, row -> range.isBelow(keyAt(pages, row)));
      end = KeyOrder.countWhileNear(start, rows, row -> !range.isAbove(keyAt(pages, row)));
      for (int row = start; row < end; row++) {
        picks.add(row);
      }
    }
    int count = picks.size();
    if (count == 0) {
      return null;
    }
    int first = picks.getInt(0);
    boolean unbroken = picks.getInt(count - 1) - first < count;
    return chunk(
        pages,
        page,
        aheadTo,
        count,
        column -> unbroken ? column.slice(first, count) : column.gather(picks.elements(), count));
  }

  private Object[] keyAt(@Nullable Page[] pages, int row) {
    Object[] key = new Object[keyWidth];
    for (int i = 0; i < key.length; i++) {
      key[i] = requireNonNull(requireNonNull(pages[i]).get(row));
    }
    return key;
  }

  private Chunk chunk(
      @Nullable Page[] pages, int page, int aheadTo, int count, Function<Page, Vector> rowsOf) {
    load(pages, columns.length, columns.length, page, aheadTo);
    Vector[] vectors = new Vector[fields.length];
    for (int i = 0; i < vectors.length; i++) {
      vectors[i] = rowsOf.apply(requireNonNull(pages[i]));
    }
    boolean[] deletes =
        columns[fields.length] < 0
            ? null
            : ((Vector.Booleans) rowsOf.apply(requireNonNull(pages[fields.length]))).values();
    return new Chunk(new Batch(vectors, count), deletes);
  }

  /**
   * Fills in the first {@code needed} pages. If that takes a request, it brings the first {@code
   * wanted}.
   */
  private void load(@Nullable Page[] pages, int needed, int wanted, int page, int aheadTo) {
    int held = 0;
    while (held < needed && pages[held] != null) {
      held++;
    }
    if (held == needed || fillLocally(pages, needed, page)) {
      return;
    }
    cache.loadUnless(
        new PageKey(file.name(), page),
        () -> fillLocally(pages, wanted, page),
        () -> {
          fetch(pages, wanted, page, aheadTo);
          fillLocally(pages, wanted, page);
        });
  }

  /** Fills in what needs no request, and says whether that was all. */
  private boolean fillLocally(@Nullable Page[] pages, int count, int page) {
    PageKey key = new PageKey(file.name(), page);
    Decoded cached = keep ? cache.peek(key, Decoded.class) : null;
    @Nullable Page[] grown = null;
    long weight = cached == null ? 0 : cached.weight();
    boolean complete = true;
    for (int i = 0; i < pages.length; i++) {
      int column = columns[i];
      if (pages[i] != null) {
        continue;
      }
      Page found =
          column < 0
              ? new Page.Constant(i < fields.length ? fields[i] : Schema.DELETED_FIELD)
              : cached == null ? null : cached.columns()[column];
      if (found == null && i < count) {
        found = decode(i, page);
        complete &= found != null;
        if (found != null && keep) {
          if (grown == null) {
            grown = cached == null ? new Page[index.columnIds().length] : cached.columns().clone();
          }
          grown[column] = found;
          weight += found.weight();
        }
      }
      pages[i] = found;
    }
    // Of two threads that add columns at once, one's are lost from the cache, and decoded again
    // later.
    if (grown != null) {
      cache.put(key, new Decoded(grown, weight));
    }
    return complete;
  }

  private @Nullable Page decode(int i, int page) {
    int column = columns[i];
    byte[] whole = file.contents();
    if (whole != null) {
      return PageDecoder.decode(index, column, page, whole, start(column, page));
    }
    if (page < fetchedFrom || page >= fetchedEnd || fetchedStarts[i] < 0) {
      return null;
    }
    return PageDecoder.decode(
        index,
        column,
        page,
        fetched,
        fetchedStarts[i] + start(column, page) - start(column, fetchedFrom));
  }

  private void fetch(@Nullable Page[] pages, int count, int page, int aheadTo) {
    int[] missing = IntStream.range(0, count).filter(i -> pages[i] == null).toArray();
    int end =
        KeyOrder.countWhile(
            page + 1,
            aheadTo,
            last ->
                Arrays.stream(missing).mapToLong(i -> span(columns[i], page, last)).sum()
                    <= MAX_FETCH_BYTES);
    int[] offsets = new int[missing.length];
    int[] lengths = new int[missing.length];
    int[] starts = new int[columns.length];
    Arrays.fill(starts, -1);
    for (int k = 0, at = 0; k < missing.length; at += lengths[k], k++) {
      offsets[k] = start(columns[missing[k]], page);
      lengths[k] = span(columns[missing[k]], page, end - 1);
      starts[missing[k]] = at;
    }
    fetched = file.store().get(file.name(), offsets, lengths);
    fetchedStarts = starts;
    fetchedFrom = page;
    fetchedEnd = end;
  }

  private int start(int column, int page) {
    return index.starts()[index.slot(column, page)];
  }

  private int span(int column, int first, int last) {
    return start(column, last) + index.lengths()[index.slot(column, last)] - start(column, first);
  }
}
