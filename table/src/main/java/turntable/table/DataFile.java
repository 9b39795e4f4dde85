package turntable.table;

import org.jspecify.annotations.Nullable;

/** A data file whose index has been read. {@code contents} holds the pages of a small one. */
record DataFile(FileStore store, FileName name, FileIndex index, byte @Nullable [] contents)
    implements Weighed {
  @Override
  public long weight() {
    return index.weight() + (contents == null ? 0 : contents.length);
  }

  /** The page that would hold a key. */
  int pageOf(Object[] key, KeyOrder order) {
    return KeyOrder.countWhile(
            1, index.pages(), page -> order.compare(index.firstKey(page, order), key) <= 0)
        - 1;
  }

  /** The first page from {@code start} that may hold keys of a range. */
  int firstPage(KeyRange range, int start) {
    return KeyOrder.countWhileNear(
            start + 1, index.pages(), page -> range.isBelow(index.firstKey(page, range.order())))
        - 1;
  }

  /** The first page past a range. */
  int endPage(KeyRange range) {
    return KeyOrder.countWhile(
        0, index.pages(), page -> !range.isAbove(index.firstKey(page, range.order())));
  }
}
