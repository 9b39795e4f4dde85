package turntable.system.transactions;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;
import turntable.system.EmbeddedCluster;
import turntable.system.simulation.InVirtualTime;

@InVirtualTime
class SilentLoaderTest {
  @Test
  void aCopyOutlastsItsEnginesSilence(@TempDir Path root) throws SQLException {
    Map<String, Tap> taps = new ConcurrentHashMap<>();
    byte[] rows = ("x".repeat(999) + "\n").repeat(20_000).getBytes(UTF_8);
    try (EmbeddedCluster cluster =
            new EmbeddedCluster(
                root, (node, network) -> taps.computeIfAbsent(node, _ -> new Tap(network)));
        Client watcher = new Client(cluster.connect("proxy-2"), "loads");
        Connection loader = cluster.connect("proxy-1")) {
      watcher.must("CREATE TABLE t (id serial, s text)");
      CopyIn copy =
          loader.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY loads.t (s) FROM STDIN");
      copy.writeToCopy(rows, 0, rows.length);
      copy.flushCopy();
      while (Long.parseLong(watcher.must("SELECT last_value FROM t_id_seq")) < 2_000) {
        Thread.onSpinWait();
      }

      Runnable pause =
          () -> new CompletableFuture<>().completeOnTimeout(true, 3, TimeUnit.SECONDS).join();
      taps.get("engine-a-1").whileFrozen(() -> taps.get("engine-a-2").whileFrozen(pause));

      assertThat(copy.endCopy()).isEqualTo(20_000);
      assertThat(watcher.must("SELECT count(DISTINCT id) FROM t")).isEqualTo("20000");
    }
  }
}
