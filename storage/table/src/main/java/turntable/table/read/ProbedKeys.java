package turntable.table.read;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import turntable.kernel.vector.Batches;
import turntable.sql.memory.Effort;
import turntable.table.cache.DataFile;
import turntable.table.cache.FileStore;
import turntable.table.format.FileName;
import turntable.table.format.KeyOrder;
import turntable.table.format.Segment;
import turntable.table.layer.Chunk;
import turntable.table.layer.Run;

/**
 * What some runs have at many keys, found in key order: neighbouring pages share a request, several
 * requests are under way at once, and a page that lacks its keys gives up no other column. Runs
 * never change, so the answers hold for any snapshot that has them.
 */
final class ProbedKeys {
  private static final ScopedValue<ProbedKeys> AT_HAND = ScopedValue.newInstance();

  private static final int REQUESTS_AT_ONCE = 16;

  /** Near a store, decoding is most of the work, and other statements need processors too. */
  private static final int DECODERS = Runtime.getRuntime().availableProcessors() / 2 + 1;

  /** A request reads through so many unwanted pages, from a near and from a slow store. */
  private static final int MAX_GAP = 3;

  private static final int MAX_SLOW_GAP = 16;

  /** A guess at a decoded page. */
  private static final long PAGE_BYTES = 64 << 10;

  /** Once the rows that were found are this large, the other keys are looked up singly. */
  private static final long MAX_BYTES = 32 << 20;

  /** Keys in one file, and the page of each. */
  private record Stretch(DataFile file, List<Object[]> keys, int[] pages) {}

  private record Answer(Object[] key, Optional<Chunk> row) {}

  private final FileStore store;
  private final Projection projection;
  private final long tableId;
  private final NavigableSet<Object[]> keys;
  private final Map<FileName, Map<Object[], Optional<Chunk>>> byRun = new HashMap<>();
  private final AtomicLong bytes = new AtomicLong();

  ProbedKeys(FileStore store, Projection projection, long tableId, List<Object[]> keys) {
    this.store = store;
    this.projection = projection;
    this.tableId = tableId;
    this.keys = new TreeSet<>(projection.order()::compare);
    this.keys.addAll(keys);
  }

  /** While the work runs, this thread's first look-up of a key in a run finds them all there. */
  <T extends @Nullable Object> T during(Supplier<T> work) {
    return ScopedValue.where(AT_HAND, this).call(work::get);
  }

  static boolean areAtHand() {
    return AT_HAND.isBound();
  }

  /** What a run has at a key, or null if the key must be looked up singly. */
  @SuppressWarnings("NullableOptional") // Empty says that the run has nothing there.
  static @Nullable Optional<Chunk> find(Run run, Projection wanted, Object[] key) {
    return AT_HAND.isBound() ? AT_HAND.get().answer(run, wanted, key) : null;
  }

  @SuppressWarnings("NullableOptional")
  private @Nullable Optional<Chunk> answer(Run run, Projection wanted, Object[] key) {
    FileName root = run.root().file();
    if (root.tableId() != tableId || !Arrays.equals(projection.columns(), wanted.columns())) {
      return null;
    }
    if (!byRun.containsKey(root) && keys.contains(key)) {
      byRun.put(root, probe(run, List.copyOf(keys)));
    }
    return byRun.getOrDefault(root, Map.of()).get(key);
  }

  private Map<Object[], Optional<Chunk>> probe(Run run, List<Object[]> keys) {
    // Pages that would push everything else out of the cache stay out of it.
    boolean keep =
        Math.min(keys.size(), run.rows() / Batches.ROWS) * PAGE_BYTES < store.cache().budget() / 2;
    int atOnce = store.isSlow() ? REQUESTS_AT_ONCE : DECODERS;
    Map<Object[], Optional<Chunk>> found = new TreeMap<>(projection.order()::compare);
    List<Stretch> stretches = new ArrayList<>();
    sideBySide(byFile(run, keys), atOnce, this::stretches, stretches::addAll);
    sideBySide(
        stretches,
        atOnce,
        stretch -> read(stretch, keep),
        answers -> answers.forEach(answer -> found.put(answer.key(), answer.row())));
    return found;
  }

  /** Tasks go to other threads only once one has had to ask the store. */
  private <T, R> void sideBySide(
      List<T> tasks, int atOnce, Function<T, R> work, Consumer<R> taker) {
    int done = 0;
    while (done < tasks.size() && (done == tasks.size() - 1 || !store.isMissing())) {
      taker.accept(work.apply(tasks.get(done++)));
      Effort.pause();
    }
    AtomicLong since = new AtomicLong(System.nanoTime());
    tasks.stream()
        .skip(done)
        .gather(Gatherers.mapConcurrent(atOnce, work))
        .forEach(result -> {
          FileStore.countAsWork(since.get());
          taker.accept(result);
          Effort.pause();
          since.set(System.nanoTime());
        });
  }

  private List<Map.Entry<Segment, List<Object[]>>> byFile(Run run, List<Object[]> keys) {
    List<Map.Entry<Segment, List<Object[]>>> files = new ArrayList<>();
    KeyOrder order = projection.order();
    for (int next = 0; next < keys.size(); ) {
      KeyRange rest = new KeyRange(order, keys.get(next), true, keys.getLast(), true);
      Segment file = store.dataFiles(run.root(), rest, Pruner.none(projection.schema())).get();
      if (file == null) {
        break;
      }
      KeyRange covered = KeyRange.of(order, file);
      int first = KeyOrder.countWhileNear(next, keys.size(), i -> covered.isBelow(keys.get(i)));
      next = KeyOrder.countWhileNear(first, keys.size(), i -> !covered.isAbove(keys.get(i)));
      if (next > first) {
        files.add(Map.entry(file, keys.subList(first, next)));
      }
    }
    return files;
  }

  private List<Stretch> stretches(Map.Entry<Segment, List<Object[]>> inFile) {
    DataFile file = store.openForColumns(inFile.getKey());
    List<Object[]> keys = inFile.getValue();
    int[] pages = keys.stream().mapToInt(key -> file.pageOf(key, projection.order())).toArray();
    int gap = store.isSlow() ? MAX_SLOW_GAP : MAX_GAP;
    List<Stretch> stretches = new ArrayList<>();
    for (int start = 0, end = 1; start < pages.length; end++) {
      if (end == pages.length || pages[end] - pages[end - 1] > gap + 1) {
        stretches.add(
            new Stretch(file, keys.subList(start, end), Arrays.copyOfRange(pages, start, end)));
        start = end;
      }
    }
    return stretches;
  }

  private List<Answer> read(Stretch stretch, boolean keep) {
    PageReader reader = new PageReader(stretch.file(), projection, keep);
    int[] pages = stretch.pages();
    List<Answer> answers = new ArrayList<>();
    for (int start = 0, end; start < pages.length && bytes.get() < MAX_BYTES; start = end) {
      int page = pages[start];
      end = KeyOrder.countWhileNear(start, pages.length, i -> pages[i] == page);
      if (reader.isLarge(page)) {
        // Its rows are looked up singly, by a thread that charges them to its statement.
        continue;
      }
      List<Object[]> keys = stretch.keys().subList(start, end);
      List<Optional<Chunk>> rows = reader.findAll(page, keys, pages[pages.length - 1] + 1);
      for (int i = 0; i < keys.size(); i++) {
        answers.add(new Answer(keys.get(i), rows.get(i)));
        rows.get(i).ifPresent(row -> bytes.addAndGet(Batches.bytes(row.rows())));
      }
    }
    return answers;
  }
}
