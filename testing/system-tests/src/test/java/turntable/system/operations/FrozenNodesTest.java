package turntable.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import turntable.cli.cluster.SessionWatch;
import turntable.client.Endpoint;
import turntable.client.Move;
import turntable.system.ProcessCluster;

/** An operator's command ends, though a node that it needs has frozen. */
class FrozenNodesTest {
  private static final Duration NOT_FOR_EVER = Duration.ofSeconds(90);

  @Test
  void neitherMigrateNorRestartWaitsForOne(@TempDir Path root) throws SQLException {
    try (ProcessCluster cluster =
        new ProcessCluster(
            root, "--catalogs=1", "--blobs=1", "--engines-a=1", "--engines-b=1", "--proxies=1")) {
      Endpoint endpoint = Endpoint.fromEnvironment(cluster.environment());
      cluster.signal("STOP", "controller-1");
      try (Connection connection = endpoint.connect()) {
        Endpoint.executeRetrying(connection, "CREATE TABLE t (id int)");
        Endpoint.executeRetrying(connection, "CALL turntable.migrate('b', '*')");
      }
      assertThat(failureOfFollowing(endpoint, () -> {}))
          .succeedsWithin(NOT_FOR_EVER)
          .asString()
          .contains("no controller");

      Connection watched =
          SessionWatch.connect(endpoint, endpoint.database(), Duration.ofSeconds(2));
      FutureTask<Boolean> longCommand =
          new FutureTask<>(() -> watched.createStatement().execute("SELECT pg_sleep(600)"));
      CompletableFuture<String> cutOff =
          failureOfFollowing(
              endpoint,
              () -> {
                cluster.signal("STOP", "proxy-1");
                Thread.startVirtualThread(longCommand);
              });
      assertThat(
              CompletableFuture.supplyAsync(
                  () -> cluster.turntable("restart", "controller-1").checked(),
                  Thread::startVirtualThread))
          .succeedsWithin(NOT_FOR_EVER);
      assertThat(cutOff).succeedsWithin(NOT_FOR_EVER).asString().startsWith("08");
      assertThat(longCommand)
          .failsWithin(NOT_FOR_EVER)
          .withThrowableOfType(ExecutionException.class)
          .havingCause()
          .hasFieldOrPropertyWithValue("SQLState", "08006");
      cluster.signal("CONT", "proxy-1");
    }
  }

  private static CompletableFuture<String> failureOfFollowing(
      Endpoint endpoint, Runnable atEachReport) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return Move.follow(endpoint, _ -> atEachReport.run(), Duration.ofSeconds(2)).state();
          } catch (SQLException failure) {
            return failure.getSQLState() + " " + failure.getMessage();
          }
        },
        Thread::startVirtualThread);
  }
}
