package turntable.table.cache;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.table.cache.SharedCache.Handle;
import turntable.table.format.FileIndex;
import turntable.table.format.FileName;
import turntable.table.format.KeyOrder;
import turntable.table.read.KeyRange;

/** A data file whose index has been read, with places for its pages in the cache. */
public final class DataFile implements Weighed {
  private static final int PLACE_BYTES = 56;

  private final FileStore store;
  private final FileName name;
  private final FileIndex index;
  private final List<Handle<byte[]>> pages;
  private final Handle<byte[]> contents = new Handle<>();

  public DataFile(FileStore store, FileName name, FileIndex index) {
    this.store = store;
    this.name = name;
    this.index = index;
    pages = Stream.generate(Handle<byte[]>::new).limit(index.pages()).toList();
  }

  /** Keeps the stored bytes at hand while there is room, so that pages need no request. */
  DataFile holding(byte[] stored) {
    store.cache().fill(contents, stored, stored.length);
    return this;
  }

  void dropContents() {
    store.cache().empty(contents);
  }

  public FileStore store() {
    return store;
  }

  public FileName name() {
    return name;
  }

  public FileIndex index() {
    return index;
  }

  public byte @Nullable [] contents() {
    return contents.use();
  }

  /** Where the bytes of a {@link PackedPage} are kept. */
  public Handle<byte[]> page(int page) {
    return pages.get(page);
  }

  @Override
  public long weight() {
    return index.weight() + (long) PLACE_BYTES * pages.size();
  }

  /** The page that would hold a key. */
  public int pageOf(Object[] key, KeyOrder order) {
    return KeyOrder.countWhile(
            1, pages.size(), page -> index.compareFirstKey(page, key, order) <= 0)
        - 1;
  }

  /** The first page from {@code start} that may hold keys of a range. */
  public int firstPage(KeyRange range, int start) {
    return KeyOrder.countWhileNear(
            start + 1,
            pages.size(),
            page -> range.isBelow(index.compareFirstKey(page, range.low(), range.order())))
        - 1;
  }

  /** The first page past a range. */
  public int endPage(KeyRange range) {
    return KeyOrder.countWhile(
        0,
        pages.size(),
        page -> !range.isAbove(index.compareFirstKey(page, range.high(), range.order())));
  }
}
