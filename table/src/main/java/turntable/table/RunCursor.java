package turntable.table;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads a range of one run, a page at a time. */
final class RunCursor implements Cursor {
  /** Reading ahead starts this short, because a LIMIT may end the scan, and then grows. */
  private static final int FIRST_READ_AHEAD_PAGES = 2;

  private final FileStore store;
  private final Supplier<@Nullable Segment> files;
  private final Projection projection;
  private final KeyRange range;
  private final Pruner pruner;
  private final boolean keep;

  private Cursor current = Cursor.EMPTY;
  private int pagesRead;

  RunCursor(
      FileStore store,
      Run run,
      Projection projection,
      KeyRange range,
      Pruner pruner,
      boolean keep) {
    this.store = store;
    this.projection = projection;
    this.range = range;
    this.pruner = pruner;
    this.keep = keep;
    files = store.dataFiles(run.root(), range, pruner);
  }

  @Override
  public @Nullable Chunk next() {
    Chunk chunk = current.next();
    while (chunk == null) {
      Segment segment = files.get();
      if (segment == null) {
        return null;
      }
      current = pagesOf(store.open(segment));
      chunk = current.next();
    }
    return chunk;
  }

  private Cursor pagesOf(DataFile file) {
    PageReader reader = new PageReader(file, projection, keep);
    int first = file.firstPage(range);
    int end = file.endPage(range);
    return new Cursor() {
      private int nextPage = first;

      @Override
      public @Nullable Chunk next() {
        while (nextPage < end) {
          int page = nextPage++;
          if (pruner.mayMatch(file.index(), page)) {
            int aheadTo = (int) Math.min(end, page + FIRST_READ_AHEAD_PAGES + 16L * pagesRead++);
            Chunk chunk =
                reader.read(page, page == first || page == end - 1 ? range : null, aheadTo);
            if (chunk != null) {
              return chunk;
            }
          }
        }
        return null;
      }
    };
  }
}
