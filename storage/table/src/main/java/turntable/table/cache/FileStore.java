package turntable.table.cache;

import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import turntable.blob.BlobStore;
import turntable.net.EagerThreads;
import turntable.net.TimeLimits;
import turntable.net.Versions;
import turntable.sql.SqlException;
import turntable.sql.memory.Futures;
import turntable.table.format.Decompressors;
import turntable.table.format.FileIndex;
import turntable.table.format.FileName;
import turntable.table.format.Manifest;
import turntable.table.format.ParquetWriter;
import turntable.table.format.Segment;
import turntable.table.layer.Layer;
import turntable.table.layer.Run;
import turntable.table.read.FileWalk;
import turntable.table.read.KeyRange;
import turntable.table.read.Pruner;

/**
 * Table files in the blob store, behind the cache. They never change, so no entry is ever stale.
 */
public final class FileStore {
  /** A file up to this size is fetched whole, and kept compressed. */
  static final int SMALL_FILE_BYTES = 128 << 10;

  /**
   * The slower the store answers, the larger a file is worth fetching whole to save a request. This
   * is 100 MB/s.
   */
  private static final int NANOS_PER_BYTE = 10;

  private static final int MAX_WHOLE_FILE_BYTES = 8 << 20;

  /** From a store that takes this long, a read opens its first few files side by side. */
  private static final long SLOW_NANOS = Duration.ofMillis(5).toNanos();

  private static final long RECENT_NANOS = Duration.ofMillis(100).toNanos();

  private static final int FILES_AHEAD = 3;

  private static final int MANIFESTS_AT_ONCE = 16;

  /** Each holds up to two megabytes outside the cache. */
  private static final int BACKGROUND_LOADS =
      Math.clamp(Runtime.getRuntime().maxMemory() >> 26, 4, 64);

  private final BlobStore blobs;
  private final SharedCache cache;
  private final ForeignFiles foreign;
  private final LongSupplier stopwatch;
  private final IntSupplier clusterVersion;
  private final Decompressors decompressors = new Decompressors();
  private final CodingMemory coding = new CodingMemory();
  private final Semaphore backgroundLoads = new Semaphore(BACKGROUND_LOADS);
  private final SecureRandom random = new SecureRandom();

  /**
   * How long a request takes. It falls at once and rises slowly, so that a busy node is not taken
   * for a distant store.
   */
  private final AtomicLong requestNanos = new AtomicLong(-1);

  private volatile long lastRequestAt = System.nanoTime();

  public FileStore(BlobStore blobs, SharedCache cache) {
    this(blobs, cache, System::nanoTime);
  }

  /** {@code stopwatch} times the requests, and so decides how much each one fetches. */
  public FileStore(BlobStore blobs, SharedCache cache, LongSupplier stopwatch) {
    this(blobs, ForeignStores.NONE, cache, stopwatch);
  }

  public FileStore(
      BlobStore blobs, ForeignStores lakes, SharedCache cache, LongSupplier stopwatch) {
    this(blobs, lakes, cache, stopwatch, Versions.THIS_BUILD::oldest);
  }

  /** One that is not told the {@code clusterVersion} writes what every version reads. */
  public FileStore(
      BlobStore blobs,
      ForeignStores lakes,
      SharedCache cache,
      LongSupplier stopwatch,
      IntSupplier clusterVersion) {
    this.clusterVersion = clusterVersion;
    foreign = new ForeignFiles(this, lakes);
    this.stopwatch = stopwatch;
    this.blobs = blobs;
    this.cache = cache;
  }

  /** New files may use what this version of the cluster has. */
  public int clusterVersion() {
    return clusterVersion.getAsInt();
  }

  public SharedCache cache() {
    return cache;
  }

  public ForeignFiles foreign() {
    return foreign;
  }

  public CodingMemory coding() {
    return coding;
  }

  public Decompressors decompressors() {
    return decompressors;
  }

  public FileName newName(long tableId, long position, FileName.Kind kind) {
    return blobs.chooseName(() -> new FileName(tableId, position, random.nextLong(), kind));
  }

  public void put(FileName file, byte[] contents) {
    long start = System.nanoTime();
    blobs.put(file.toString(), contents);
    countAsWork(start);
  }

  /** A statement that needs files is not waiting while a sound store serves them. */
  public static void countAsWork(long since) {
    EagerThreads.countAsWork(
        Math.min(System.nanoTime() - since, TimeLimits.SOUND_STORAGE.toNanos()));
  }

  /**
   * Stores a data file and keeps it open. With {@code wanted}, or if it is small, its bytes stay at
   * hand too, so that a flush leaves nothing cold.
   */
  public void put(ParquetWriter.Written file, boolean wanted) {
    Segment segment = file.segment();
    put(segment.file(), file.contents());
    DataFile open = new DataFile(this, segment.file(), file.index());
    cache.put(
        segment.file(),
        wanted || segment.bytes() <= SMALL_FILE_BYTES ? open.holding(file.contents()) : open);
  }

  public byte[] get(FileName file, int offset, int length) {
    return get(file, new int[] {offset}, new int[] {length});
  }

  public byte[] get(FileName file, int[] offsets, int[] lengths) {
    long start = System.nanoTime();
    long sentAt = stopwatch.getAsLong();
    lastRequestAt = start;
    byte[] bytes = blobs.get(file.toString(), offsets, lengths);
    lastRequestAt = System.nanoTime();
    countAsWork(start);
    requestNanos.accumulateAndGet(
        stopwatch.getAsLong() - sentAt,
        (usual, took) ->
            usual < 0 || took < usual ? took : usual + Math.min(took - usual, usual) / 8);
    return bytes;
  }

  public List<Segment> entries(Segment manifest) {
    return manifest.isForeign()
        ? foreign.table(manifest).stored().manifests()
        : manifest(manifest).entries();
  }

  public CachedManifest manifest(Segment manifest) {
    if (manifest.isForeign()) {
      throw SqlException.unsupported("this use of an adopted table");
    }
    return manifest(
        manifest.file(),
        manifest.bytes(),
        () -> Manifest.STORED.unwrap(get(manifest.file(), 0, manifest.bytes())));
  }

  /** {@code read} gives it if it is not cached. */
  public CachedManifest manifest(FileName file, int bytes, Supplier<Manifest> read) {
    return cache.get(
        file, CachedManifest.class, () -> new CachedManifest(read.get().entries(), bytes));
  }

  public DataFile open(Segment data) {
    return open(data, wholeFileBytes());
  }

  /** The size up to which a file is now worth fetching whole. */
  int wholeFileBytes() {
    return Math.clamp(requestNanos.get() / NANOS_PER_BYTE, SMALL_FILE_BYTES, MAX_WHOLE_FILE_BYTES);
  }

  /** For a reader that can wait for a second request, and wants only some columns. */
  public DataFile openForColumns(Segment data) {
    return open(data, SMALL_FILE_BYTES);
  }

  /**
   * Starts a load that only saves time. It is skipped if many are under way, and may fail unseen.
   */
  public CompletableFuture<?> inBackground(Runnable load) {
    return backgroundLoads.tryAcquire()
        ? CompletableFuture.runAsync(load, Thread::startVirtualThread)
            .handle((_, _) -> {
              backgroundLoads.release();
              return true;
            })
        : CompletableFuture.completedFuture(false);
  }

  /** Waits for such a load for as long as a sound store would take. */
  public void await(CompletableFuture<?> load) {
    long start = System.nanoTime();
    Futures.awaitFor(load, TimeLimits.SOUND_STORAGE.toNanos());
    countAsWork(start);
  }

  /** For a reader that will want every page. */
  DataFile openWhole(Segment data) {
    return open(data, MAX_WHOLE_FILE_BYTES);
  }

  private DataFile open(Segment data, int wholeBytes) {
    return cache.get(
        data.file(),
        DataFile.class,
        () -> {
          if (data.bytes() > wholeBytes) {
            return new DataFile(
                this,
                data.file(),
                FileIndex.STORED.unwrap(get(data.file(), data.indexAt(), data.indexBytes())));
          }
          byte[] contents = get(data.file(), 0, data.indexAt() + data.indexBytes());
          return new DataFile(
                  this,
                  data.file(),
                  FileIndex.STORED.unwrap(contents, data.indexAt(), data.indexBytes()))
              .holding(contents);
        });
  }

  /**
   * The data files under a segment that may hold wanted rows, in order. Manifests are read as they
   * are reached.
   */
  public Supplier<@Nullable Segment> dataFiles(Segment root, KeyRange range, Pruner pruner) {
    return new FileWalk(this, root, range, pruner);
  }

  /** Whether reads have lately had to go to the store, so that the next one may too. */
  public boolean isMissing() {
    return System.nanoTime() - lastRequestAt < RECENT_NANOS;
  }

  public boolean isSlow() {
    return requestNanos.get() >= SLOW_NANOS;
  }

  /**
   * Opens the files in which a read starts side by side, where the read itself would ask for one at
   * a time.
   */
  public void openAhead(List<? extends Layer> layers, KeyRange range) {

    List<Segment> roots = new ArrayList<>();
    for (Layer layer : layers) {
      if (layer instanceof Run run && !run.isForeign() && range.overlaps(run.root())) {
        roots.add(run.root());
      }
    }
    openAhead(range, roots);
  }

  private void openAhead(KeyRange range, List<Segment> segments) {
    List<Segment> cold = new ArrayList<>();
    segments.forEach(segment -> collectCold(segment, range, cold));
    if (!cold.isEmpty()) {
      long start = System.nanoTime();
      cold.stream()
          .gather(
              Gatherers.mapConcurrent(
                  cold.size(),
                  segment -> {
                    if (segment.isData()) {
                      open(segment);
                    } else {
                      openAhead(range, first(entries(segment), range));
                    }
                    return segment;
                  }))
          .forEach(_ -> {});
      countAsWork(start);
    }
  }

  private void collectCold(Segment segment, KeyRange range, List<Segment> cold) {
    Weighed cached = cache.peek(segment.file(), Weighed.class);
    if (cached == null) {
      cold.add(segment);
    } else if (cached instanceof CachedManifest manifest) {
      first(manifest.entries(), range).forEach(entry -> collectCold(entry, range, cold));
    }
  }

  private static List<Segment> first(List<Segment> entries, KeyRange range) {
    List<Segment> wanted = range.overlapping(entries);
    return wanted.subList(
        0, Math.min(wanted.size(), entries.getFirst().isData() ? FILES_AHEAD : 1));
  }

  /** Loads some manifests side by side. */
  public void prefetch(List<Segment> manifests) {
    List<Segment> lacking =
        manifests.stream()
            .filter(manifest -> cache.peek(manifest.file(), CachedManifest.class) == null)
            .toList();
    lacking.stream()
        .gather(Gatherers.mapConcurrent(MANIFESTS_AT_ONCE, this::entries))
        .forEach(_ -> {});
  }

  /** Loads the top of a run, which every read of it starts from. */
  public void openRoot(Run run) {
    if (run.root().isData()) {
      open(run.root());
    } else {
      entries(run.root());
    }
  }

  /** As for a segment, through a run's rows and its indexes. */
  public void walk(Run run, Predicate<Segment> visitor) {
    run.roots().forEach(root -> walk(root, visitor));
  }

  /** Visits a segment and all under it, except under those for which the visitor says false. */
  public void walk(Segment segment, Predicate<Segment> visitor) {
    if (visitor.test(segment) && !segment.isData()) {
      entries(segment).forEach(entry -> walk(entry, visitor));
    }
  }
}
