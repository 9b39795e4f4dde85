package turntable.system.transactions;

import static org.assertj.core.api.Assertions.assertThat;
import static turntable.system.Polling.until;

import org.junit.jupiter.api.Test;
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
  @ExpectedToFail(value = "unconfirmed-holds", withExceptions = AssertionError.class)
  void itsHolderOfASequenceIsNotShownARivalsRow() {
    one.must("CREATE SEQUENCE s START 9", "BEGIN", "ALTER SEQUENCE s RESTART 3");
    tap("proxy-1")
        .whileFrozen(() ->
            two.must("SET statement_timeout = '6s'", "INSERT INTO t VALUES (nextval('s'), 0)"));
    assertThat(one.run("SELECT count(*) FROM t")).isEqualTo("error 40001");
  }

  @Test
  @ExpectedToFail(value = "paused-sessions", withExceptions = AssertionError.class)
  void theyAreNotLeftOutOfTheListOfSessions() {
    String listed =
        "SELECT count(*) FROM pg_stat_activity WHERE pid = " + one.must("SELECT pg_backend_pid()");
    tap("proxy-1").whileFrozen(() -> assertThat(two.run(listed)).isEqualTo("1"));
  }
}
