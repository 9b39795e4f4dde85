package turntable.system.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static turntable.system.operations.SubscriptionFixture.run;

import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import turntable.net.Deadline;
import turntable.system.Postgres;
import turntable.system.ProcessCluster;
import turntable.system.TextRows;

class SubscriptionFrozenProxyTest {
  /** It writes through one of the two, so each is frozen in turn. */
  @Test
  void aSubscriptionGoesOnThroughTheOtherProxy(@TempDir Path directory) throws Exception {
    try (Postgres source = new Postgres("-c wal_level=logical");
        ProcessCluster cluster = new ProcessCluster(directory)) {
      run(source, "CREATE TABLE t AS SELECT -1 AS id", "CREATE PUBLICATION p FOR ALL TABLES");
      run(
          cluster,
          "CREATE TABLE t (id int)",
          "CREATE SUBSCRIPTION s CONNECTION '%s' PUBLICATION p"
              .formatted(SubscriptionFixture.connectionTo(source)));
      List<String> proxies = List.of("proxy-1", "proxy-2");
      for (int i = 0; i < 2; i++) {
        try (Connection other = cluster.connect(proxies.get(1 - i))) {
          awaitRow(other, i - 1);
          cluster.signal("STOP", proxies.get(i));
          run(source, "INSERT INTO t VALUES (" + i + ")");
          awaitRow(other, i);
        } finally {
          cluster.signal("CONT", proxies.get(i));
        }
      }
    }
  }

  private static void awaitRow(Connection connection, int id) throws Exception {
    for (Deadline end = Deadline.after(Duration.ofSeconds(60));
        TextRows.of(connection, "SELECT id FROM t WHERE id = " + id).isEmpty();
        Thread.sleep(100)) {
      assertThat(end.passed()).as("row %d has not arrived", id).isFalse();
    }
  }
}
