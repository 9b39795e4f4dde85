package turntable.system.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import turntable.system.EmbeddedCluster;
import turntable.system.ToleratesPauses;

/** EXPLAIN shows each plan's path, and the shortcuts that the session leaves open. */
@ToleratesPauses
class RoutesTest {
  private static EmbeddedCluster cluster;

  @BeforeAll
  static void start(@TempDir Path directory) throws SQLException {
    cluster = new EmbeddedCluster(directory);
    try (Connection admin = cluster.connect();
        Statement sql = admin.createStatement()) {
      sql.execute(
          """
          CREATE TABLE t (id int PRIMARY KEY, n int);
          CREATE TABLE audited (id int PRIMARY KEY, n int);
          CREATE FUNCTION twice(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 2 * n; END'
          """);
      sql.execute("CALL turntable.verify_table('public', 'audited', true)");
    }
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          | SELECT n FROM t | engine read (shortcuts: cached result, batch, read in piece)
          | SELECT n, now() FROM t | engine read (shortcuts: batch, read in piece)
          | SELECT 1 | engine read (shortcuts: no engine, cached result, read in piece)
          | SELECT twice(n) FROM t | proxy read
          | SELECT relname FROM pg_class | proxy read
          | UPDATE t SET n = 1 WHERE id = 1 | write (shortcuts: write batch, early write, write in piece)
          | UPDATE t SET n = 1 WHERE n = 2 | write (shortcuts: write in piece)
          | UPDATE t SET n = twice(n) | calling write
          | SELECT n FROM t OFFSET 1 FOR UPDATE | locking read
          | UPDATE audited SET n = 1 WHERE id = 1 | write
          SET turntable.result_cache = off | SELECT n FROM t | engine read (shortcuts: batch, read in piece)
          SET turntable.engine = 'b' | SELECT 1 | engine read (shortcuts: cached result)
          CREATE TEMP TABLE own (n int) | UPDATE t SET n = 1 WHERE id = 1 | write (shortcuts: early write)
          SELECT pg_advisory_lock(1) | UPDATE t SET n = 1 WHERE id = 1 | write
          BEGIN ISOLATION LEVEL REPEATABLE READ | UPDATE t SET n = 1 WHERE id = 1 | write
          BEGIN; DELETE FROM t | SELECT n FROM t | engine read
          """)
  void explainShowsTheRoute(String before, String statement, String route) throws SQLException {
    try (Connection session = cluster.connect();
        Statement sql = session.createStatement()) {
      if (before != null) {
        sql.execute(before);
      }
      List<String> lines = new ArrayList<>();
      for (ResultSet rows = sql.executeQuery("EXPLAIN " + statement); rows.next(); ) {
        lines.add(rows.getString(1));
      }
      assertThat(lines).contains("Route: " + route);
    }
  }
}
