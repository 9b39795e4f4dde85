package turntable.system.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import turntable.engineapi.EngineProtocol;
import turntable.engineapi.Request;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.Transport;
import turntable.system.EmbeddedCluster;
import turntable.system.TextRows;
import turntable.system.WatchedTransport;

class CoachingTest {
  private static final int TABLES = 20;
  private static final String NEW_NODE = "engine-a-2";

  private final Queue<Request.Work> arrived = new ConcurrentLinkedQueue<>();

  @Test
  void aNewEngineNodeFirstGetsRepeatsThatHaveNoEffect(@TempDir Path directory) throws Exception {
    try (EmbeddedCluster cluster = new EmbeddedCluster(directory, this::watch);
        Connection connection = cluster.connect();
        Statement statement = connection.createStatement()) {
      cluster.stop(NEW_NODE);
      for (int i = 0; i < TABLES; i++) {
        statement.execute(
            "CREATE TABLE t%d (k int PRIMARY KEY, n int); INSERT INTO t%1$d VALUES (1, 0)"
                .formatted(i));
      }
      var started = CompletableFuture.runAsync(() -> cluster.start(NEW_NODE));
      int rounds = 0;
      for (; arrived.stream().noneMatch(Request.Write.class::isInstance); rounds++) {
        for (int i = 0; i < TABLES; i++) {
          statement.execute("UPDATE t" + i + " SET n = n + 1 WHERE k = 1");
        }
      }
      started.join();

      assertThat(arrived.peek())
          .isInstanceOfSatisfying(
              Request.Read.class,
              read -> assertThat(read.purpose()).isEqualTo(Request.Purpose.REHEARSAL));
      for (int i = 0; i < TABLES; i++) {
        assertThat(TextRows.of(connection, "SELECT n FROM t" + i))
            .containsExactly(List.of(String.valueOf(rounds)));
      }
    }
  }

  private Transport watch(String node, Transport network) {
    return !node.equals(NEW_NODE)
        ? network
        : new WatchedTransport(network, arrived::add) {
          @Override
          @SuppressWarnings("unchecked")
          public <Q, R> CompletableFuture<R> call(
              Address to, Method<Q, R> method, Q request, Deadline deadline) {
            // Its peer seems busy, however slow this machine is.
            return method.equals(EngineProtocol.STATEMENTS)
                ? CompletableFuture.completedFuture((R) (Long) System.nanoTime())
                : network.call(to, method, request, deadline);
          }
        };
  }
}
