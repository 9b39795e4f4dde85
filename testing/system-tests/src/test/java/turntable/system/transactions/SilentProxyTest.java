package turntable.system.transactions;

import static org.assertj.core.api.Assertions.assertThat;
import static turntable.system.Polling.until;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.catalog.protocol.Request;
import turntable.proxy.session.Sessions;
import turntable.system.simulation.InVirtualTime;

@InVirtualTime
class SilentProxyTest extends TappedCluster {
  @Test
  void itsSessionsAreNotGoneOnceItHasLeftTheFleet() {
    String cancel = "SELECT pg_cancel_backend(%s)".formatted(one.must("SELECT pg_backend_pid()"));
    String proxies = "SELECT count(*) FROM turntable.nodes WHERE role = 'proxy'";
    until(() -> two.run(proxies).equals("2") && two.run("SELECT pg_cancel_backend(0)").equals("f"));
    // No heartbeat follows one that is still under way.
    Tap.Trap heartbeat = tap("proxy-1").holdRequest(Request.Heartbeat.class::isInstance);
    tap("proxy-1")
        .whileFrozen(() -> {
          until(() -> two.run(proxies).equals("1"));
          assertThat(two.run(cancel)).isEqualTo("error 40001");
        });
    heartbeat.open();
    until(() -> two.run(proxies).equals("2"));
  }

  @Test
  void itsHolderOfASequenceIsNotShownARivalsRow() {
    one.must("CREATE SEQUENCE s START 9", "BEGIN", "ALTER SEQUENCE s RESTART 3");
    tap("proxy-1")
        .whileFrozen(() ->
            two.must("SET statement_timeout = '6s'", "INSERT INTO t VALUES (nextval('s'), 0)"));
    assertThat(one.run("SELECT count(*) FROM t")).isEqualTo("error 40001");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO t VALUES (9, 0)",
        "UPDATE t SET v = 1 WHERE id = 9",
        "ALTER TABLE t ADD CHECK (id < 9)"
      })
  void norDoesItMeetThatRowIfItHadDrawnBeforeItAltered(String meeting) {
    one.must("CREATE SEQUENCE s START 8", "BEGIN", "SELECT nextval('s')");
    one.must("ALTER SEQUENCE s RESTART 3");
    tap("proxy-1")
        .whileFrozen(() ->
            two.must("SET statement_timeout = '6s'", "INSERT INTO t VALUES (nextval('s'), 0)"));
    assertThat(one.run(meeting)).isEqualTo("error 40001");
  }

  @Test
  void itsHolderOfANameDoesNotCommitAfterARival() {
    String rest = "UPDATE t SET v = v + 1; DROP TABLE turn; COMMIT";
    one.must("BEGIN", "CREATE TABLE turn (id int)");
    tap("proxy-1").whileFrozen(() -> two.must("BEGIN", "CREATE TABLE turn (id int)", rest));
    assertThat(one.run(rest)).isEqualTo("error 40001");
  }

  @ParameterizedTest
  @ValueSource(strings = {"pg_stat_activity", "turntable.statements"})
  void aViewThatLacksItsPartSaysSo(String view) {
    assertThat(warningsOf(view)).isEmpty();
    tap("proxy-1").whileFrozen(() -> assertThat(warningsOf(view)).contains("incomplete"));
  }

  private String warningsOf(String view) {
    try (Connection connection = cluster.connect("proxy-2");
        Statement statement = connection.createStatement()) {
      statement.execute("TABLE " + view);
      return Objects.toString(statement.getWarnings(), "");
    } catch (SQLException e) {
      throw new AssertionError(e);
    }
  }

  @Test
  void aProxyThatNeverSawItInTheFleetDoesNotCallItsSessionsGone() {
    String pid = one.must("SELECT pg_backend_pid()");
    String snapshot =
        one.must("BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT pg_export_snapshot()");
    String proxies = "SELECT count(*) FROM turntable.nodes WHERE role = 'proxy'";
    Tap.Trap heartbeat = tap("proxy-1").holdRequest(Request.Heartbeat.class::isInstance);
    try {
      tap("proxy-1")
          .whileFrozen(() -> {
            until(() -> two.run(proxies).equals("1"));
            restartSecondProxy();
            assertThat(two.run("SELECT pg_cancel_backend(" + pid + ")")).isEqualTo("error 40001");
            two.must("BEGIN ISOLATION LEVEL REPEATABLE READ");
            assertThat(two.run("SET TRANSACTION SNAPSHOT '" + snapshot + "'"))
                .isEqualTo("error 40001");
            two.must("ROLLBACK");
            assertThat(warningsOf("pg_stat_activity")).contains("proxy-1");
          });
    } finally {
      heartbeat.open();
    }
    until(() -> two.run(proxies).equals("2"));
  }

  private void restartSecondProxy() {
    cluster.stop("proxy-2");
    cluster.start("proxy-2");
    try {
      two = new Client(cluster.connect("proxy-2"));
    } catch (SQLException e) {
      throw new AssertionError(e);
    }
  }

  @Test
  void aSignalThatGetsNoAnswerDoesNotSayThatTheSessionIsGone() {
    String cancel = "SELECT pg_cancel_backend(%s)".formatted(one.must("SELECT pg_backend_pid()"));
    tap("proxy-2").holdRequest(Sessions.Signal.class::isInstance).lose();
    assertThat(two.run(cancel)).isEqualTo("error 08007");
  }

  @Test
  void theSessionsOfAProxyThatHasEndedAreGone() {
    String cancel = "SELECT pg_cancel_backend(%s)".formatted(one.must("SELECT pg_backend_pid()"));
    cluster.stop("proxy-1");
    try {
      assertThat(two.run(cancel)).isEqualTo("f");
      assertThat(warningsOf("pg_stat_activity")).isEmpty();
    } finally {
      cluster.start("proxy-1");
    }
  }
}
