package turntable.table.read;

import org.jspecify.annotations.Nullable;
import turntable.table.cache.DataFile;
import turntable.table.cache.FileStore;
import turntable.table.format.FileIndex;
import turntable.table.format.Segment;
import turntable.table.layer.Chunk;
import turntable.table.layer.Cursor;
import turntable.table.layer.Run;

/**
 * Reads some ranges of one run, a page at a time, and jumps over the files and pages between them.
 */
final class RunCursor implements Cursor {
  /**
   * Reading ahead starts this short, because a LIMIT may end the scan, and grows while no page is
   * jumped.
   */
  private static final int FIRST_READ_AHEAD_PAGES = 2;

  private static final long READ_AHEAD_GROWTH = 16;
  private static final int PAGES_OF_LONG_SCAN = 16;

  private final FileStore store;
  private final Run run;
  private final Projection projection;
  private final Pruner pruner;
  private final boolean keep;

  /** What is still to be read; null at the end. */
  private @Nullable KeyRanges ranges;

  private @Nullable OpenFile file;
  private @Nullable ReadAhead ahead;
  private int pagesInARow;

  RunCursor(
      FileStore store,
      Run run,
      Projection projection,
      KeyRanges ranges,
      Pruner pruner,
      boolean keep) {
    this.store = store;
    this.run = run;
    this.projection = projection;
    this.ranges = ranges;
    this.pruner = pruner;
    this.keep = keep;
  }

  @Override
  public @Nullable Chunk next() {
    while (ranges != null) {
      if (file == null) {
        Segment segment = store.dataFiles(run.root(), ranges.hull(), pruner).get();
        ranges =
            segment == null ? null : ranges.from(projection.order().key(segment.firstKey()), true);
        if (segment != null && ranges != null && ranges.first().overlaps(segment)) {
          readAhead(segment, ranges);
          file = new OpenFile(segment, ranges);
        }
      } else {
        Chunk chunk = file.readPage(ranges);
        if (chunk != null) {
          return chunk;
        }
      }
    }
    return null;
  }

  private void readAhead(Segment next, KeyRanges left) {
    if (ahead == null
        && pagesInARow >= PAGES_OF_LONG_SCAN
        && keep
        && left.isOneRange()
        && store.isSlow()
        && store.isMissing()) {
      ahead = new ReadAhead(store, run, projection, left.hull(), pruner);
    }
    if (ahead != null) {
      ahead.reach(next);
    }
  }

  private final class OpenFile {
    private final DataFile data;
    private final PageReader reader;
    private final Object[] lastKey;
    private final int endPage;
    private int page;

    OpenFile(Segment segment, KeyRanges wanted) {
      data = store.open(segment);
      reader = new PageReader(data, projection, keep);
      lastKey = projection.order().key(segment.lastKey());
      endPage = data.endPage(wanted.hull());
      page = data.firstPage(wanted.first(), 0);
    }

    /** Reads the current page, and moves on to the next that is wanted. */
    @Nullable Chunk readPage(KeyRanges wanted) {
      FileIndex index = data.index();
      boolean last = page == index.pages() - 1;
      Object[] limit = last ? lastKey : index.firstKey(page + 1, projection.order());
      Chunk chunk = null;
      if (pruner.mayMatch(index, page)) {
        boolean whole =
            !wanted.first().isAbove(limit)
                && !wanted.first().isBelow(index.firstKey(page, projection.order()));
        chunk =
            reader.read(
                page,
                whole ? null : wanted,
                (int)
                    Math.min(
                        endPage, page + FIRST_READ_AHEAD_PAGES + READ_AHEAD_GROWTH * pagesInARow));
      }
      ranges = wanted.from(limit, !last);
      int following = last || ranges == null ? page + 1 : data.firstPage(ranges.first(), page + 1);
      pagesInARow = chunk != null && following == page + 1 ? pagesInARow + 1 : 0;
      page = following;
      if (last || (ranges != null && ranges.first().isBelow(lastKey))) {
        file = null;
      }
      return chunk;
    }
  }
}
