package turntable.table.index;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import turntable.blob.MemoryStore;
import turntable.kernel.vector.Batches;
import turntable.sql.schema.Definition;
import turntable.sql.type.SqlType;
import turntable.table.cache.FileStore;
import turntable.table.cache.SharedCache;
import turntable.table.format.Schema;
import turntable.table.format.Segment;
import turntable.table.layer.Chunk;
import turntable.table.layer.Run;
import turntable.table.read.Projection;
import turntable.table.write.RunMerger;
import turntable.table.write.RunWriter;

/**
 * Compares two layouts of one index over the same data files: sorted entries for each run, and a
 * filter and sorted entries for each data file. The table grows by appends with the usual
 * compaction, in a store in memory.
 *
 * <pre>testing/benchmarks/storage.sh layouts [ROWS]</pre>
 */
public final class LayoutBenchmark {
  private static final int LOOKUPS = 20_000;
  private static final Definition.Table PLAIN =
      new Definition.Table(
          List.of(column(1, SqlType.INT8), column(2, SqlType.TEXT)),
          new Definition.Key("key", List.of(1)),
          List.of(),
          List.of(),
          3);
  private static final Schema ROWS = new Schema(PLAIN);
  private static final Schema INDEXED =
      new Schema(
          new Definition.Table(
              PLAIN.columns(),
              PLAIN.primaryKey(),
              List.of(new Definition.Key("unique", List.of(2))),
              List.of(),
              3));

  private final AtomicLong requests = new AtomicLong();
  private final AtomicLong bytesRead = new AtomicLong();
  private final AtomicLong bytesWritten = new AtomicLong();
  private final MemoryStore blobs =
      new MemoryStore() {
        @Override
        public byte[] get(String name, int[] offsets, int[] lengths) {
          requests.incrementAndGet();
          bytesRead.addAndGet(IntStream.of(lengths).sum());
          return super.get(name, offsets, lengths);
        }

        @Override
        public void put(String name, byte[] contents) {
          bytesWritten.addAndGet(contents.length);
          super.put(name, contents);
        }
      };
  private final int rows;

  private LayoutBenchmark(int rows) {
    this.rows = rows;
  }

  public static void main(String[] arguments) {
    for (boolean perFile : new boolean[] {false, true}) {
      System.out.println(perFile ? "For each file" : "For each run");
      new LayoutBenchmark(Integer.parseInt(arguments[1])).measure(perFile);
    }
  }

  private void measure(boolean perFile) {
    long start = System.nanoTime();
    List<Segment> roots = grow(perFile);
    System.out.printf(
        "  load: %.1f s, %d MB written, %d parts to search%n",
        (System.nanoTime() - start) / 1e9, bytesWritten.get() >> 20, roots.size());
    long[] size = {0};
    roots.forEach(root -> store(1 << 30).walk(root, segment -> (size[0] += segment.bytes()) > 0));
    System.out.printf("  index: %d MB%n", size[0] >> 20);
    Random random = new Random(1);
    report("cold look-up", 5, _ -> lookUp(store(1 << 30), roots, random));
    report("cold first 50", 5, _ -> first(store(1 << 30), roots, random));
    FileStore small = store(size[0] / 100);
    report("look-up, cache of 1%", 200, _ -> lookUp(small, roots, random));
    FileStore warm = store(Long.MAX_VALUE);
    roots.forEach(root -> {
      EntryCursor all = new StoredEntries(warm, root, true).read(EntryRange.ALL, false);
      Stream.generate(all::next).takeWhile(Objects::nonNull).forEach(_ -> {});
    });
    report("warm look-up", LOOKUPS, _ -> lookUp(warm, roots, random));
    report("warm first 50", LOOKUPS / 10, _ -> first(warm, roots, random));
  }

  /** Appends a file of rows at a time, and returns the roots of the index. */
  private List<Segment> grow(boolean perFile) {
    FileStore store = store(256 << 20);
    IndexBuilder builder = new IndexBuilder(store, 1, 1, INDEXED);
    List<Run> runs = new ArrayList<>();
    List<Run> files = new ArrayList<>();
    for (int from = 0; from < rows; from += RunWriter.FILE_ROWS) {
      Run added = builder.complete(write(store, from, Math.min(rows, from + RunWriter.FILE_ROWS)));
      files.add(added);
      runs.addFirst(added);
      List<Run> merged = runs.subList(0, RunMerger.countToMerge(runs));
      if (!merged.isEmpty()) {
        // Appended files are kept as they are, and so is an index that belongs to a file.
        List<Run> result =
            new RunMerger(store, 1, 1, perFile ? ROWS : INDEXED)
                .merge(List.copyOf(merged), merged.size() == runs.size());
        merged.clear();
        runs.addAll(0, result);
      }
    }
    return (perFile ? files : runs).stream().flatMap(run -> run.roots().stream().skip(1)).toList();
  }

  private static Run write(FileStore store, int from, int to) {
    Projection all = Projection.all(ROWS);
    RunWriter writer = new RunWriter(store, 1, 1, all);
    writer.add(
        new Chunk(
            Batches.of(
                List.of(SqlType.INT8, SqlType.TEXT, SqlType.INT8, SqlType.INT8),
                LongStream.range(from, to)
                    .mapToObj(id -> new Object[] {id, code(id), id, 1L})
                    .toList()),
            null));
    return requireNonNull(writer.finish());
  }

  private void lookUp(FileStore store, List<Segment> roots, Random random) {
    EntryRange range = EntryRange.startingWith(key(random), true);
    if (roots.stream()
            .filter(root -> new StoredEntries(store, root, true).read(range, false).next() != null)
            .count()
        != 1) {
      throw new IllegalStateException("a key was not found once");
    }
  }

  private void first(FileStore store, List<Segment> roots, Random random) {
    EntryRange range = new EntryRange(key(random), EntryRange.ALL.high(), false);
    EntryCursor merged =
        EntryCursor.merge(
            roots.stream()
                .map(root -> new StoredEntries(store, root, true).read(range, false))
                .toList(),
            false);
    Stream.generate(merged::next).limit(50).forEach(_ -> {});
  }

  private byte[] key(Random random) {
    EntryBytes key = new EntryBytes();
    INDEXED.indexes().all().getFirst().parts().getFirst().write(code(random.nextInt(rows)), key);
    return key.copy();
  }

  /** Runs the read twice as often as it measures. */
  private void report(String name, int times, IntConsumer read) {
    IntStream.range(0, times).forEach(read);
    requests.set(0);
    bytesRead.set(0);
    long start = System.nanoTime();
    IntStream.range(0, times).forEach(read);
    System.out.printf(
        "  %s: %.1f us, %.1f requests, %d kB%n",
        name,
        (System.nanoTime() - start) / 1e3 / times,
        (double) requests.get() / times,
        (bytesRead.get() / times) >> 10);
  }

  private FileStore store(long cacheBytes) {
    return new FileStore(blobs, new SharedCache(cacheBytes));
  }

  private static String code(long id) {
    return HexFormat.of().toHexDigits(HashCommon.murmurHash3(id + 1))
        + HexFormat.of().toHexDigits(HashCommon.murmurHash3(~id));
  }

  private static Definition.TableColumn column(int id, SqlType type) {
    return new Definition.TableColumn(
        id, "c" + id, type, true, null, Definition.Identity.NONE, null);
  }
}
