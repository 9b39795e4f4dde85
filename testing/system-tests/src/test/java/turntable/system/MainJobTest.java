package turntable.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The main job and a restart, on separate processes and through the command alone. */
class MainJobTest {
  @TempDir Path directory;

  private static String bench(ProcessCluster cluster, String options) {
    return Shell.run(
            cluster.environment(),
            ProcessCluster.command(
                ("bench --tables 60 --rows 20000 --connections 40 --rate 100 --warm-up 2 --before 3 --after 2 --job-seconds 1 "
                        + options)
                    .split(" ", -1)))
        .checked();
  }

  @Test
  void everyTableMovesUnderTrafficAndEngineACanBeStopped() {
    try (ProcessCluster cluster = new ProcessCluster(directory)) {
      assertThat(bench(cluster, "--seed 1")).contains("PASSED");
      assertThat(
              cluster
                  .client(
                      "psql", "-Atc", "SELECT engine, count(*) FROM turntable.routes GROUP BY 1")
                  .checked())
          .isEqualTo("b|61\n");
      cluster.signal("KILL", "engine-a-1", "engine-a-2");
      assertThat(bench(cluster, "--seed 2 --move none")).contains("PASSED");
    }
  }

  @Test
  void acknowledgedWritesSurviveKillingEveryNode() throws Exception {
    try (ProcessCluster cluster = new ProcessCluster(directory)) {
      cluster
          .client(
              "psql",
              "-c",
              "CREATE TABLE on_a (id bigint PRIMARY KEY)",
              "-c",
              "CREATE TABLE on_b (id bigint PRIMARY KEY)",
              "-c",
              "ALTER TABLE on_b SET ENGINE b")
          .checked();
      Set<Long> acknowledged = ConcurrentHashMap.newKeySet();
      AtomicLong ids = new AtomicLong();
      CountDownLatch enough = new CountDownLatch(1_000);
      ExecutorService writers = Executors.newVirtualThreadPerTaskExecutor();
      try {
        for (int writer = 0; writer < 8; writer++) {
          writers.execute(() -> insertUntilCutOff(cluster, ids, acknowledged, enough));
        }
        boolean reached = enough.await(2, TimeUnit.MINUTES);
        cluster.signal(
            "KILL",
            cluster
                .status()
                .get("nodes")
                .valueStream()
                .map(node -> node.get("name").asText())
                .toArray(String[]::new));
        assertThat(reached).isTrue();
        writers.close();
      } finally {
        // They would write for ever if the kill had failed.
        writers.shutdownNow();
      }
      cluster.turntable("down").checked();
      assertThat(
              cluster
                  .status()
                  .get("nodes")
                  .valueStream()
                  .map(node -> node.get("up"))
                  .noneMatch(JsonNode::asBoolean))
          .isTrue();
      cluster.turntable("up", "--detach").checked();
      assertThat(
              cluster
                  .client("psql", "-Atc", "SELECT id FROM on_a UNION ALL SELECT id FROM on_b")
                  .checked()
                  .lines()
                  .map(Long::valueOf))
          .doesNotHaveDuplicates()
          .containsAll(acknowledged);
    }
  }

  private static void insertUntilCutOff(
      ProcessCluster cluster, AtomicLong ids, Set<Long> acknowledged, CountDownLatch counted) {
    try (Connection connection = cluster.connect();
        Statement statement = connection.createStatement()) {
      while (true) {
        long id = ids.incrementAndGet();
        statement.execute(
            "INSERT INTO " + (id % 2 == 0 ? "on_a" : "on_b") + " VALUES (" + id + ")");
        acknowledged.add(id);
        counted.countDown();
      }
    } catch (SQLException _) {
      // The cluster was killed.
    }
  }
}
