package turntable.table;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.BiConsumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import turntable.blob.BlobStore;
import turntable.blob.MemoryStore;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.Commit;
import turntable.catalog.api.CommitId;
import turntable.catalog.api.Entry;
import turntable.catalog.api.Outcome;
import turntable.catalog.api.Part;
import turntable.catalog.api.TableHead;
import turntable.catalog.api.TableLog;
import turntable.cli.cluster.ClusterDirectory;
import turntable.cli.cluster.LocalCluster;
import turntable.client.Endpoint;
import turntable.kernel.vector.Batches;
import turntable.net.Transport;
import turntable.parquet.Bounds;
import turntable.sql.schema.StoredObject;
import turntable.sql.type.SqlType;
import turntable.system.ProcessCluster;
import turntable.system.TextRows;
import turntable.table.cache.FileStore;
import turntable.table.cache.SharedCache;
import turntable.table.format.Checkpoint;
import turntable.table.format.Edit;
import turntable.table.format.Edits;
import turntable.table.format.FileName;
import turntable.table.format.Schema;
import turntable.table.format.Segment;
import turntable.table.format.StoredBounds;
import turntable.table.format.Values;
import turntable.table.layer.Chunk;
import turntable.table.layer.Run;
import turntable.table.read.Projection;
import turntable.table.upkeep.TableCleanUp;
import turntable.table.upkeep.Upkeep;
import turntable.table.write.RunWriter;

/**
 * Times planning, commits, upkeep, the console and a restart on a cluster whose manifests list
 * millions of files. The entries are synthetic: one file of the largest table exists, and no other.
 * It lives in the format's package to write such manifests.
 */
public final class MetadataBenchmark {
  private static final long FILE_KEYS = RunWriter.FILE_ROWS;
  private static final int FILE_BYTES = 250_000_000;
  private static final int REAL_ROWS = 10_000;

  private final ProcessCluster cluster;
  private final ClusterDirectory directory;
  private final int tables;
  private final int largestFiles;
  private final long realKey;
  private long largestId;
  private final NavigableSet<String> syntheticNames = new ConcurrentSkipListSet<>();

  private MetadataBenchmark(ProcessCluster cluster, Path root, int tables) {
    this.cluster = cluster;
    this.tables = tables;
    directory = new ClusterDirectory(root);
    largestFiles = 5 * tables;
    realKey = largestFiles / 2 * FILE_KEYS;
  }

  /**
   * The arguments are a new directory and the number of tables, each of which stands for 60 files.
   */
  public static void main(String[] arguments) throws Exception {
    Path root = Path.of(arguments[0]);
    try (ProcessCluster cluster =
        new ProcessCluster(root, "--engines-a", "1", "--engines-b", "1", "--proxies", "1")) {
      new MetadataBenchmark(cluster, root, Integer.parseInt(arguments[1])).run();
    }
  }

  private void run() throws Exception {
    cluster
        .endpoint()
        .forEach(
            IntStream.range(0, tables).boxed().toList(),
            _ -> {},
            (connection, number) ->
                Endpoint.executeRetrying(
                    connection,
                    "CREATE TABLE t"
                        + number
                        + " (id bigint PRIMARY KEY, made bigint, amount bigint)"));
    withStorage(this::describeFiles);
    System.out.printf(
        "%,d file entries, %,d in the largest table%n", syntheticNames.size() + 1, largestFiles);
    try (Connection connection = cluster.connect()) {
      TextRows.of(connection, "SELECT set_config('turntable.result_cache', 'off', false)");
      plans(connection);
      time("commit to the largest table", 2000, i -> update(connection, i));
    }
    withStorage(this::upkeep);
    time("console's first page", 3, _ -> console());
    cluster.turntable("down").checked();
    time(
        "restart of every node, to a pruned read",
        1,
        _ -> {
          cluster.turntable("up", "--detach").checked();
          try (Connection connection = cluster.connect()) {
            expect(connection, "id = " + realKey, 1);
          }
        });
  }

  private interface Step {
    void run(int number) throws Exception;
  }

  private static void time(String what, int repeats, Step step) {
    double[] millis = new double[repeats];
    for (int i = 0; i < repeats; i++) {
      long start = System.nanoTime();
      try {
        step.run(i);
      } catch (Exception e) {
        throw new IllegalStateException(what, e);
      }
      millis[i] = (System.nanoTime() - start) / 1e6;
    }
    double first = millis[0];
    Arrays.sort(millis);
    System.out.printf(
        "%s: first %.1f ms, median %.1f, p99 %.1f of %d%n",
        what, first, millis[repeats / 2], millis[repeats * 99 / 100], repeats);
  }

  private void withStorage(BiConsumer<Catalog, BlobStore> work) throws IOException {
    new LocalCluster(directory)
        .withCatalog((transport, catalog) -> {
          try (BlobStore store = directory.openStore(transport, catalog)) {
            work.accept(catalog, store);
          }
          return true;
        });
  }

  private void describeFiles(Catalog catalog, BlobStore blobs) {
    FileStore store = new FileStore(blobs, new SharedCache(1 << 20));
    List<Long> ids = tableIds(catalog);
    ids.stream()
        .gather(
            Gatherers.mapConcurrent(
                16,
                id ->
                    addRun(catalog, store, id, 0, id.equals(largest(catalog)) ? largestFiles : 55)))
        .forEach(_ -> {});
  }

  private static List<Long> tableIds(Catalog catalog) {
    return Transport.await(catalog.allTables(TableHistory.deadline())).tables().keySet().stream()
        .sorted()
        .toList();
  }

  private synchronized long largest(Catalog catalog) {
    if (largestId == 0) {
      long schema =
          Transport.await(
                  catalog.entry(
                      new Entry.Name(Entry.Space.SCHEMA, 0, "public"), TableHistory.deadline()))
              .orElseThrow()
              .id();
      largestId =
          Transport.await(
                  catalog.entry(
                      new Entry.Name(Entry.Space.RELATION, schema, "t0"), TableHistory.deadline()))
              .orElseThrow()
              .id();
    }
    return largestId;
  }

  /**
   * In each file the second column equals the key, and the third has one value that no neighbour is
   * near.
   */
  private Outcome addRun(
      Catalog catalog, FileStore store, long tableId, long firstFile, int files) {
    TableHistory history = new TableHistory(catalog, store);
    TableLog log = history.log(tableId, 0, history.position());
    Schema schema = new Schema(StoredObject.tableDefinition(log.definition()));
    Projection projection = Projection.all(schema);
    RunWriter writer = new RunWriter(store, tableId, log.position(), projection);
    for (long file = firstFile; file < firstFile + files; file++) {
      long first = file * FILE_KEYS;
      if (first == realKey && files == largestFiles) {
        List<Object[]> rows =
            LongStream.range(first, first + REAL_ROWS)
                .mapToObj(id -> new Object[] {id, id, -1L, id, 1L})
                .toList();
        writer.add(
            new Chunk(
                projection.input(Batches.of(Collections.nCopies(5, SqlType.INT8), rows)), null));
      } else {
        writer.reuse(
            synthetic(
                new FileName(tableId, log.position(), file, FileName.Kind.PARQUET),
                first,
                file * 7919 % largestFiles));
      }
    }
    Run run = writer.finish();
    TableHead head = log.head();
    long epoch = head.route().epoch();
    Part part =
        new Part(
            tableId,
            head.route().engine(),
            epoch,
            epoch,
            head.definedAt(),
            head.version(),
            0,
            0,
            null,
            log.position(),
            run.rows(),
            "insert",
            0,
            new Edits(List.of(new Edit.Add(run, log.position()))).toBytes());
    Outcome outcome =
        Transport.await(
            catalog.commit(
                new Commit(
                    new CommitId(log.position(), tableId + firstFile), List.of(part), List.of()),
                TableHistory.deadline()));
    assertThat(outcome).isInstanceOf(Outcome.Committed.class);
    return outcome;
  }

  private Segment synthetic(FileName name, long first, long scattered) {
    syntheticNames.add(name.toString());
    long last = first + FILE_KEYS - 1;
    ByteBuf bounds = Unpooled.buffer();
    StoredBounds.write(new Bounds(first, last), 1, bounds);
    StoredBounds.write(new Bounds(first, last), 2, bounds);
    StoredBounds.write(new Bounds(scattered, scattered), 3, bounds);
    return new Segment(
        name,
        FILE_BYTES,
        0,
        0,
        0,
        FILE_KEYS,
        0,
        Values.toBytes(new Object[] {first}),
        Values.toBytes(new Object[] {last}),
        ByteBufUtil.getBytes(bounds));
  }

  private void plans(Connection connection) {
    time("read pruned by key", 2000, i -> expect(connection, "id = " + (realKey + i), 1));
    time(
        "read pruned by a column that rises with the key",
        2000,
        i -> expect(connection, "made BETWEEN " + (realKey + i) + " AND " + (realKey + i + 9), 10));
    // No file has this value, but it is within the bounds of almost every manifest.
    time(
        "read pruned by a scattered column",
        50,
        _ -> expect(connection, "amount = " + (largestFiles / 2 * 7919L % largestFiles), 0));
  }

  private static void expect(Connection connection, String condition, int rows)
      throws SQLException {
    assertThat(TextRows.of(connection, "SELECT * FROM t0 WHERE " + condition)).hasSize(rows);
  }

  private void update(Connection connection, int row) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      assertThat(statement.executeUpdate("UPDATE t0 SET amount = -2 WHERE id = " + (realKey + row)))
          .isOne();
    }
  }

  private void upkeep(Catalog catalog, BlobStore blobs) {
    FileStore store = new FileStore(blobs, new SharedCache(256 << 20));
    TableHistory history = new TableHistory(catalog, store);
    Upkeep upkeep = new Upkeep(history, store);
    long largest = largest(catalog);
    Runnable flush = () -> upkeep.flush(history.log(largest, 0, history.position()));
    time("flush of the largest table", 1, _ -> flush.run());
    time(
        "clean-up of all tables",
        1,
        _ -> {
          TableCleanUp.Swept swept =
              new TableCleanUp(catalog, new Listing(blobs)).sweep(history.position());
          assertThat(swept.tablesSkipped()).isZero();
          System.out.printf(
              "clean-up kept %,d names and deleted %,d%n", swept.kept(), swept.deleted());
        });
    addRun(catalog, store, largest, largestFiles, largestFiles / 3);
    time(
        "compaction of a third more files into the largest table",
        1,
        _ -> {
          flush.run();
          upkeep.compact(largest, history.position());
        });
    assertThat(
            Upkeep.needsCompaction(
                Checkpoint.of(history.log(largest, 0, history.position())).runs()))
        .isFalse();
  }

  private void console() throws IOException, InterruptedException {
    String login = cluster.endpoint().user() + ":" + cluster.endpoint().password();
    try (HttpClient client = HttpClient.newHttpClient()) {
      HttpRequest request =
          HttpRequest.newBuilder(
                  URI.create("http://127.0.0.1:" + directory.description().consolePort() + "/"))
              .header(
                  "Authorization",
                  "Basic " + Base64.getEncoder().encodeToString(login.getBytes(UTF_8)))
              .build();
      assertThat(client.send(request, HttpResponse.BodyHandlers.discarding()).statusCode())
          .isEqualTo(200);
    }
  }

  /** Shows clean-up the synthetic files as if they were stored. */
  private final class Listing extends MemoryStore {
    private final BlobStore stored;

    Listing(BlobStore stored) {
      this.stored = stored;
    }

    @Override
    public byte[] get(String name, int[] offsets, int[] lengths) {
      return stored.get(name, offsets, lengths);
    }

    @Override
    public List<String> list(String after, int limit) {
      return Stream.concat(
              stored.list(after, limit).stream(),
              syntheticNames.tailSet(after, false).stream().limit(limit))
          .sorted()
          .limit(limit)
          .toList();
    }

    @Override
    public void delete(String name) {
      assertThat(syntheticNames.contains(name)).as("%s is needed", name).isFalse();
      stored.delete(name);
    }
  }
}
