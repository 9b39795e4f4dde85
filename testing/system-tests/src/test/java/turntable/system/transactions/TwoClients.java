package turntable.system.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import turntable.system.EmbeddedCluster;

/** A test of two sessions, on different proxies, in a schema of their own. */
abstract class TwoClients {
  final String schema = "two_" + UUID.randomUUID().toString().substring(0, 8);
  Client one;
  Client other;

  @BeforeEach
  void connect() throws SQLException {
    one = new Client(EmbeddedCluster.shared().connect("proxy-1"), schema);
    other = new Client(EmbeddedCluster.shared().connect("proxy-2"), schema);
  }

  @AfterEach
  void disconnect() throws SQLException {
    one.close();
    other.must("ROLLBACK", "DROP SCHEMA " + schema + " CASCADE");
    other.close();
  }

  void awaitLockWaitOf(CompletableFuture<String> statement) {
    String waits = "SELECT count(*) FROM turntable.lock_waits WHERE table_schema = current_schema";
    while (other.must(waits).equals("0")) {
      assertThat(statement).isNotDone();
    }
  }
}
