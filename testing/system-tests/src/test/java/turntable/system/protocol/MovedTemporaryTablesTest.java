package turntable.system.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.Transport;
import turntable.proxy.move.Balance;
import turntable.system.EmbeddedCluster;
import turntable.system.TextRows;

class MovedTemporaryTablesTest {
  private final CompletableFuture<Boolean> accepted = new CompletableFuture<>();
  private final CompletableFuture<Boolean> resumed = new CompletableFuture<>();
  private volatile boolean inviting;

  @Test
  void aSessionNeverGoesOnWithoutItsTemporaryTable(@TempDir Path root) throws Exception {
    try (EmbeddedCluster cluster =
            new EmbeddedCluster(
                root, (name, network) -> name.equals("proxy-2") ? new Taker(network) : network);
        Connection session = connectThroughFirst(cluster)) {
      session.createStatement().execute("CREATE TABLE t AS SELECT generate_series(1, 100) id");
      session.createStatement().execute("CREATE TEMP TABLE t AS SELECT generate_series(1, 3) id");
      inviting = true;
      try {
        accepted.get(1, TimeUnit.MINUTES);
        // The socket follows the answer, and nothing outside the proxies shows when.
        Thread.sleep(500);
        cluster.stop("proxy-1");
        cluster.start("proxy-1");
      } finally {
        resumed.complete(true);
      }
      try {
        assertThat(session.createStatement().executeUpdate("DELETE FROM t")).isEqualTo(3);
      } catch (SQLException ended) {
        assertThat(ended.getSQLState()).isIn("57P01", "08006");
      }
      try (Connection other = cluster.connect("proxy-1")) {
        assertThat(TextRows.of(other, "SELECT count(*) FROM t")).containsExactly(List.of("100"));
      }
    }
  }

  /** A session on a proxy's own port would not move. */
  private static Connection connectThroughFirst(EmbeddedCluster cluster) throws SQLException {
    cluster.stop("proxy-2");
    Connection session = cluster.connect();
    cluster.start("proxy-2");
    return session;
  }

  /** Asks for sessions, and stalls once it has agreed to take one. */
  private final class Taker implements Transport {
    private final Transport network;

    Taker(Transport network) {
      this.network = network;
    }

    @Override
    public <Q, R> CompletableFuture<R> call(
        Address to, Method<Q, R> method, Q request, Deadline deadline) {
      return accepted.isDone()
          ? resumed.thenCompose(_ -> network.call(to, method, request, deadline))
          : network.call(to, method, request, deadline);
    }

    @Override
    public <Q> void send(Address to, Method<Q, ?> method, Q request) {
      if (inviting && request instanceof Balance.Load(var self, _)) {
        network.send(to, Balance.TELL, new Balance.Load(self, -100));
      } else {
        network.send(to, method, request);
      }
    }

    @Override
    public <Q, R> void serve(Method<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
      network.serve(
          method,
          method.name().equals("proxy.offer-session")
              ? offer -> handler.apply(offer).whenComplete((_, _) -> accepted.complete(true))
              : handler);
    }
  }
}
