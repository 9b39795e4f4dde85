import com.google.common.util.concurrent.MoreExecutors;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.ExpireSnapshots.CleanupLevel;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.jdbc.JdbcCatalog;
import org.apache.iceberg.types.Types;

static final Duration WARM_UP = Duration.ofSeconds(4);
static final Duration TIMED = Duration.ofSeconds(8);
// The library polls its worker threads every 10 ms, which is most of a small commit's time.
static final ExecutorService IN_PLACE = MoreExecutors.newDirectExecutorService();
static final int COMMITS_BETWEEN_EXPIRIES = 20;
static final Map<String, String> TUNED =
    Map.of(
        "commit.retry.num-retries", "1000",
        "commit.retry.min-wait-ms", "5",
        "commit.manifest.min-count-to-merge", "20",
        "commit.manifest.target-size-bytes", "262144",
        "write.metadata.previous-versions-max", "1");

/** Local files, never synced. */
static class LocalFiles implements FileIO {
  @Override
  public InputFile newInputFile(String path) {
    return org.apache.iceberg.Files.localInput(path);
  }

  @Override
  public OutputFile newOutputFile(String path) {
    return org.apache.iceberg.Files.localOutput(path);
  }

  @Override
  public void deleteFile(String path) {
    new File(path).delete();
  }
}

/**
 * Arguments: JDBC_URL DIRECTORY. Each commit adds one data file to one table. The data files are
 * only named, not written.
 */
void main(String[] arguments) throws Exception {
  try (JdbcCatalog catalog = new JdbcCatalog(_ -> new LocalFiles(), null, true)) {
    catalog.initialize(
        "run" + System.nanoTime(), Map.of("uri", arguments[0], "warehouse", arguments[1], "clients", "16"));
    for (int writers : List.of(1, 16)) {
      measure(catalog, "defaults", Map.of(), writers);
      measure(catalog, "tuned", TUNED, writers);
    }
  }
}

void measure(JdbcCatalog catalog, String name, Map<String, String> settings, int writers) throws Exception {
  TableIdentifier id = TableIdentifier.of("bench", name + writers);
  Schema schema = new Schema(Types.NestedField.required(1, "id", Types.LongType.get()));
  catalog.createTable(id, schema, PartitionSpec.unpartitioned(), settings);
  long from = System.nanoTime() + WARM_UP.toNanos();
  long until = from + TIMED.toNanos();
  Queue<Long> waits = new ConcurrentLinkedQueue<>();
  LongAdder failed = new LongAdder();
  Callable<Void> writer = () -> {
    Table table = catalog.loadTable(id);
    for (int commit = 1; System.nanoTime() < until; commit++) {
      long start = System.nanoTime();
      try {
        append(table, !settings.isEmpty());
        if (System.nanoTime() > from) {
          waits.add(System.nanoTime() - start);
        }
      } catch (CommitFailedException _) {
        failed.add(System.nanoTime() > from ? 1 : 0);
      }
      if (!settings.isEmpty() && commit % COMMITS_BETWEEN_EXPIRIES == 0) {
        table.expireSnapshots().expireOlderThan(System.currentTimeMillis()).cleanupLevel(CleanupLevel.NONE).commit();
      }
    }
    return null;
  };
  try (ExecutorService threads = Executors.newCachedThreadPool()) {
    for (Future<Void> done : threads.invokeAll(Collections.nCopies(writers, writer))) {
      done.get();
    }
  }
  List<Long> sorted = waits.stream().sorted().toList();
  IO.println(
      "iceberg %s, %d writers: %d commits/s, p99 %.0f ms, %d failed"
          .formatted(
              name, writers, sorted.size() / TIMED.toSeconds(), sorted.get(sorted.size() * 99 / 100) / 1e6, failed.sum()));
}

void append(Table table, boolean tuned) {
  AppendFiles append = table.newAppend();
  if (tuned) {
    append.scanManifestsWith(IN_PLACE).writeManifestsWith(IN_PLACE, 1);
  }
  append
      .appendFile(
          DataFiles.builder(table.spec())
              .withPath(table.location() + "/" + UUID.randomUUID() + ".parquet")
              .withFileSizeInBytes(500)
              .withRecordCount(1)
              .build())
      .commit();
}
