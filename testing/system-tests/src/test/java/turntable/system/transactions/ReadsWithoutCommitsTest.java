package turntable.system.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import turntable.catalog.protocol.Request;
import turntable.client.Endpoint;
import turntable.system.EmbeddedCluster;
import turntable.system.TextRows;
import turntable.system.simulation.InVirtualTime;

/** No commit of a proxy ends, as while the catalog's disks hang. */
@InVirtualTime
class ReadsWithoutCommitsTest {
  /** More than are tried before a statement's deadline. */
  private static final int LOST_COMMITS = 5_000;

  @Test
  @ExpectedToFail("login-needs-commit")
  void aClientLogsInToASecondDatabase(@TempDir Path root) throws SQLException {
    Map<String, Tap> taps = new ConcurrentHashMap<>();
    try (EmbeddedCluster cluster =
        new EmbeddedCluster(
            root, (node, network) -> taps.computeIfAbsent(node, _ -> new Tap(network)))) {
      try (Connection first = cluster.connect()) {
        Endpoint.executeRetrying(first, "CREATE DATABASE reports");
      }
      for (int i = 0; i < LOST_COMMITS; i++) {
        taps.get("proxy-1").holdRequest(Request.Submit.class::isInstance).lose();
        taps.get("proxy-2").holdRequest(Request.Submit.class::isInstance).lose();
      }
      Map<String, String> variables = new HashMap<>(cluster.environment());
      variables.put("PGDATABASE", "reports");
      try (Connection reports = Endpoint.fromEnvironment(variables).connect()) {
        assertThat(TextRows.of(reports, "SELECT current_database()").getFirst())
            .containsExactly("reports");
      }
    }
  }
}
