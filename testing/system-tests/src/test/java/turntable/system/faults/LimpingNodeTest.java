package turntable.system.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import turntable.engineapi.EngineProtocol;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.Transport;
import turntable.system.EmbeddedCluster;

final class LimpingNodeTest {
  private static final int TABLES = 16;
  private static final Executor LATER =
      CompletableFuture.delayedExecutor(300, TimeUnit.MILLISECONDS);

  private final AtomicBoolean slow = new AtomicBoolean();
  private final AtomicInteger statements = new AtomicInteger();

  /** Delays the answers that a node gets from others, and counts the statements that it is sent. */
  private final class SlowLink implements Transport {
    private final Transport network;

    SlowLink(Transport network) {
      this.network = network;
    }

    @Override
    public <Q, R> CompletableFuture<R> call(
        Address to, Method<Q, R> method, Q request, Deadline deadline) {
      CompletableFuture<R> reply = network.call(to, method, request, deadline);
      return slow.get() ? reply.thenApplyAsync(Function.identity(), LATER) : reply;
    }

    @Override
    public <Q> void send(Address to, Method<Q, ?> method, Q request) {
      network.send(to, method, request);
    }

    @Override
    public <Q, R> void serve(Method<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
      network.serve(
          method,
          request -> {
            statements.addAndGet(method.equals(EngineProtocol.RUN) ? 1 : 0);
            return handler.apply(request);
          });
    }
  }

  @Test
  void anEngineNodeOnASlowLinkLosesItsTablesAndNoRow(@TempDir Path root) throws Exception {
    try (EmbeddedCluster cluster =
            new EmbeddedCluster(
                root,
                (name, network) -> name.equals("engine-a-1") ? new SlowLink(network) : network);
        Connection connection = cluster.connect();
        Statement sql = connection.createStatement()) {
      for (int i = 0; i < TABLES; i++) {
        sql.execute("CREATE TABLE t" + i + " AS SELECT 0 AS n");
      }
      incrementAll(sql, 1);
      assertThat(statements).hasPositiveValue();

      slow.set(true);
      Deadline deadline = Deadline.after(Duration.ofSeconds(30));
      while (number(
              sql, "SELECT count(*) FROM turntable.nodes WHERE limping AND name = 'engine-a-1'")
          == 0) {
        assertThat(deadline.passed()).isFalse();
        Thread.sleep(100);
      }
      statements.set(0);
      incrementAll(sql, 2);
      assertThat(statements).hasValue(0);
    }
  }

  private static void incrementAll(Statement sql, int expected) throws SQLException {
    for (int i = 0; i < TABLES; i++) {
      assertThat(number(sql, "UPDATE t" + i + " SET n = n + 1 RETURNING n")).isEqualTo(expected);
    }
  }

  private static int number(Statement sql, String query) throws SQLException {
    try (ResultSet rows = sql.executeQuery(query)) {
      rows.next();
      return rows.getInt(1);
    }
  }
}
