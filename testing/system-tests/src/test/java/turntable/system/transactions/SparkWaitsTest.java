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
          COUNT);
      cluster.turntable("restart", "spark-worker-1").checked();
      assertThat(client.run(COUNT)).isEqualTo("50000");

      ProcessHandle executor =
          processOf(cluster, "spark-worker-1").children().findFirst().orElseThrow();
      freezeBatchNodeUnderAJob(cluster, client, executor);
      assertThat(client.must(COUNT)).isEqualTo("50000");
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

  /** The executor is frozen first, so that the job is still running. */
  private static void freezeBatchNodeUnderAJob(
      ProcessCluster cluster, Client client, ProcessHandle executor) throws SQLException {
    ProcessHandle node = processOf(cluster, "batch-1");
    try (Client other = new Client(cluster.connect())) {
      signal("STOP", executor);
      CompletableFuture<String> job = client.start(COUNT);
      while (other.must("SELECT count(*) FROM turntable.batch_jobs WHERE tasks > 0").equals("0")) {
        assertThat(job).isNotDone();
      }
      signal("STOP", node);
      requireSoon(job, "error 40001");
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
