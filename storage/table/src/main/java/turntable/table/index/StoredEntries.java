package turntable.table.index;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.table.cache.FileStore;
import turntable.table.cache.IndexFile;
import turntable.table.format.KeyOrder;
import turntable.table.format.Segment;

/**
 * The entries of a run in index files, under manifests as its rows are.
 *
 * @param root null if there are none
 * @param keep false for a reader that goes through all of them once, past the cache
 */
record StoredEntries(FileStore store, @Nullable Segment root, boolean keep) implements Entries {
  /** A cursor asks for one page at first, and for more as it goes on. */
  static final int MAX_PAGES_AT_ONCE = 32;

  @Override
  public EntryCursor read(EntryRange range, boolean backward) {
    return new Reader(range, backward);
  }

  @Override
  public long count(EntryRange range) {
    return rank(range.high()) - rank(range.low());
  }

  private long rank(byte[] key) {
    long before = 0;
    Segment segment = root;
    while (segment != null && !segment.isData()) {
      List<Segment> entries = store.entries(segment);
      int child = firstReaching(entries, key);
      for (int i = 0; i < child; i++) {
        before += entries.get(i).rows();
      }
      segment = child < entries.size() ? entries.get(child) : null;
    }
    if (segment == null) {
      return before;
    }
    IndexFile file = IndexFile.open(store, segment);
    int page = file.directory().pageOf(key);
    byte[] cached = file.cached(page);
    return before
        + file.directory().before()[page]
        + new EntryPage(cached != null ? cached : file.load(page, page + 1, keep).getFirst())
            .rank(key);
  }

  private static int firstReaching(List<Segment> entries, byte[] key) {
    return KeyOrder.countWhile(
        0, entries.size(), i -> Arrays.compareUnsigned(entries.get(i).lastKey(), key) < 0);
  }

  /** The first file, in the direction of reading, that may have entries of a range. */
  private @Nullable Segment firstFile(EntryRange range, boolean backward) {
    Segment segment = root;
    while (segment != null && !segment.isData()) {
      List<Segment> entries = store.entries(segment);
      int start = firstReaching(entries, range.low());
      int end =
          KeyOrder.countWhileNear(
              start,
              entries.size(),
              i -> Arrays.compareUnsigned(entries.get(i).firstKey(), range.high()) < 0);
      segment = start == end ? null : entries.get(backward ? end - 1 : start);
    }
    return segment;
  }

  private final class Reader implements EntryCursor {
    private final boolean backward;
    private final int step;

    /** What is left once the open file is done; null if nothing is. */
    private @Nullable EntryRange rest;

    private EntryRange range;
    private @Nullable IndexFile file;
    private int nextPage;
    private int lastPage;
    private int pagesRead;
    private final Deque<byte[]> fetched = new ArrayDeque<>(1);
    private @Nullable EntryPage page;
    private int at;
    private int left;

    Reader(EntryRange range, boolean backward) {
      this.range = range;
      this.backward = backward;
      rest = range;
      step = backward ? -1 : 1;
    }

    @Override
    public byte @Nullable [] next() {
      while (left == 0) {
        if (file != null) {
          openPage(file);
        } else if (rest != null) {
          openFile(rest);
        } else {
          return null;
        }
      }
      left--;
      at += step;
      return requireNonNull(page).entry(at - step);
    }

    @SuppressWarnings("ReferenceEquality") // The root has no keys, and no neighbours.
    private void openFile(EntryRange wanted) {
      Segment segment = firstFile(wanted, backward);
      rest =
          segment == null || segment == root
              ? null
              : wanted.after(backward ? segment.firstKey() : segment.lastKey(), backward);
      rest = rest == null || rest.isEmpty() ? null : rest;
      IndexFile opened = segment == null ? null : IndexFile.open(store, segment);
      if (opened != null
          && (!wanted.oneKey() || KeyFilter.mayHold(opened.directory().filter(), wanted.low()))) {
        file = opened;
        range = wanted;
        nextPage = opened.directory().pageOf(backward ? wanted.high() : wanted.low());
        lastPage = opened.directory().pageOf(backward ? wanted.low() : wanted.high());
      }
    }

    private void openPage(IndexFile from) {
      byte[] bytes = fetched.isEmpty() ? from.cached(nextPage) : fetched.remove();
      if (bytes == null) {
        int count =
            Math.min(
                Math.abs(lastPage - nextPage) + 1,
                keep ? Math.clamp(pagesRead, 1, MAX_PAGES_AT_ONCE) : MAX_PAGES_AT_ONCE);
        fetched.addAll(
            backward
                ? from.load(nextPage - count + 1, nextPage + 1, keep).reversed()
                : from.load(nextPage, nextPage + count, keep));
        bytes = fetched.remove();
      }
      page = new EntryPage(bytes);
      int start = page.rank(range.low());
      int end = page.rank(range.high());
      at = backward ? end - 1 : start;
      left = end - start;
      pagesRead++;
      file = nextPage == lastPage ? null : from;
      nextPage += step;
    }
  }
}
