package turntable.system.transactions;

import static org.assertj.core.api.Assertions.assertThat;
import static turntable.system.transactions.SparkClusterTest.signal;

import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import turntable.system.ProcessCluster;

/** A Spark cluster with one worker, and the time limits that users get. It runs with -Pspark. */
@EnabledIfSystemProperty(named = "turntable.engines", matches = ".+")
class SparkWaitsTest {
  private static final String COUNT = "SELECT count(*) FROM t";
  private static final String WRITE = "UPDATE t SET id = id + 1";

  @Test
  void aRestartFailsNoJobAndAFailureHoldsNoneForOverTenSeconds(@TempDir Path root)
      throws SQLException {
    try (ProcessCluster cluster =
            new ProcessCluster(
                root,
                "--proxies=1",
                "--engines-a=1",
                "--engines-b=1",
                "--catalogs=1",
                "--blobs=1",
                "--spark-workers=1");
        Client client = new Client(cluster.connect())) {
      client.must(
          "CREATE TABLE t AS SELECT generate_series(1, 50000) id",
          "ALTER TABLE t SET ENGINE b",
          "SET turntable.batch = on",
          COUNT,
          WRITE);
      cluster.turntable("restart", "spark-worker-1").checked();
      assertThat(client.run(COUNT)).isEqualTo("50000");

      ProcessHandle executor =
          processOf(cluster, "spark-worker-1").children().findFirst().orElseThrow();
      freezeBatchNodeUnderJobs(cluster, client, executor);
      assertThat(client.must(COUNT)).isEqualTo("50000");
      assertThat(client.must("SET turntable.engine = a", "SELECT min(id) FROM t"))
          .as("the refused write had no effect")
          .isEqualTo("2");
      client.must("RESET turntable.engine");
      assertThat(executor.isAlive()).as("the executor outlasts the batch node's pause").isTrue();

      cluster.signal("STOP", "spark-worker-1");
      try {
        signal("STOP", executor);
        // The first meets a frozen executor, and the others none.
        requireSoon(client.start(COUNT), "error 40001");
        requireSoon(client.start(COUNT), "error 40001");
        client.must("SET turntable.batch = auto", "SET turntable.batch_rows = 10000");
        requireSoon(client.start(COUNT), "50000");
      } finally {
        executor.destroyForcibly();
        cluster.signal("CONT", "spark-worker-1");
      }
    }
  }

  /** The executor is frozen first, so that the jobs are still running. */
  private static void freezeBatchNodeUnderJobs(
      ProcessCluster cluster, Client client, ProcessHandle executor) throws SQLException {
    ProcessHandle node = processOf(cluster, "batch-1");
    try (Client other = new Client(cluster.connect());
        Client writer = new Client(cluster.connect())) {
      writer.must("SET turntable.batch = on");
      signal("STOP", executor);
      CompletableFuture<String> write = writer.start(WRITE);
      CompletableFuture<String> job = client.start(COUNT);
      while (!other.must("SELECT count(*) FROM turntable.batch_jobs WHERE tasks > 0").equals("2")) {
        assertThat(job).isNotDone();
        assertThat(write).isNotDone();
      }
      signal("STOP", node);
      requireSoon(
          job.thenCombine(write, (read, written) -> read + ", " + written),
          "error 40001, error 40001");
    } finally {
      signal("CONT", executor);
      signal("CONT", node);
    }
  }

  private static ProcessHandle processOf(ProcessCluster cluster, String node) {
    return ProcessHandle.of(cluster.node(node).get("pid").asLong()).orElseThrow();
  }

  private static void requireSoon(CompletableFuture<String> job, String answer) {
    assertThat(job).succeedsWithin(Duration.ofSeconds(10)).isEqualTo(answer);
  }
}
