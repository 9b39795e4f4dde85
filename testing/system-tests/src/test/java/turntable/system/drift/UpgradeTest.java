package turntable.system.drift;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import turntable.demo.FaultyEngineB;
import turntable.engineapi.witness.Trial;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.Transport;
import turntable.system.EmbeddedCluster;
import turntable.system.indexes.InterceptingTransport;
import turntable.system.simulation.InVirtualTime;

/** A pass counts only for the builds of engine B that gave it. */
@InVirtualTime
class UpgradeTest {
  private static final String UPGRADED = "engine-b-2";

  private final FaultyEngineB fault = new FaultyEngineB();
  private final CompletableFuture<Boolean> held = new CompletableFuture<>();
  private volatile boolean upgraded;
  private volatile @Nullable Address leaving;

  private Transport wrap(String node, Transport network) {
    if (!upgraded || !node.equals(UPGRADED)) {
      return network;
    }
    Transport faulty = fault.apply(node, network);
    return new Transport() {
      @Override
      public <Q, R> CompletableFuture<R> call(
          Address to, Method<Q, R> method, Q request, Deadline deadline) {
        return network.call(to, method, request, deadline);
      }

      @Override
      public <Q> void send(Address to, Method<Q, ?> method, Q request) {
        network.send(to, method, request);
      }

      @Override
      public <Q, R> void serve(Method<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
        if (method.equals(Trial.BUILD)) {
          network.serve(Trial.BUILD, _ -> CompletableFuture.completedFuture(2L));
        } else {
          faulty.serve(method, handler);
        }
      }
    };
  }

  @Test
  void oneNodeOfANewBuildHasEveryShapeCheckedAgain(@TempDir Path directory) throws SQLException {
    try (EmbeddedCluster cluster = new EmbeddedCluster(directory, this::wrap);
        Sql sql = new Sql(cluster.connect())) {
      sql.run("SET turntable.result_cache = off");
      sql.createPayments("payments");
      sql.run("ALTER TABLE payments SET ENGINE b");
      // The fault changes no answer on this table, so no sample can find it.
      String queries =
          Stream.of("big", "risk", "amount", "day", "at", "local")
              .map(column -> "SELECT id FROM payments ORDER BY " + column + ", id")
              .collect(Collectors.joining(";"));
      sql.run(queries);
      assertThat(sql.run("SELECT count(*) FROM turntable.drift")).isEqualTo("0");

      cluster.stop(UPGRADED);
      upgraded = true;
      fault.plant("NULLS LAST", "NULLS FIRST", false);
      cluster.start(UPGRADED);
      sql.await("SELECT count(*) FROM turntable.drift WHERE found_by = 'witness'", "6", queries);
    }
  }

  @Test
  void aWriteOutlastsTheLastNodeOfABuildThatWasCheckingIt(@TempDir Path directory)
      throws Exception {
    upgraded = true;
    try (EmbeddedCluster cluster =
            new EmbeddedCluster(directory, (node, network) -> holding(wrap(node, network)));
        Sql sql = new Sql(cluster.connect())) {
      sql.createPayments("payments");
      sql.run("ALTER TABLE payments SET ENGINE b");
      sql.run("SELECT pg_sleep(2)");
      leaving = cluster.description().node(UPGRADED).address();
      CompletableFuture<String> written =
          CompletableFuture.supplyAsync(
              () -> sql.answer("UPDATE payments SET big = big - 3 * id WHERE id = 1"),
              Thread::startVirtualThread);
      held.get(30, TimeUnit.SECONDS);
      cluster.stop(UPGRADED);
      assertThat(written.join()).isEqualTo("1");
    }
  }

  /** The node that is leaving ends no check. */
  private Transport holding(Transport network) {
    return new InterceptingTransport(network) {
      @Override
      public <Q, R> CompletableFuture<R> call(
          Address to, Method<Q, R> method, Q request, Deadline deadline) {
        if (method.equals(Trial.RUN) && to.equals(leaving)) {
          held.complete(true);
          return new CompletableFuture<>();
        }
        return network.call(to, method, request, deadline);
      }
    };
  }
}
