package turntable.system.scale;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.DoubleStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import picocli.CommandLine;
import turntable.bench.data.Dataset;
import turntable.bench.data.LedgerTable;
import turntable.bench.data.Loader;
import turntable.cli.cluster.ClusterDirectory;
import turntable.cli.cluster.FreePorts;
import turntable.cli.cluster.LocalSize;
import turntable.client.Endpoint;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.Transport;
import turntable.system.EmbeddedCluster;
import turntable.system.InterceptingTransport;

/**
 * Times the first read of cold Ledgerline tables through the endpoint, with a delay added to each
 * request to a blob node.
 */
public final class ColdReadBenchmark {
  private static final Duration DELAY = Duration.ofMillis(30);
  private static final int SAMPLED_TABLES = 120;

  private final AtomicLong requests = new AtomicLong();
  private volatile boolean delayed;

  private ColdReadBenchmark() {}

  /**
   * The arguments are a new directory, the number of tables, the rows of the largest, and all the
   * nodes' memory in megabytes.
   */
  public static void main(String[] arguments) throws IOException, SQLException {
    ClusterDirectory directory = new ClusterDirectory(Path.of(arguments[0]));
    directory.create(
        CommandLine.populateCommand(
                new LocalSize(), "--memory", arguments[3], "--blobs", "1", "--engines-b", "1")
            .describe(FreePorts.block()));
    new ColdReadBenchmark()
        .run(
            directory,
            new Dataset(
                "ledger", Integer.parseInt(arguments[1]), Long.parseLong(arguments[2]), 1, false));
  }

  private void run(ClusterDirectory directory, Dataset dataset) throws IOException, SQLException {
    List<LedgerTable> tables = dataset.tables();
    // Spread evenly over the orders of magnitude of size, so large tables count for far more than
    // their share.
    List<LedgerTable> sample =
        DoubleStream.iterate(
                1,
                number -> number < tables.size(),
                number ->
                    Math.max(number + 1, number * Math.pow(tables.size(), 1.0 / SAMPLED_TABLES)))
            .mapToObj(number -> tables.get((int) number - 1))
            .toList();
    try (EmbeddedCluster cluster = new EmbeddedCluster(directory.root(), Slow::new)) {
      Loader.ensure(cluster.endpoint(), dataset, _ -> {});
      cluster.endpoint().forEach(sample, _ -> {}, ColdReadBenchmark::addRuns);
    }
    try (Stream<Path> files = Files.walk(directory.root())) {
      System.out.printf(
          "%,d rows in %,d MB%n",
          tables.stream().mapToLong(LedgerTable::rows).sum(),
          files.mapToLong(file -> file.toFile().length()).sum() >> 20);
    }
    directory.description().nodes().stream()
        .filter(node -> node.name().startsWith("engine-a"))
        .forEach(node ->
            System.out.printf("%s caches in a share of %,d MB%n", node.name(), node.memoryMb()));
    delayed = true;
    for (int rows : new int[] {1, 100, 100_000}) {
      try (EmbeddedCluster cluster = new EmbeddedCluster(directory.root(), Slow::new);
          Connection connection = cluster.connect()) {
        for (LedgerTable other :
            tables.stream().filter(table -> !sample.contains(table)).limit(40).toList()) {
          read(connection, other, rows);
        }
        report(connection, sample, rows);
      }
    }
  }

  /** Large updates leave newer runs above the loaded one, as traffic does. */
  private static void addRuns(Connection connection, LedgerTable table) throws SQLException {
    if (table.number() % 2 == 0) {
      for (long rows : new long[] {50_000, 500}) {
        Endpoint.executeRetrying(
            connection,
            "UPDATE %s SET rev = rev + 1 WHERE id %% %d = 0"
                .formatted(table.qualifiedName(), Math.max(10, table.rows() / rows)));
      }
    }
  }

  private void report(Connection connection, List<LedgerTable> sample, int rows)
      throws SQLException {
    long before = requests.get();
    List<Double> millis = new ArrayList<>();
    for (LedgerTable table : sample) {
      millis.add(read(connection, table, rows));
    }
    String largest = "%.0f".formatted(millis.getFirst());
    Collections.sort(millis);
    System.out.printf(
        "First read of %,d rows in %d tables: median %.0f ms, 90th percentile %.0f, worst %.0f, the largest table %s; %.1f requests each%n",
        rows,
        millis.size(),
        millis.get(millis.size() / 2),
        millis.get(millis.size() * 9 / 10),
        millis.getLast(),
        largest,
        (double) (requests.get() - before) / millis.size());
  }

  private static double read(Connection connection, LedgerTable table, int rows)
      throws SQLException {
    long first = table.rows() / 3;
    long last = Math.min(table.rows(), first + rows - 1);
    String where =
        " FROM "
            + table.qualifiedName()
            + (rows == 1 ? " WHERE id = " + first : " WHERE id BETWEEN " + first + " AND " + last);
    long cents = 0;
    long start = System.nanoTime();
    try (Statement statement = connection.createStatement();
        ResultSet result =
            statement.executeQuery(
                rows > 100
                    ? "SELECT status, sum(amount) AS amount" + where + " GROUP BY 1"
                    : "SELECT *" + where)) {
      while (result.next()) {
        cents += result.getBigDecimal("amount").unscaledValue().longValueExact();
      }
    }
    double millis = (System.nanoTime() - start) / 1e6;
    assertThat(cents)
        .as(where)
        .isEqualTo(LongStream.rangeClosed(first, last).map(id -> table.row(id).cents()).sum());
    return millis;
  }

  private final class Slow extends InterceptingTransport {
    private final boolean engine;

    Slow(String node, Transport network) {
      super(network);
      this.engine = node.startsWith("engine");
    }

    @Override
    public <Q, R> CompletableFuture<R> call(
        Address to, Method<Q, R> method, Q request, Deadline deadline) {
      if (!delayed || !method.name().startsWith("blob.")) {
        return network.call(to, method, request, deadline);
      }
      requests.addAndGet(engine ? 1 : 0);
      return CompletableFuture.runAsync(
              () -> {}, CompletableFuture.delayedExecutor(DELAY.toMillis(), TimeUnit.MILLISECONDS))
          .thenCompose(_ -> network.call(to, method, request, deadline));
    }
  }
}
