package turntable.system.lake;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import turntable.system.Manual;
import turntable.system.Polling;
import turntable.system.ProcessCluster;
import turntable.system.TextRows;
import turntable.system.protocol.Psql;

/** A lake is adopted while its writer runs, clients read and nodes fail, and then by the README. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
final class AdoptionFaultsTest {
  @TempDir static Path directory;
  @AutoClose static Lake lake;
  @AutoClose static ProcessCluster cluster;

  /** Each batch has ten rows, and they are committed in order from 0. */
  private static final String STATE =
      "SELECT count(*), max(batch), sum(batch), sum(n) FROM lake.events";

  private final AtomicBoolean reading = new AtomicBoolean(true);
  private final AtomicLong newestSeen = new AtomicLong();
  private final AtomicLong reads = new AtomicLong();

  @BeforeAll
  static void start() throws Exception {
    lake = new Lake(directory);
    cluster = new ProcessCluster(directory.resolve("run"), Lake.KEYS);
  }

  private void read() {
    while (reading.get()) {
      try (Connection connection = cluster.connect()) {
        while (reading.get()) {
          long least = newestSeen.get();
          List<Long> row =
              TextRows.of(connection, STATE).getFirst().stream().map(Long::valueOf).toList();
          long last = row.get(1);
          assertThat(row)
              .containsExactly(10 * (last + 1), last, 5 * last * (last + 1), 45 * (last + 1));
          assertThat(last).isGreaterThanOrEqualTo(least);
          newestSeen.accumulateAndGet(last, Math::max);
          reads.incrementAndGet();
          LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
        }
      } catch (SQLException e) {
        assertThat(e.getSQLState()).as(e.getMessage()).matches("40001|08...|57P0.");
      }
    }
  }

  private void awaitProgress(List<Future<?>> readers) {
    long before = newestSeen.get();
    Polling.until(() -> newestSeen.get() > before + 2 || readers.stream().anyMatch(Future::isDone));
  }

  @Test
  void readersSeeWholeSnapshotsInOrderAndATakeOverMissesNone() throws Exception {
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      lake.run("create('lake.events', batch(0))");
      lake.run("(appender := Appender('lake.events'))");
      lake.adopt(cluster, "*").checked();
      List<Future<?>> readers = List.of(threads.submit(this::read), threads.submit(this::read));
      long batches;
      try {
        awaitProgress(readers);
        String[] killed = {"controller-1", "engine-a-1", "catalog-1"};
        cluster.signal("KILL", killed);
        for (String node : killed) {
          cluster.turntable("node", "start", node).checked();
        }
        awaitProgress(readers);
        cluster.turntable("migrate", "--to", "b").checked();
        cluster.signal("STOP", "controller-1");
        // The command moves the table too, beside a controller that wakes with an old look.
        lake.adopt(cluster, "*").checked();
        cluster.signal("CONT", "controller-1");
        awaitProgress(readers);
        assertThat(cluster.turntable("adopt", "--take-over", "--tables", "events").output())
            .contains("stop the writers");
        batches = Long.parseLong(lake.run("appender.stop()"));
        cluster.turntable("adopt", "--take-over", "--tables", "events").checked();
      } finally {
        reading.set(false);
      }
      for (Future<?> reader : readers) {
        reader.get();
      }
      Psql.query(cluster, "DELETE FROM lake.events WHERE n > 0");
      assertThat(Psql.query(cluster, "SELECT count(*), max(batch) FROM lake.events"))
          .isEqualTo((batches + 1) + "|" + batches);
      assertThat(
              Psql.query(
                  cluster, "SELECT engine FROM turntable.routes WHERE table_name = 'events'"))
          .isEqualTo("b");
      System.out.printf("%d reads during %d commits of the source%n", reads.get(), batches);
    }
  }

  @Test
  void aFolderThatReturnsToAnEarlierListingIsFollowed() throws Exception {
    lake.run("[put(f'back/{n}.parquet', batch(n)) for n in range(2)]");
    String[] adopt = {"adopt", "--location", "file://" + directory + "/back", "--as", "back"};
    cluster.turntable(adopt).checked();
    String watched = "SELECT lag_seconds >= 0 FROM turntable.adopted WHERE table_name = 'back'";
    Polling.until(() -> Psql.query(cluster, watched).equals("t"));
    cluster.signal("STOP", "controller-1");
    try {
      Path aside = Files.move(directory.resolve("back/1.parquet"), directory.resolve("aside"));
      cluster.turntable(adopt).checked();
      Files.move(aside, directory.resolve("back/1.parquet"));
    } finally {
      cluster.signal("CONT", "controller-1");
    }
    Polling.until(() -> Psql.query(cluster, "SELECT count(*) FROM back").equals("20"));
  }

  /** It is here to share the lake and the cluster, which its first command finds running. */
  @Test
  @Order(Order.DEFAULT + 1)
  void theCommandsOfTheReadmeWork() throws Exception {
    lake.run("create('sales.orders', pa.table({'id': [1, 2, 3]}))");
    Map<String, String> variables = new HashMap<>(Lake.KEYS);
    variables.put("CATALOG", lake.server().catalog());
    variables.put("S3_ENDPOINT", lake.server().bucket().endpoint());
    String port = cluster.environment().get("PGPORT");
    String commands = Manual.commands("README.md").replace("--port 6400", "--port " + port);

    assertThat(Manual.run(commands, directory, variables))
        .containsPattern("payments +\\| b")
        .contains("DELETE 1");
    assertThat(Psql.query(cluster, "SELECT sum(id) FROM sales.orders")).isEqualTo("5");
    assertThat(
            Psql.query(cluster, "SELECT engine FROM turntable.routes WHERE table_name = 'orders'"))
        .isEqualTo("b");
  }
}
