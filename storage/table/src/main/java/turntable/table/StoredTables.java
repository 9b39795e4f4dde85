package turntable.table;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import turntable.blob.BlobStore;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.TableLog;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.BatchStream;
import turntable.kernel.vector.Batches;
import turntable.kernel.vector.Vector;
import turntable.sql.memory.MemoryAccount;
import turntable.sql.memory.WorkMemory;
import turntable.sql.schema.Definition;
import turntable.table.cache.FileStore;
import turntable.table.cache.ForeignStores;
import turntable.table.cache.Preloader;
import turntable.table.cache.RecentVersions;
import turntable.table.cache.SharedCache;
import turntable.table.cache.VersionCache;
import turntable.table.format.Checkpoint;
import turntable.table.format.Edit;
import turntable.table.format.Edits;
import turntable.table.format.KeyLimit;
import turntable.table.format.Schema;
import turntable.table.format.Schemas;
import turntable.table.layer.Chunk;
import turntable.table.layer.Contents;
import turntable.table.layer.Cursor;
import turntable.table.layer.Layer;
import turntable.table.layer.Run;
import turntable.table.read.Base;
import turntable.table.read.KeyOverlap;
import turntable.table.read.KeyRange;
import turntable.table.read.LayerReader;
import turntable.table.read.LayeredSnapshot;
import turntable.table.read.Projection;
import turntable.table.read.Split;
import turntable.table.upkeep.Background;
import turntable.table.upkeep.FlushMemory;
import turntable.table.upkeep.IndexUpkeep;
import turntable.table.upkeep.Upkeep;
import turntable.table.write.RunMerger;
import turntable.table.write.RunPieces;
import turntable.table.write.SortingWriter;

/** Tables kept in the catalog's log and the blob store. */
public final class StoredTables implements Tables, AutoCloseable {
  /**
   * Sizes.
   *
   * @param cacheBytes one budget for recent versions, metadata and decoded pages
   * @param inlineRows with {@code inlineBytes}, the largest change that a ChangeWriter leaves in
   *     the log; 0 means files only
   * @param flushBytes the size at which a table's tail is moved into files
   */
  public record Settings(long cacheBytes, int inlineRows, long inlineBytes, long flushBytes) {
    public Settings {
      if (cacheBytes <= 0 || inlineRows < 0 || inlineBytes < 0 || flushBytes <= 0) {
        throw new IllegalArgumentException("storage sizes must be positive");
      }
    }

    public static Settings defaults(long cacheBytes) {
      return new Settings(cacheBytes, 128, 256 << 10, 2 << 20);
    }
  }

  /**
   * Each layer costs every probe a page, so a tail that piles up this many is flushed whatever its
   * size.
   */
  private static final int MAX_LAYERS = 10;

  private final Schemas schemas = new Schemas();

  private final Settings settings;
  private final FileStore store;
  private final TableHistory history;
  private final VersionCache versions;
  private final Upkeep upkeep;
  private final IndexUpkeep indexes;
  private final FlushMemory flushMemory = new FlushMemory(MemoryAccount.ofHeap());
  private final Background flushes = new Background("flush", 2, true);
  private final Background compactions = new Background("compaction", 1, false);

  public StoredTables(Catalog catalog, BlobStore blobs, Settings settings) {
    this(catalog, blobs, ForeignStores.NONE, settings);
  }

  public StoredTables(Catalog catalog, BlobStore blobs, ForeignStores lakes, Settings settings) {
    this(catalog, blobs, lakes, settings, System::nanoTime);
  }

  StoredTables(Catalog catalog, BlobStore blobs, Settings settings, LongSupplier stopwatch) {
    this(catalog, blobs, ForeignStores.NONE, settings, stopwatch);
  }

  private StoredTables(
      Catalog catalog,
      BlobStore blobs,
      ForeignStores lakes,
      Settings settings,
      LongSupplier stopwatch) {
    this.settings = settings;
    store =
        new FileStore(
            blobs, lakes, new SharedCache(settings.cacheBytes()), stopwatch, catalog::version);
    history = new TableHistory(catalog, store);
    versions = new VersionCache(history, store.cache());
    upkeep = new Upkeep(history, store);
    indexes = new IndexUpkeep(upkeep);
  }

  @Override
  public Snapshot at(long tableId, long version, long position, Definition.Table definition) {
    RecentVersions recent = versions.recent(tableId);
    Contents contents = Failures.translate(() -> versions.at(tableId, recent, version, position));
    Schema schema = schemaOf(tableId, recent, definition);
    // Building an index takes no version, so nothing else would tell this node of it.
    if (!schema.indexes().areBuilt(contents.layers()) && recent.isDueForRecheck()) {
      Failures.run(() -> versions.refresh(tableId, position));
      contents = Objects.requireNonNullElse(recent.find(version), contents);
    }
    Base base = new Base(tableId, version, contents, () -> versions.reload(tableId, version));
    recent.noteSeen(version, position, definition);
    return new LayeredSnapshot(store, base, schema, Contents.EMPTY);
  }

  @Override
  public @Nullable Snapshot newestSeen(long tableId, Definition.Table definition) {
    RecentVersions recent = versions.peek(tableId);
    RecentVersions.Seen seen = recent == null ? null : recent.seen();
    return seen == null || !seen.definition().equals(definition)
        ? null
        : at(tableId, seen.version(), seen.position(), definition);
  }

  @Override
  public Snapshot atPosition(long tableId, long position, Definition.Table definition) {
    return at(
        tableId,
        Failures.translate(
            () -> history.versionAt(tableId, position, versions.recent(tableId).head())),
        position,
        definition);
  }

  @Override
  public Snapshot asItWas(long tableId, long position, Definition.Table definition) {
    Contents contents = Failures.translate(() -> versions.asItWas(tableId, position));
    Base base = new Base(tableId, -position, contents, () -> versions.reload(tableId, -position));
    return new LayeredSnapshot(store, base, schemas.of(definition), Contents.EMPTY);
  }

  @Override
  public Split renew(Split split) {
    return split.in(Failures.translate(() -> versions.reload(split.tableId(), split.version())));
  }

  @Override
  public Snapshot empty(long tableId, Definition.Table definition) {
    return new LayeredSnapshot(
        store,
        new Base(tableId, 0, Contents.EMPTY, () -> Contents.EMPTY),
        schemas.of(definition),
        Contents.EMPTY);
  }

  @Override
  public void committed(
      long tableId, long version, long position, Change change, Definition.Table definition) {
    RecentVersions recent = versions.peek(tableId);
    if (recent == null) {
      return;
    }
    if (recent.head() < version) {
      recent.append(version, Edits.of(change, recent.schema(definition, schemas)));
      versions.reweigh(tableId, recent);
    }
    recent.noteSeen(version, position, definition);
    Contents contents = recent.find(version);
    if (contents != null
        && definition.isIndexed()
        && recent
            .schema(definition, schemas)
            .indexes()
            .areDue(contents.layers(), store.clusterVersion())) {
      indexes.request(tableId, position, () -> versions.refresh(tableId, position));
    }
    // A large change adds little to the tail, but may leave runs that every scan would have to
    // merge.
    boolean overgrown =
        contents != null
            && !(change instanceof Change.Rows)
            && Upkeep.needsCompaction(contents.layers());
    if (overgrown || (contents != null && needsFlush(contents))) {
      flushes.request(
          tableId,
          () -> {
            if (flush(tableId, position, overgrown)) {
              compactions.request(tableId, () -> compact(tableId, position));
            }
          });
    }
  }

  @Override
  public List<Change> changesBetween(
      long tableId,
      long afterVersion,
      long throughVersion,
      long position,
      Definition.Table definition) {
    if (throughVersion <= afterVersion) {
      return List.of();
    }
    RecentVersions recent = versions.recent(tableId);
    List<Edits> changes = recent.between(afterVersion, throughVersion);
    if (changes == null) {
      changes =
          Failures.translate(() -> history.between(tableId, afterVersion, throughVersion, position))
              .stream()
              .map(commit -> Edits.fromBytes(commit.change()))
              .toList();
    }
    Schema schema = recent.schema(definition, schemas);
    return changes.stream().map(edits -> edits.toChange(schema)).toList();
  }

  @Override
  public List<TableLog.Version> history(long tableId, long position) {
    return Failures.translate(() -> history.retained(tableId, position));
  }

  @Override
  public ChangeWriter writer(long tableId, long position, Definition.Table definition) {
    return new SortingWriter(store, tableId, position, schemas.of(definition), settings);
  }

  @Override
  public Change.@Nullable Files join(
      long tableId, long position, List<byte[]> runs, Definition.Table definition) {
    return Failures.<Change.@Nullable Files>translate(
        () -> RunPieces.join(store, tableId, position, schemas.of(definition), runs));
  }

  @Override
  public boolean filesOnly() {
    return settings.inlineRows() == 0;
  }

  @Override
  public Function<Change, byte[]> encoder(Definition.Table definition) {
    Schema schema = schemas.of(definition);
    return change -> {
      checkKeys(change, schema);
      return Edits.of(change, schema).toBytes();
    };
  }

  /** Those in files were checked as they were written. */
  private static void checkKeys(Change change, Schema schema) {
    if (change instanceof Change.Rows(List<Row> rows)) {
      rows.forEach(row -> KeyLimit.check(row, schema));
    } else if (change instanceof Change.Several(List<Change> changes)) {
      changes.forEach(each -> checkKeys(each, schema));
    }
  }

  @Override
  public Change decode(byte[] change, Definition.Table definition) {
    return Edits.fromBytes(change).toChange(schemas.of(definition));
  }

  @Override
  public Change merge(
      long tableId, long position, List<Change> changes, Definition.Table definition) {
    Schema schema = schemas.of(definition);
    Edits edits = Edits.of(new Change.Several(changes), schema);
    Contents contents = Contents.EMPTY.with(edits);
    List<Layer> layers = contents.layers();
    int count = RunMerger.countToMerge(layers);
    List<Layer> runs = new ArrayList<>(layers.subList(count, layers.size()));
    if (count > 0) {
      WorkMemory.expect(RunMerger.workingBytes(layers.subList(0, count)));
      runs.addAll(
          0,
          Failures.translate(() ->
              new RunMerger(store, tableId, position, schema)
                  .merge(layers.subList(0, count), false)));
    }
    // A merged run may take over files as they are.
    long oldest = position;
    for (Edit step : edits.steps()) {
      oldest = step instanceof Edit.Add add ? Math.min(oldest, add.oldestFilePosition()) : oldest;
    }
    List<Edit> steps =
        new ArrayList<>(contents.truncated() ? List.of(new Edit.Clear()) : List.of());
    for (Layer run : runs.reversed()) {
      steps.add(new Edit.Add((Run) run, oldest));
    }
    return new Edits(steps).toChange(schema);
  }

  @Override
  public BatchStream read(Change change, Definition.Table definition) {
    Schema schema = schemas.of(definition);
    Projection projection = Projection.all(schema);
    Cursor rows =
        new LayerReader(store, projection, false)
            .merge(
                Contents.EMPTY.with(Edits.of(change, schema)).layers(),
                KeyRange.all(schema.order()));
    return () -> {
      Chunk chunk = Failures.translate(rows::next);
      return chunk == null
          ? null
          : Batches.beside(
              projection.output(chunk),
              new Batch(new Vector[] {chunk.deleteFlags()}, chunk.size()));
    };
  }

  /**
   * One request to the catalog, and one to the blob store for each file that is not cached and has
   * room.
   */
  @Override
  public void warm(long tableId, long position, Definition.Table definition) {
    Preloader preloader =
        new Preloader(store, versions.recent(tableId).schema(definition, schemas));
    Failures.run(() -> {
      for (Layer layer : versions.refresh(tableId, position).layers()) {
        if (layer instanceof Run run) {
          preloader.openIndexes(run);
          preloader.load(run);
        }
      }
    });
  }

  @Override
  public void upkeep(long tableId, boolean now) {
    Failures.run(() -> {
      long position = history.position();
      if (flush(tableId, position, now)) {
        compact(tableId, position);
      }
    });
  }

  @Override
  public void flush(long tableId, long position) {
    if (flush(tableId, position, true)) {
      compactions.request(tableId, () -> compact(tableId, position));
    }
  }

  @Override
  public boolean overlap(Change first, Change second, Definition.Table definition) {
    Schema schema = schemas.of(definition);
    return Failures.translate(() ->
        new KeyOverlap(store, schema)
            .between(
                Contents.EMPTY.with(Edits.of(first, schema)),
                Contents.EMPTY.with(Edits.of(second, schema))));
  }

  @Override
  public boolean buildIndexes(long tableId, long position, Duration wait) {
    return Failures.translate(() -> indexes.await(tableId, position, wait));
  }

  @Override
  public List<IndexUpkeep.Progress> indexBuilds() {
    return indexes.progress();
  }

  /** A table that is only read keeps its definition alive too. */
  @SuppressWarnings("ReferenceEquality")
  private Schema schemaOf(long tableId, RecentVersions recent, Definition.Table definition) {
    Schema before = recent.lastSchema();
    Schema schema = recent.schema(definition, schemas);
    if (schema != before) {
      versions.reweigh(tableId, recent);
    }
    return schema;
  }

  private boolean needsFlush(Contents contents) {
    return contents.tailBytes() >= settings.flushBytes() || contents.layers().size() > MAX_LAYERS;
  }

  /** Returns whether the table then needs compaction. */
  private boolean flush(long tableId, long position, boolean now) {
    Optional<TableLog> current = history.findLog(tableId, Long.MAX_VALUE, position);
    return current.isPresent()
        && flushMemory.admit(current.get(), () -> flush(current.get(), position, now));
  }

  private boolean flush(TableLog current, long position, boolean now) {
    long tableId = current.head().id();
    // Another node may have flushed. Its files are opened before readers here are moved onto them.
    Checkpoint.of(current).runs().forEach(store::openRoot);
    Contents contents = versions.refresh(tableId, position);
    if (now || needsFlush(contents)) {
      TableLog log = history.log(tableId, 0, position);
      upkeep.flush(log);
      contents = versions.refresh(tableId, log.position());
    }
    return Upkeep.needsCompaction(contents.layers());
  }

  private void compact(long tableId, long position) {
    if (upkeep.compact(tableId, position)) {
      versions.refresh(tableId, position);
    }
  }

  @Override
  public void close() {
    flushes.close();
    compactions.close();
    indexes.close();
  }
}
