package turntable.table.read;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.Scratch;
import turntable.kernel.vector.Vector;
import turntable.kernel.vector.Vectors;
import turntable.parquet.Holding;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.memory.WorkMemory;
import turntable.table.cache.DataFile;
import turntable.table.cache.PackedColumn;
import turntable.table.cache.PackedPage;
import turntable.table.cache.SharedCache;
import turntable.table.cache.SharedCache.Handle;
import turntable.table.format.FileIndex;
import turntable.table.format.KeyOrder;
import turntable.table.format.PageDecoder;
import turntable.table.format.Schema;
import turntable.table.layer.Chunk;

/**
 * Reads some columns of one data file, page by page, for one thread. What it fetches and the chunks
 * that it makes are charged beforehand.
 */
public final class PageReader {
  /** Reading ahead stops at this many bytes a request. */
  private static final int MAX_FETCH_BYTES = 2 << 20;

  /** Only rows that are far larger than their neighbours, or than a page, make a page this long. */
  private static final int LARGE_PAGE_BYTES = 2 << 20;

  /** A merge holds a page of each layer, but none of this size before its rows are due. */
  private static final int PUT_OFF_PAGE_BYTES = 256 << 10;

  /** Nor one with such rows, a thousand of which might otherwise gather in one chunk. */
  private static final int PUT_OFF_ROW_BYTES = 4 << 10;

  /** Each step of decoding copies the page, and leaves the copy before it as garbage. */
  private static final int COPIES_OF_A_PAGE = 2;

  /**
   * Stored bytes: for each of the reader's columns that has a start, its pages from {@code first}
   * to {@code end}.
   */
  private record Fetched(byte[] bytes, int[] starts, int first, int end) {}

  /** The listed rows, or without a list those from {@code first} on. */
  private record Picked(int first, int @Nullable [] picks, int count) {}

  /** Which of the projection's columns a read needs. */
  enum Need {
    ALL,
    /** The rows only hide older ones, so they come as deletes. */
    KEY,
    /** Nothing is merged with the rows, which must have no delete among them. */
    OUTPUT
  }

  private static final Vector UNREAD = new Vector.Boxed(new Object[0], 0);

  private final DataFile file;
  private final Projection projection;
  private final FileIndex index;
  private final Schema.Field[] fields;
  private final KeyOrder order;
  private final boolean keep;

  /** The file's column for each field, then the one that marks deletes; -1 where it has none. */
  private final int[] columns;

  private @Nullable Fetched fetched;
  private Scratch scratch = Scratch.NONE;
  private @Nullable Holding memory;

  /** Unless {@code keep}, decoded pages stay out of the cache. */
  public PageReader(DataFile file, Projection projection, boolean keep) {
    this.file = file;
    this.keep = keep;
    this.projection = projection;
    index = file.index();
    fields = projection.columns();
    order = projection.order();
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

  /** Makes each chunk in these arrays, over the one before. */
  PageReader into(Scratch arrays) {
    scratch = arrays;
    return this;
  }

  /** Has this hold its fetched bytes and its last chunk. */
  PageReader chargedTo(Holding holding) {
    memory = holding;
    return this;
  }

  /** Reads from a whole file's bytes, and never from the store. */
  public PageReader over(byte[] contents) {
    fetched = whole(contents);
    return this;
  }

  private Fetched whole(byte[] contents) {
    int[] starts = new int[columns.length];
    Arrays.setAll(starts, i -> columns[i] < 0 ? -1 : start(columns[i], 0));
    return new Fetched(contents, starts, 0, index.pages());
  }

  int fetchedBytes() {
    return fetched == null ? 0 : fetched.bytes.length;
  }

  boolean isLarge(int page) {
    return decodedBytes(page, Need.ALL) > LARGE_PAGE_BYTES;
  }

  boolean isWorthPuttingOff(int page) {
    return decodedBytes(page, Need.ALL)
        > Math.min(PUT_OFF_PAGE_BYTES, PUT_OFF_ROW_BYTES * index.rowsIn(page));
  }

  /** About what a chunk of the whole page takes. */
  private long decodedBytes(int page, Need need) {
    long bytes = 0;
    int least = Long.BYTES * index.rowsIn(page);
    for (int i = 0; i < fields.length; i++) {
      if (columns[i] >= 0 && needs(need, i)) {
        bytes += Math.max(least, index.rawLengths()[index.slot(columns[i], page)]);
      }
    }
    return bytes;
  }

  /** The most that the stored bytes will take once this page has been loaded. */
  private long storedBytes(int page, Need need, int aheadTo) {
    long own = 0;
    long ahead = 0;
    for (int i = 0; i < columns.length; i++) {
      if (columns[i] >= 0 && needs(need, i)) {
        own += span(columns[i], page, page);
        ahead += span(columns[i], page, Math.max(page, aheadTo - 1));
      }
    }
    return Math.max(Math.max(own, fetchedBytes()), Math.min(ahead, MAX_FETCH_BYTES));
  }

  private void hold(long bytes) {
    if (memory == null) {
      memory = new Holding(new ScanHost());
    }
    memory.resize(bytes);
  }

  /**
   * The row with this key, which may be a delete. With {@code likely}, one request brings the key
   * and the rest.
   */
  @Nullable Chunk find(Object[] key, boolean likely) {
    int page = file.pageOf(key, order);
    if (isLarge(page)) {
      return findInLarge(key, page);
    }
    PackedPage known = cached(page);
    Need first = likely && !isComplete(known, Need.KEY) ? Need.ALL : Need.KEY;
    PackedPage keys = load(known, first, page, page + 1);
    int row = rowOf(keys, key);
    return row < 0 ? null : chunk(load(keys, Need.ALL, page, page + 1), Need.ALL, row, null, 1);
  }

  private @Nullable Chunk findInLarge(Object[] key, int page) {
    int row = rowOf(load(cached(page), Need.KEY, page, page + 1), key);
    if (row < 0) {
      return null;
    }
    // No page is in hand during the wait for memory, as the cache might let go of it.
    WorkMemory.expect(bytesToRead(page, row));
    return chunk(load(cached(page), Need.ALL, page, page + 1), Need.ALL, row, null, 1);
  }

  /** A small row costs little once its large page is in the cache. */
  private long bytesToRead(int page, int row) {
    PackedPage known = cached(page);
    return isComplete(known, Need.ALL)
        ? Arrays.stream(columns)
            .mapToLong(column -> column < 0 ? 0 : known.entryBytes(column, row))
            .sum()
        : COPIES_OF_A_PAGE * decodedBytes(page, Need.ALL);
  }

  /** The row with each of these keys, all of which would be in this page. */
  List<Optional<Chunk>> findAll(int page, List<Object[]> keys, int aheadTo) {
    PackedPage packed = load(cached(page), Need.KEY, page, aheadTo);
    List<Optional<Chunk>> rows = new ArrayList<>(keys.size());
    for (Object[] key : keys) {
      int row = rowOf(packed, key);
      packed = row < 0 ? packed : load(packed, Need.ALL, page, aheadTo);
      rows.add(row < 0 ? Optional.empty() : Optional.of(chunk(packed, Need.ALL, row, null, 1)));
    }
    return rows;
  }

  private int rowOf(PackedPage page, Object[] key) {
    int row = KeyOrder.countWhile(0, page.rows(), i -> compare(page, i, key) < 0);
    return row < page.rows() && compare(page, row, key) == 0 ? row : -1;
  }

  boolean hasDeletes() {
    return columns[fields.length] >= 0;
  }

  /**
   * A page's rows in some ranges, or all if they are null. A fetch may read ahead up to {@code
   * aheadTo}.
   */
  public @Nullable Chunk read(int page, @Nullable KeyRanges ranges, int aheadTo) {
    return read(page, Need.ALL, ranges, aheadTo);
  }

  @Nullable Chunk read(int page, Need need, @Nullable KeyRanges ranges, int aheadTo) {
    long bytes = decodedBytes(page, need);
    boolean large = bytes > LARGE_PAGE_BYTES;
    if (large) {
      hold(fetchedBytes());
    }
    PackedPage known = large ? null : cached(page);
    if (known == null || !isComplete(known, need)) {
      hold(storedBytes(page, need, aheadTo) + COPIES_OF_A_PAGE * bytes);
    }
    PackedPage packed = load(known == null ? cached(page) : known, need, page, aheadTo);
    Picked rows = pick(packed, ranges);
    hold(fetchedBytes() + (large ? COPIES_OF_A_PAGE * bytes : bytes * rows.count / packed.rows()));
    Chunk chunk = rows.count == 0 ? null : chunk(packed, need, rows.first, rows.picks, rows.count);
    if (large) {
      hold(fetchedBytes() + bytes);
    }
    return chunk;
  }

  private Picked pick(PackedPage packed, @Nullable KeyRanges ranges) {
    if (ranges == null) {
      return new Picked(0, null, packed.rows());
    }
    IntArrayList picks = new IntArrayList();
    int end = 0;
    for (KeyRanges left = ranges; left != null && end < packed.rows(); left = left.afterFirst()) {
      KeyRange range = left.first();
      int start =
          KeyOrder.countWhileNear(
              end, packed.rows(), row -> range.isBelow(compare(packed, row, range.low())));
      end =
          KeyOrder.countWhileNear(
              start, packed.rows(), row -> !range.isAbove(compare(packed, row, range.high())));
      if (picks.isEmpty() && end > start && (left.isOneRange() || end == packed.rows())) {
        return new Picked(start, null, end - start);
      }
      for (int row = start; row < end; row++) {
        picks.add(row);
      }
    }
    return new Picked(0, picks.elements(), picks.size());
  }

  /** Brings a page into the cache, and returns its size there. */
  public int preload(int page, int aheadTo) {
    return preload(page, Need.ALL, aheadTo);
  }

  int preload(int page, Need need, int aheadTo) {
    return load(PackedPage.of(index, page, file.page(page).glance()), need, page, aheadTo)
        .bytes()
        .length;
  }

  private int compare(PackedPage page, int row, Object[] key) {
    int side = 0;
    for (int i = 0; side == 0 && i < key.length; i++) {
      side =
          key[i] instanceof Long number
              ? Long.compare(page.number(columns[i], row), number)
              : order.compare(i, requireNonNull(page.slice(columns[i], row, 1).get(0)), key[i]);
    }
    return side;
  }

  /** The listed rows, or without a list those from {@code first} on. */
  private Chunk chunk(PackedPage page, Need need, int first, int @Nullable [] picks, int count) {
    scratch.reuse();
    Vector[] vectors = new Vector[fields.length];
    for (int i = 0; i < vectors.length; i++) {
      if (needs(need, i)) {
        vectors[i] =
            columns[i] < 0
                ? Vectors.constant(fields[i].type(), fields[i].missingValue(), count)
                : vector(page, columns[i], first, picks, count);
      } else {
        vectors[i] = need == Need.KEY ? Vectors.constant(fields[i].type(), null, count) : UNREAD;
      }
    }
    if (need == Need.KEY) {
      boolean[] all = new boolean[count];
      Arrays.fill(all, true);
      return new Chunk(new Batch(vectors, count), all);
    }
    int deleted = columns[fields.length];
    return new Chunk(
        new Batch(vectors, count),
        deleted < 0
            ? null
            : ((Vector.Booleans) vector(page, deleted, first, picks, count)).values());
  }

  private Vector vector(PackedPage page, int column, int first, int @Nullable [] picks, int count) {
    return picks == null
        ? page.slice(column, first, count, scratch)
        : page.gather(column, picks, count);
  }

  private PackedPage cached(int page) {
    Handle<byte[]> place = file.page(page);
    return PackedPage.of(index, page, keep ? place.use() : place.glance());
  }

  private boolean needs(Need need, int i) {
    return switch (need) {
      case ALL -> true;
      case KEY -> i < order.width();
      case OUTPUT -> i >= order.width() || projection.isOutput(i);
    };
  }

  private boolean lacks(PackedPage packed, Need need, int i) {
    return columns[i] >= 0 && !packed.has(columns[i]) && needs(need, i);
  }

  private boolean isComplete(PackedPage packed, Need need) {
    for (int i = 0; i < columns.length; i++) {
      if (lacks(packed, need, i)) {
        return false;
      }
    }
    return true;
  }

  private PackedPage load(PackedPage known, Need need, int page, int aheadTo) {
    if (isComplete(known, need)) {
      return known;
    }
    Handle<byte[]> place = file.page(page);
    SharedCache cache = file.store().cache();
    Supplier<PackedPage> latest = () -> PackedPage.of(index, page, place.glance());
    return cache.inTurn(
        place,
        () -> Optional.of(latest.get()).filter(packed -> isComplete(packed, need)),
        () -> {
          PackedPage grown =
              file.store()
                  .coding()
                  .during(
                      storedBytes(page, need, aheadTo)
                          + COPIES_OF_A_PAGE * decodedBytes(page, need),
                      () -> decode(keep ? latest.get() : known, need, page, aheadTo));
          if (keep) {
            cache.fill(place, grown.bytes(), grown.bytes().length);
          }
          return grown;
        });
  }

  private PackedPage decode(PackedPage packed, Need need, int page, int aheadTo) {
    int[] missing =
        IntStream.range(0, columns.length).filter(i -> lacks(packed, need, i)).toArray();
    Fetched source = source(missing, page, aheadTo);
    @Nullable PackedColumn[] added = new PackedColumn[index.columnIds().length];
    for (int i : missing) {
      int at = source.starts[i] + start(columns[i], page) - start(columns[i], source.first);
      added[columns[i]] =
          PageDecoder.decode(
              index, columns[i], page, source.bytes, at, file.store().decompressors());
    }
    return packed.with(added);
  }

  private Fetched source(int[] missing, int page, int aheadTo) {
    Fetched held = fetched;
    if (held == null
        || page < held.first
        || page >= held.end
        || Arrays.stream(missing).anyMatch(i -> held.starts[i] < 0)) {
      byte[] whole = file.contents();
      if (whole != null) {
        // It is the cache's, and must be free to go.
        return whole(whole);
      }
      Fetched fresh = fetch(withHeld(missing, page), page, aheadTo);
      // A page this large is never fetched with another.
      fetched = fresh.bytes.length > MAX_FETCH_BYTES ? null : fresh;
      return fresh;
    }
    return held;
  }

  /** Pages that need different columns would otherwise fetch what lies ahead again and again. */
  private int[] withHeld(int[] missing, int page) {
    Fetched held = fetched;
    return held == null || page >= held.end - 1
        ? missing
        : IntStream.range(0, columns.length)
            .filter(i -> held.starts[i] >= 0 || Arrays.binarySearch(missing, i) >= 0)
            .toArray();
  }

  private Fetched fetch(int[] missing, int page, int aheadTo) {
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
    return new Fetched(file.store().get(file.name(), offsets, lengths), starts, page, end);
  }

  private int start(int column, int page) {
    return index.starts()[index.slot(column, page)];
  }

  private int span(int column, int first, int last) {
    return start(column, last) + index.lengths()[index.slot(column, last)] - start(column, first);
  }
}
