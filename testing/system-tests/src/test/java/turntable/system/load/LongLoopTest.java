package turntable.system.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.Transport;
import turntable.system.EmbeddedCluster;
import turntable.system.Postgres;
import turntable.system.Server;
import turntable.system.ToleratesPauses;
import turntable.system.indexes.InterceptingTransport;

/** Each row takes a round trip, which on a busy machine adds up to more than a case may take. */
@ToleratesPauses
class LongLoopTest {
  private static final List<String> STEPS =
      List.of(
          "INSERT INTO long_loop SELECT g, 0 FROM generate_series(1, 100) g",
          "UPDATE long_loop SET n = n + 1 WHERE id % 2 = 1",
          "DO $$DECLARE r record; BEGIN FOR r IN SELECT id FROM long_loop ORDER BY id FOR UPDATE LOOP DELETE FROM long_loop WHERE id = r.id + 1; END LOOP; END$$",
          "INSERT INTO long_loop SELECT g, 0 FROM generate_series(101, 20000) g",
          "DO $$DECLARE r record; n int := 0; BEGIN FOR r IN SELECT id FROM long_loop FOR UPDATE LOOP n := n + 1; END LOOP; RAISE NOTICE '%', n; END$$");

  @Test
  void aLoopLocksEveryRowOfALargeTable() throws Exception {
    try (Postgres postgres = new Postgres()) {
      String expected = rowsLocked(postgres, "");
      for (String engine : List.of("a", "b")) {
        assertThat(
                rowsLocked(EmbeddedCluster.shared(), "ALTER TABLE long_loop SET ENGINE " + engine))
            .isEqualTo(expected);
      }
    }
  }

  @Test
  @ExpectedToFail(value = "slow-loops", withExceptions = AssertionError.class)
  void aLoopDrawsForSeveralRowsInOneRoundTrip(@TempDir Path root) throws SQLException {
    AtomicInteger draws = new AtomicInteger();
    try (EmbeddedCluster cluster =
            new EmbeddedCluster(root, (_, network) -> countingDraws(network, draws));
        Connection connection = cluster.connect();
        Statement sql = connection.createStatement()) {
      sql.execute("CREATE SEQUENCE s");
      sql.execute(
          "DO $$DECLARE r record; BEGIN FOR r IN SELECT nextval('s') FROM generate_series(1, 100) LOOP NULL; END LOOP; END$$");
      assertThat(draws).hasValueLessThan(100);
    }
  }

  @Test
  @ExpectedToFail(value = "slow-loops", withExceptions = AssertionError.class)
  void aLoadWithATriggerDrawsForSeveralRowsInOneRoundTrip(@TempDir Path root) throws SQLException {
    AtomicInteger draws = new AtomicInteger();
    try (EmbeddedCluster cluster =
            new EmbeddedCluster(root, (_, network) -> countingDraws(network, draws));
        Connection connection = cluster.connect();
        Statement sql = connection.createStatement()) {
      sql.execute("CREATE TABLE t (i int, id serial)");
      sql.execute(
          "CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'");
      sql.execute("CREATE TRIGGER f AFTER INSERT ON t EXECUTE FUNCTION f()");
      sql.execute("INSERT INTO t SELECT generate_series(1, 100)");
      assertThat(draws).hasValueLessThan(100);
    }
  }

  private static Transport countingDraws(Transport network, AtomicInteger draws) {
    return new InterceptingTransport(network) {
      @Override
      public <Q, R> CompletableFuture<R> call(
          Address to, Method<Q, R> method, Q request, Deadline deadline) {
        if (method.name().equals("catalog.ask") && request.toString().contains("=Draw[")) {
          draws.incrementAndGet();
        }
        return network.call(to, method, request, deadline);
      }
    };
  }

  private static String rowsLocked(Server server, String route) throws SQLException {
    try (Connection connection = server.connect();
        Statement sql = connection.createStatement()) {
      sql.execute("DROP TABLE IF EXISTS long_loop");
      sql.execute("CREATE TABLE long_loop (id int PRIMARY KEY, n int)");
      sql.execute(route);
      for (String step : STEPS) {
        sql.execute(step);
      }
      return sql.getWarnings().getMessage();
    }
  }
}
