package turntable.system.transactions;

import static org.assertj.core.api.Assertions.assertThat;
import static turntable.system.Polling.until;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import turntable.catalog.protocol.Request;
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

  @Test
  @ExpectedToFail(value = "paused-sessions", withExceptions = AssertionError.class)
  void theyAreNotLeftOutOfTheListOfSessions() {
    String listed =
        "SELECT count(*) FROM pg_stat_activity WHERE pid = " + one.must("SELECT pg_backend_pid()");
    tap("proxy-1").whileFrozen(() -> assertThat(two.run(listed)).isEqualTo("1"));
  }
}
