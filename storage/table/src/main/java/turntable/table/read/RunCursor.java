package turntable.table.read;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import turntable.kernel.vector.Scratch;
import turntable.parquet.Holding;
import turntable.parquet.Host;
import turntable.table.cache.DataFile;
import turntable.table.cache.FileStore;
import turntable.table.format.FileIndex;
import turntable.table.format.Segment;
import turntable.table.layer.Chunk;
import turntable.table.layer.Cursor;
import turntable.table.layer.Layer;
import turntable.table.layer.Run;
import turntable.table.read.PageReader.Need;

/**
 * Reads some ranges of one run, a page at a time, and jumps over the files and pages between them.
 * One that the pruner rules out is jumped over too, unless it may hide a wanted row of an older
 * layer. Its rows then come as deletes.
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
  private final Holding memory;

  /** Of the older layers, and of those with this run. Null if this run may be pruned freely. */
  private final @Nullable WantedKeys below;

  private final @Nullable WantedKeys hereOrBelow;

  /** Whether the reader can do without the keys of the rows up to this key. */
  private Predicate<Object[]> needsNoKeys = _ -> false;

  private Need lastNeed = Need.ALL;

  /** What is still to be read; null at the end. */
  private @Nullable KeyRanges ranges;

  private @Nullable OpenFile file;
  private @Nullable ReadAhead ahead;
  private int pagesInARow;
  private Scratch scratch = Scratch.NONE;

  /** {@code layers} has the run, and then those that are older. */
  RunCursor(
      FileStore store,
      List<? extends Layer> layers,
      Projection projection,
      KeyRanges ranges,
      Pruner pruner,
      boolean keep,
      Host host) {
    memory = new Holding(host);
    this.store = store;
    this.run = (Run) layers.getFirst();
    boolean hides = layers.size() > 1 && !pruner.restrictions().isEmpty();
    below = hides ? new WantedKeys(store, layers.subList(1, layers.size()), pruner) : null;
    hereOrBelow = hides ? new WantedKeys(store, layers, pruner) : null;
    this.projection = projection;
    this.ranges = ranges;
    this.pruner = pruner;
    this.keep = keep;
  }

  /** See {@link Chunk#keysAfter}. */
  void leaveOutKeysWhere(Predicate<Object[]> needsNoKeys) {
    this.needsNoKeys = needsNoKeys;
  }

  @Override
  public void lend(Scratch arrays) {
    scratch = arrays;
  }

  @Override
  public @Nullable Chunk next() {
    for (OpenFile open; (open = reachPage()) != null; ) {
      Chunk chunk = open.readPage(requireNonNull(ranges));
      if (chunk != null) {
        return chunk;
      }
    }
    memory.resize(0);
    return null;
  }

  @Override
  public Object @Nullable [] floor() {
    OpenFile open = reachPage();
    memory.resize(open == null ? 0 : open.reader.fetchedBytes());
    return open != null && open.reader.isWorthPuttingOff(open.page)
        ? open.data.index().firstKey(open.page, projection.order())
        : null;
  }

  @Override
  public boolean drop(Object[] key) {
    return requireNonNull(file).drop(requireNonNull(ranges), key);
  }

  /** The file with the next page to read, or null at the end. */
  private @Nullable OpenFile reachPage() {
    while (ranges != null && file == null) {
      Segment segment = nextFile(ranges.hull());
      ranges =
          segment == null ? null : ranges.from(projection.order().key(segment.firstKey()), true);
      if (segment != null && ranges != null && ranges.first().overlaps(segment)) {
        open(segment, ranges);
      }
    }
    if (ranges == null) {
      file = null;
    }
    return file;
  }

  private @Nullable Segment nextFile(KeyRange rest) {
    if (hereOrBelow == null) {
      return store.dataFiles(run.root(), rest, pruner).get();
    }
    Object[] start = hereOrBelow.firstIn(rest);
    if (start == null || rest.isAbove(start)) {
      return null;
    }
    KeyRange left = rest.isBelow(start) ? rest : rest.from(start, true);
    return store.dataFiles(run.root(), left, Pruner.none(projection.schema())).get();
  }

  private void open(Segment segment, KeyRanges left) {
    Object[] lastKey = projection.order().key(segment.lastKey());
    boolean mayMatch = below == null || pruner.mayMatch(segment);
    if (mayMatch || mayHide(left, lastKey)) {
      readAhead(segment, left);
      file = new OpenFile(segment, lastKey, mayMatch, left);
    } else {
      ranges = left.from(lastKey, false);
    }
  }

  private boolean mayHide(KeyRanges left, Object[] upTo) {
    return below != null && below.anyUpTo(left.hull(), upTo);
  }

  private void readAhead(Segment next, KeyRanges left) {
    if (ahead == null
        && pagesInARow >= PAGES_OF_LONG_SCAN
        && keep
        && left.isOneRange()
        && store.isSlow()
        && store.isMissing()) {
      ahead = new ReadAhead(store, run, projection, left.hull(), pruner, lastNeed);
    }
    if (ahead != null) {
      ahead.reach(next);
    }
  }

  private final class OpenFile {
    private final DataFile data;
    private final PageReader reader;
    private final Object[] lastKey;
    private final boolean mayMatch;
    private final int endPage;
    private int page;

    OpenFile(Segment segment, Object[] lastKey, boolean mayMatch, KeyRanges wanted) {
      this.lastKey = lastKey;
      this.mayMatch = mayMatch;
      data = store.open(segment);
      reader = new PageReader(data, projection, keep).into(scratch).chargedTo(memory);
      endPage = data.endPage(wanted.hull());
      page = data.firstPage(wanted.first(), 0);
    }

    /** Reads the current page, and moves on to the next that is wanted. */
    @Nullable Chunk readPage(KeyRanges wanted) {
      FileIndex index = data.index();
      boolean last = page == index.pages() - 1;
      Object[] limit = last ? lastKey : index.firstKey(page + 1, projection.order());
      Chunk chunk = null;
      boolean matches = mayMatch && pruner.mayMatch(index, page);
      if (matches || mayHide(wanted, limit)) {
        boolean whole =
            !wanted.first().isAbove(limit)
                && !wanted.first().isBelow(index.firstKey(page, projection.order()));
        boolean keyless = matches && whole && !reader.hasDeletes() && needsNoKeys.test(limit);
        lastNeed = keyless ? Need.OUTPUT : Need.ALL;
        long aheadTo = page + FIRST_READ_AHEAD_PAGES + READ_AHEAD_GROWTH * pagesInARow;
        chunk =
            reader.read(
                page,
                matches ? lastNeed : Need.KEY,
                whole ? null : wanted,
                (int) Math.min(endPage, aheadTo));
        if (keyless) {
          chunk = new Chunk(requireNonNull(chunk).rows(), null, wanted.first().from(limit, !last));
        }
      }
      moveOn(wanted.from(limit, !last), chunk != null);
      return chunk;
    }

    /** Passes over the current page if it has only the row with this key. */
    boolean drop(KeyRanges wanted, Object[] key) {
      boolean alone = data.index().rowsIn(page) == 1;
      if (alone) {
        moveOn(wanted.from(key, false), false);
      }
      return alone;
    }

    private void moveOn(@Nullable KeyRanges rest, boolean wasRead) {
      boolean last = page == data.index().pages() - 1;
      ranges = rest;
      int following = last || ranges == null ? page + 1 : data.firstPage(ranges.first(), page + 1);
      pagesInARow = wasRead && following == page + 1 ? pagesInARow + 1 : 0;
      page = following;
      if (last || (ranges != null && ranges.first().isBelow(lastKey))) {
        file = null;
      }
    }
  }
}
