package turntable.system.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import turntable.engineapi.ReadBatch;
import turntable.engineapi.Request;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.RpcException;
import turntable.net.Transport;
import turntable.system.EmbeddedCluster;

/** A statement that seems to end each node it reaches. */
class FatalStatementTest {
  private static final String BATCHED = "SELECT id + 1 FROM t";
  private static final int RUNS_TO_LEARN = 3;

  private final AtomicInteger deathsToCome = new AtomicInteger();

  @Test
  void itSurvivesOneNodeButGoesNoFurtherThanTwo(@TempDir Path root) throws SQLException {
    try (EmbeddedCluster cluster = new EmbeddedCluster(root, (_, network) -> new Dying(network));
        Connection connection = cluster.connect();
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE TABLE t (id int PRIMARY KEY); SET turntable.result_cache = off");
      for (int run = 0; run < RUNS_TO_LEARN; run++) {
        statement.execute(BATCHED);
      }
      for (String sql : List.of(BATCHED, "SELECT * FROM t", "DELETE FROM t")) {
        deathsToCome.set(1);
        statement.execute(sql);
        deathsToCome.set(1_000);
        assertThatThrownBy(() -> statement.execute(sql))
            .hasMessageContaining("two engine nodes failed")
            .isInstanceOfSatisfying(
                SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("40001"));
        assertThat(deathsToCome).hasValue(998);
      }
    }
  }

  /** Drops the connection under clients' statements, and keeps the last victim from coming back. */
  private final class Dying implements Transport {
    private final Transport network;
    private volatile Object victim = "none";

    Dying(Transport network) {
      this.network = network;
    }

    @Override
    public <Q, R> CompletableFuture<R> call(
        Address to, Method<Q, R> method, Q message, Deadline deadline) {
      boolean dying = deathsToCome.get() > 0;
      if (dying
          && (message instanceof ReadBatch
              || (message instanceof Request request && isAClients(request.work())))) {
        deathsToCome.decrementAndGet();
        victim = to;
      } else if (!dying || deathsToCome.get() % 2 == 0 || !to.equals(victim)) {
        return network.call(to, method, message, deadline);
      }
      return CompletableFuture.failedFuture(
          new RpcException(RpcException.Reason.DISCONNECTED, "the node died"));
    }

    private static boolean isAClients(Request.Work work) {
      return work instanceof Request.Write
          || (work instanceof Request.Read read && read.purpose() == Request.Purpose.CLIENT);
    }

    @Override
    public <Q> void send(Address to, Method<Q, ?> method, Q request) {
      network.send(to, method, request);
    }

    @Override
    public <Q, R> void serve(Method<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
      network.serve(method, handler);
    }
  }
}
