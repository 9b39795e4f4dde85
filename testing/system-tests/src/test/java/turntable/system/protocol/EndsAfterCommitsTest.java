package turntable.system.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static turntable.system.protocol.RawClient.CLOSED;
import static turntable.system.protocol.RawClient.loggedIn;
import static turntable.system.protocol.RawClient.query;

import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import turntable.system.EmbeddedCluster;
import turntable.system.ToleratesPauses;
import turntable.system.transactions.Client;

/** Once something has been committed, no error says that nothing happened. */
@ToleratesPauses
final class EndsAfterCommitsTest {
  private final String name = "ended_" + UUID.randomUUID().toString().substring(0, 8);
  private Client admin;
  private String terminate;

  @BeforeEach
  void createTable() throws SQLException {
    admin = new Client(EmbeddedCluster.shared().connect("proxy-1"), name);
    admin.must("CREATE TABLE t (id int PRIMARY KEY)");
  }

  @AfterEach
  void dropTable() throws SQLException {
    admin.must("DROP SCHEMA " + name + " CASCADE");
    admin.close();
  }

  @Test
  void aProcedureThatHasCommittedIsNotSaidNotToHaveRun() throws IOException {
    try (RawClient client = victim()) {
      client.send(query("DO 'BEGIN INSERT INTO t VALUES (1); COMMIT; PERFORM pg_sleep(50); END'"));
      while (admin.must("TABLE t").isEmpty()) {
        LockSupport.parkNanos(1_000_000);
      }
      admin.must(terminate);
      assertThat(client.repliesUntil(CLOSED)).containsExactly("E 08007", CLOSED);
    }
  }

  @Test
  void onlyAProceduresOwnErrorsStayAsTheyAreAfterItsCommit() {
    String block = "DO 'BEGIN INSERT INTO t VALUES (%d); COMMIT; PERFORM %s FROM t; END'";
    assertThat(admin.run(block.formatted(1, "id / 0"))).isEqualTo("error 22012");
    assertThat(admin.run(block.formatted(2, "cmin"))).isEqualTo("error 08007");
  }

  @Test
  void noStatementOfACommittedPieceIsSaidNotToHaveRun() throws IOException {
    Random random = new Random(1);
    for (int id = 1; id <= 60; id++) {
      try (RawClient client = victim()) {
        client.send(
            query("BEGIN"),
            query("INSERT INTO t VALUES (" + id + ")"),
            query("INSERT INTO t VALUES (" + (id + 100) + ")"),
            query("COMMIT"));
        LockSupport.parkNanos(random.nextInt(2_000_000));
        admin.must(terminate);
        List<String> replies = client.repliesUntil(CLOSED);
        if (replies.contains("E 57P01")) {
          assertThat(admin.must("SELECT count(*) FROM t WHERE id = " + id))
              .as("%s", replies)
              .isEqualTo(replies.contains("C COMMIT") ? "1" : "0");
        }
      }
    }
  }

  private RawClient victim() throws IOException {
    String mark = UUID.randomUUID().toString();
    RawClient client = loggedIn(EmbeddedCluster.shared().endpoint());
    client.send(query("SET search_path = " + name + "; SET application_name = '" + mark + "'"));
    client.repliesUntil("Z");
    String pid =
        admin.must("SELECT pid FROM pg_stat_activity WHERE application_name = '" + mark + "'");
    terminate = "SELECT pg_terminate_backend(" + pid + ")";
    return client;
  }
}
