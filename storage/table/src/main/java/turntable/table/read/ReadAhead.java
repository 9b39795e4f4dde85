package turntable.table.read;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.table.cache.DataFile;
import turntable.table.cache.FileStore;
import turntable.table.format.Segment;
import turntable.table.layer.Run;

/**
 * Brings the next files of a long scan into the cache while the scan reads this one. It fetches
 * only the scan's columns. That takes two requests for each file, which nobody waits for.
 */
final class ReadAhead {
  private static final int MAX_FILES = 8;

  /** One scan's files ahead, by their stored size, fill at most this part of the cache. */
  private static final int CACHE_PARTS = 8;

  private record Started(Segment file, CompletableFuture<?> done) {}

  private final FileStore store;
  private final Projection projection;
  private final Pruner pruner;
  private final KeyRange range;
  private final PageReader.Need need;
  private final Supplier<@Nullable Segment> files;
  private final Deque<Started> started = new ArrayDeque<>();

  ReadAhead(
      FileStore store,
      Run run,
      Projection projection,
      KeyRange range,
      Pruner pruner,
      PageReader.Need need) {
    this.need = need;
    this.store = store;
    this.projection = projection;
    this.pruner = pruner;
    this.range = range;
    files = store.dataFiles(run.root(), range, pruner);
  }

  /** Waits for the file that the scan has reached, and starts on later ones. */
  void reach(Segment file) {
    Object[] key = projection.order().key(file.firstKey());
    Predicate<Segment> reached =
        other -> projection.order().compare(projection.order().key(other.firstKey()), key) <= 0;
    long wanted = Math.min(MAX_FILES, store.cache().budget() / CACHE_PARTS / file.bytes());
    for (Segment next; started.size() <= wanted && (next = files.get()) != null; ) {
      if (!reached.test(next)) {
        Segment later = next;
        started.add(new Started(later, store.inBackground(() -> load(later))));
      }
    }
    while (!started.isEmpty() && reached.test(started.getFirst().file())) {
      store.await(started.removeFirst().done());
    }
  }

  private void load(Segment segment) {
    DataFile file = store.openForColumns(segment);
    PageReader reader = new PageReader(file, projection, true);
    for (int page = 0, end = file.endPage(range); page < end; page++) {
      if (pruner.mayMatch(file.index(), page)) {
        reader.preload(page, need, end);
      }
    }
  }
}
