package turntable.system.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import turntable.system.EmbeddedCluster;

/**
 * A transaction that has read a partition or a materialized view sees no change that PostgreSQL
 * would hold off.
 */
final class ReadersOfPartitionsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          READ COMMITTED  | t1 | TRUNCATE t1                                         | 40001
          READ COMMITTED  | t  | DROP TABLE t1                                       | 40001
          READ COMMITTED  | t  | ALTER TABLE t DETACH PARTITION t1                   | 40001
          REPEATABLE READ | t  | ALTER TABLE t ATTACH PARTITION loose FOR VALUES IN (2) | 40001
          READ COMMITTED  | t  | CREATE TABLE t3 PARTITION OF t FOR VALUES IN (3)    | 40001
          READ COMMITTED  | m  | REFRESH MATERIALIZED VIEW m                         | 40001
          READ COMMITTED  | m  | REFRESH MATERIALIZED VIEW CONCURRENTLY m            | 2
          """)
  void theSecondReadIsRightOrRefused(String isolation, String table, String change, String expected)
      throws SQLException {
    EmbeddedCluster cluster = EmbeddedCluster.shared();
    try (Connection reader = cluster.connect();
        Connection other = cluster.connect();
        var reads = reader.createStatement();
        var changes = other.createStatement()) {
      changes.execute(
          """
          DROP SCHEMA IF EXISTS held_off CASCADE; CREATE SCHEMA held_off; SET search_path = held_off;
          CREATE TABLE t (p int) PARTITION BY LIST (p); CREATE TABLE t1 PARTITION OF t FOR VALUES IN (1);
          CREATE TABLE loose (p int); INSERT INTO t VALUES (1); INSERT INTO loose VALUES (2);
          CREATE TABLE source AS SELECT 1 AS n; CREATE MATERIALIZED VIEW m AS TABLE source;
          CREATE UNIQUE INDEX ON m (n); INSERT INTO source VALUES (2)\
          """);
      reads.execute("BEGIN ISOLATION LEVEL " + isolation);
      assertThat(count(reads, table)).isEqualTo("1");
      changes.execute(change);
      assertThat(count(reads, table)).isEqualTo(expected);
    }
  }

  private static String count(java.sql.Statement reads, String table) {
    try (ResultSet rows = reads.executeQuery("SELECT count(*) FROM held_off." + table)) {
      return rows.next() ? rows.getString(1) : "";
    } catch (SQLException e) {
      return e.getSQLState();
    }
  }
}
