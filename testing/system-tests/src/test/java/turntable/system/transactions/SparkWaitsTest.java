package turntable.system.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import turntable.system.ProcessCluster;
import turntable.system.Shell;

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
          ProcessHandle.of(cluster.node("spark-worker-1").get("pid").asLong())
              .orElseThrow()
              .children()
              .findFirst()
              .orElseThrow();
      cluster.signal("STOP", "spark-worker-1");
      try {
        Shell.run(Map.of(), List.of("kill", "-STOP", String.valueOf(executor.pid()))).checked();
        // The first meets a frozen executor, and the others none.
        requireSoon(client, "error 40001");
        requireSoon(client, "error 40001");
        client.must("SET turntable.batch = auto", "SET turntable.batch_rows = 10000");
        requireSoon(client, "50000");
      } finally {
        executor.destroyForcibly();
        cluster.signal("CONT", "spark-worker-1");
      }
    }
  }

  private static void requireSoon(Client client, String answer) {
    assertThat(CompletableFuture.supplyAsync(() -> client.run(COUNT), Thread::startVirtualThread))
        .succeedsWithin(Duration.ofSeconds(10))
        .isEqualTo(answer);
  }
}
