package turntable.system.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import turntable.bench.Bench;
import turntable.bench.BenchOptions;
import turntable.bench.Report;
import turntable.cli.cluster.ClusterDirectory;
import turntable.cli.cluster.LocalCluster;
import turntable.cli.cluster.NodeDescription;
import turntable.client.Endpoint;
import turntable.net.Deadline;
import turntable.system.EmbeddedCluster;
import turntable.system.Server;
import turntable.system.TextRows;

/** Each node in turn is closed and started again under the benchmark's checked traffic. */
class RollingRestartTest {
  private static final int WRITERS = 4;

  @TempDir Path root;

  private final AtomicLong ids = new AtomicLong();
  private final AtomicBoolean running = new AtomicBoolean(true);

  @Test
  void losesNoStatement() throws Exception {
    try (EmbeddedCluster cluster = new EmbeddedCluster(root);
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      cluster.client("psql", "-c", "CREATE TABLE appended (id bigint)").checked();
      BenchOptions options =
          CommandLine.populateCommand(
              new BenchOptions(),
              "--tables=10",
              "--rows=2000",
              "--connections=20",
              "--rate=100",
              "--warm-up=0",
              "--before=1",
              "--after=1",
              "--job-seconds=0",
              "--seed=1");

      List<Future<Boolean>> writers = new ArrayList<>();
      Report report;
      try {
        for (int i = 0; i < WRITERS; i++) {
          writers.add(threads.submit(() -> append(cluster)));
        }
        report =
            new Bench(cluster.endpoint(), options)
                .run(() -> {
                  for (NodeDescription node : cluster.description().nodes()) {
                    cluster.stop(node.name());
                    cluster.start(node.name());
                    awaitMoreTraffic();
                  }
                });
      } finally {
        running.set(false);
      }
      for (Future<Boolean> writer : writers) {
        writer.get();
      }

      assertThat(report.text()).contains("PASSED");
      assertThat(report.unserved()).as(report.text()).isZero();
      assertThat(
              cluster
                  .client("psql", "-Atc", "SELECT count(*), count(DISTINCT id) FROM appended")
                  .checked())
          .isEqualTo(ids + "|" + ids + "\n");
    }
  }

  @Test
  void aProxyThatGetsSigtermLetsAnOpenTransactionCommit() throws Exception {
    new ClusterDirectory(root).create(Layouts.smallest());
    try (EmbeddedCluster cluster = new EmbeddedCluster(root)) {
      LocalCluster processes = new LocalCluster(cluster.directory());
      NodeDescription proxy = cluster.description().node("proxy-1");
      cluster.stop(proxy.name());
      try {
        processes.start(proxy);
        try (Connection idle = cluster.connect();
            Connection busy = cluster.connect();
            Statement statement = busy.createStatement()) {
          statement.execute("CREATE TABLE appended (id bigint)");
          statement.execute("BEGIN; INSERT INTO appended VALUES (1)");

          processes.process(proxy).orElseThrow().destroy();
          assertThatThrownBy(
                  () -> {
                    while (true) {
                      TextRows.of(idle, "SELECT 1");
                    }
                  })
              .isInstanceOfSatisfying(
                  SQLException.class,
                  e -> assertThat(Endpoint.isHandOver(e)).as(e.toString()).isTrue());

          statement.execute("INSERT INTO appended VALUES (2); COMMIT");
        }
      } finally {
        processes.stop(List.of(proxy));
      }
      cluster.start(proxy.name());
      assertThat(cluster.client("psql", "-Atc", "SELECT sum(id) FROM appended").checked())
          .isEqualTo("3\n");
    }
  }

  private void awaitMoreTraffic() {
    long enough = ids.get() + 10 * WRITERS;
    Deadline deadline = Deadline.after(Duration.ofMinutes(1));
    while (ids.get() < enough) {
      assertThat(deadline.passed()).as("the writers have stopped").isFalse();
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
    }
  }

  /**
   * Follows the runbook, into a table with no key, where a statement that ran twice would show. Any
   * other error fails the test.
   */
  private boolean append(Server cluster) throws Exception {
    for (long id = ids.incrementAndGet(); ; ) {
      try (Connection connection = connect(cluster);
          Statement statement = connection.createStatement()) {
        while (true) {
          statement.execute("INSERT INTO appended VALUES (" + id + ")");
          if (!running.get()) {
            return true;
          }
          Thread.sleep(10);
          id = ids.incrementAndGet();
        }
      } catch (SQLException e) {
        if (!Endpoint.isRefusal(e) && !Endpoint.isHandOver(e)) {
          throw e;
        }
      }
    }
  }

  /** A proxy that is stopping may drop a client that has not yet logged in. */
  private static Connection connect(Server cluster) throws SQLException {
    try {
      return cluster.connect();
    } catch (SQLException _) {
      return cluster.connect();
    }
  }
}
