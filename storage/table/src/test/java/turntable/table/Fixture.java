package turntable.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import turntable.blob.MemoryStore;
import turntable.catalog.LocalCatalog;
import turntable.catalog.api.Commit;
import turntable.catalog.api.CommitId;
import turntable.catalog.api.Engine;
import turntable.catalog.api.Entry;
import turntable.catalog.api.EntryChange;
import turntable.catalog.api.Outcome;
import turntable.catalog.api.Part;
import turntable.catalog.api.ReadPoint;
import turntable.catalog.api.TableHead;
import turntable.catalog.api.TableLog;
import turntable.kernel.Restriction;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.Batches;
import turntable.net.Deadline;
import turntable.net.Versions;
import turntable.sql.schema.Definition;
import turntable.sql.schema.StoredObject;
import turntable.sql.type.SqlType;
import turntable.sql.type.Types;
import turntable.table.cache.FileStore;
import turntable.table.cache.ForeignStores;
import turntable.table.cache.SharedCache;
import turntable.table.format.Checkpoint;
import turntable.table.upkeep.Upkeep;

/** One table in an in-process catalog and store. */
final class Fixture implements AutoCloseable {
  static final long TABLE = 77;
  private static final Entry.Name NAME = new Entry.Name(Entry.Space.RELATION, 0, "t");

  volatile int clusterVersion = Versions.THIS_BUILD.newest();
  final LocalCatalog catalog =
      new LocalCatalog() {
        @Override
        public int version() {
          return clusterVersion;
        }
      };
  final AtomicLong gets = new AtomicLong();
  final AtomicLong bytesGot = new AtomicLong();
  final AtomicLong bytesPut = new AtomicLong();
  volatile Runnable afterPut = () -> {};

  /** What a request seems to take. By the real clock, a pause would change how nodes read. */
  volatile Duration requestTime = Duration.ZERO;

  private final AtomicLong storeNanos = new AtomicLong();
  final MemoryStore blobs =
      new MemoryStore() {
        @Override
        public byte[] get(String name, int[] offsets, int[] lengths) {
          gets.incrementAndGet();
          bytesGot.addAndGet(Arrays.stream(lengths).sum());
          storeNanos.addAndGet(requestTime.toNanos());
          return super.get(name, offsets, lengths);
        }

        @Override
        public void put(String name, byte[] contents) {
          bytesPut.addAndGet(contents.length);
          super.put(name, contents);
          afterPut.run();
        }
      };
  Definition.Table definition;
  private final AtomicLong ids = new AtomicLong(1000);
  private final List<StoredTables> nodes = new ArrayList<>();

  Fixture(Definition.Table definition) {
    this.definition = definition;
    create();
  }

  void create() {
    commit(List.of(), List.of(new EntryChange.Create(entry(), Engine.A)));
  }

  /** Columns c1, c2 and so on; the key is given by their numbers. */
  static Definition.Table table(List<Integer> key, SqlType... types) {
    return new Definition.Table(
        IntStream.range(0, types.length).mapToObj(i -> column(i + 1, types[i], null)).toList(),
        key.isEmpty() ? null : new Definition.Key("t_pkey", key),
        List.of(),
        List.of(),
        types.length + 1);
  }

  static Definition.Table withUnique(Definition.Key key, Definition.Table table) {
    return new Definition.Table(
        table.columns(), table.primaryKey(), List.of(key), table.checks(), table.nextColumnId());
  }

  static Definition.TableColumn column(int id, SqlType type, Object missing) {
    return new Definition.TableColumn(
        id,
        "c" + id,
        type,
        false,
        null,
        Definition.Identity.NONE,
        missing == null ? null : Types.codec(type).toBinary(missing));
  }

  static Deadline soon() {
    return Deadline.after(Duration.ofSeconds(10));
  }

  /** A node with a cache of its own, which flushes only when told to. */
  StoredTables node() {
    return node(new StoredTables.Settings(256 << 20, 128, 1 << 20, Long.MAX_VALUE));
  }

  StoredTables node(StoredTables.Settings settings) {
    nodes.add(new StoredTables(catalog, blobs, settings, storeNanos::get));
    return nodes.getLast();
  }

  /** One that reads adopted files too. */
  StoredTables node(ForeignStores lakes) {
    nodes.add(
        new StoredTables(
            catalog,
            blobs,
            lakes,
            new StoredTables.Settings(256 << 20, 128, 1 << 20, Long.MAX_VALUE)));
    return nodes.getLast();
  }

  ReadPoint now() {
    return catalog.readPoint(new long[] {TABLE}, soon()).join();
  }

  TableHead head() {
    return now().tables().get(TABLE);
  }

  Snapshot latest(Tables node) {
    ReadPoint point = now();
    return node.at(TABLE, point.tables().get(TABLE).version(), point.position(), definition);
  }

  Outcome tryCommit(Tables node, Change change) {
    TableHead head = head();
    long oldestFile =
        change instanceof Change.Files files ? files.oldestFilePosition() : Long.MAX_VALUE;
    Part part =
        new Part(
            TABLE,
            head.route().engine(),
            head.route().epoch(),
            head.route().epoch(),
            head.definedAt(),
            head.version(),
            0,
            0,
            null,
            oldestFile,
            0,
            "insert",
            0,
            node.encode(change, definition));
    Outcome outcome = commit(List.of(part), List.of());
    if (outcome instanceof Outcome.Committed committed) {
      node.committed(TABLE, committed.versions()[0], committed.position(), change, definition);
    }
    return outcome;
  }

  void commit(Tables node, Change change) {
    assertThat(tryCommit(node, change)).isInstanceOf(Outcome.Committed.class);
  }

  /** Writes rows, each with its id and stamp last, through a ChangeWriter. */
  Change write(Tables node, Stream<Object[]> rows) {
    try (ChangeWriter writer = node.writer(TABLE, now().position(), definition)) {
      rows.gather(Gatherers.windowFixed(1500)).forEach(some -> writer.add(batch(some), false));
      return writer.finish();
    }
  }

  Batch batch(List<Object[]> rows) {
    return Batches.of(
        Stream.concat(
                definition.columns().stream().map(Definition.TableColumn::type),
                Stream.of(SqlType.INT8, SqlType.INT8))
            .toList(),
        rows);
  }

  void flip() {
    catalog
        .flip(
            nextId(),
            new long[] {TABLE},
            head().route().engine() == Engine.A ? Engine.B : Engine.A,
            false,
            soon())
        .join();
  }

  void redefine(Definition.Table changed) {
    definition = changed;
    commit(List.of(), List.of(new EntryChange.Replace(entry(), head().definedAt())));
  }

  void drop() {
    commit(List.of(), List.of(new EntryChange.Drop(TABLE, head().definedAt())));
  }

  Checkpoint checkpoint() {
    return Checkpoint.of(log());
  }

  TableLog log() {
    return catalog.tableLog(TABLE, 0, 0, soon()).join().orElseThrow();
  }

  Upkeep upkeep() {
    FileStore store = new FileStore(blobs, new SharedCache(64 << 20));
    return new Upkeep(new TableHistory(catalog, store), store);
  }

  List<String> files() {
    return blobs.list("", Integer.MAX_VALUE);
  }

  static List<List<Object>> scan(Snapshot snapshot, int maxStreams, Restriction... restrictions) {
    return snapshot
        .scan(
            IntStream.range(0, snapshot.definition().columns().size() + 2).toArray(),
            List.of(restrictions),
            maxStreams)
        .stream()
        .flatMap(stream -> Batches.rows(stream).stream())
        .map(Arrays::asList)
        .toList();
  }

  private Entry entry() {
    return new Entry(NAME, TABLE, Entry.Kind.TABLE, 0, StoredObject.tableBytes(definition));
  }

  private CommitId nextId() {
    return new CommitId(now().position(), ids.incrementAndGet());
  }

  private Outcome commit(List<Part> parts, List<EntryChange> changes) {
    return catalog.commit(new Commit(nextId(), parts, changes), soon()).join();
  }

  @Override
  public void close() {
    nodes.forEach(StoredTables::close);
  }
}
