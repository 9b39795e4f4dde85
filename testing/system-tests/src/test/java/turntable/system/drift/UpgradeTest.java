package turntable.system.drift;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import turntable.demo.FaultyEngineB;
import turntable.engineapi.witness.Trial;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.Transport;
import turntable.system.EmbeddedCluster;
import turntable.system.simulation.InVirtualTime;

/** A pass counts only for the builds of engine B that gave it. */
@InVirtualTime
class UpgradeTest {
  private static final String UPGRADED = "engine-b-2";

  private final FaultyEngineB fault = new FaultyEngineB();
  private volatile boolean upgraded;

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
}
