package turntable.system.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import turntable.system.simulation.InVirtualTime;

/** A transaction that has read a partition or a materialized view holds off changes to it. */
@InVirtualTime
final class ReadersOfPartitionsTest extends TwoClients {
  @BeforeEach
  void create() {
    other.must(
        """
        CREATE TABLE t (p int) PARTITION BY LIST (p); CREATE TABLE t1 PARTITION OF t FOR VALUES IN (1);
        CREATE TABLE loose (p int); INSERT INTO t VALUES (1); INSERT INTO loose VALUES (2);
        CREATE TABLE source AS SELECT 1 AS n; CREATE MATERIALIZED VIEW m AS TABLE source;
        CREATE UNIQUE INDEX ON m (n); INSERT INTO source VALUES (2)\
        """);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          READ COMMITTED  | t1 | TRUNCATE t1
          READ COMMITTED  | t  | DROP TABLE t1
          READ COMMITTED  | t  | ALTER TABLE t DETACH PARTITION t1
          REPEATABLE READ | t  | ALTER TABLE t ATTACH PARTITION loose FOR VALUES IN (2)
          READ COMMITTED  | t  | CREATE TABLE t3 PARTITION OF t FOR VALUES IN (3)
          READ COMMITTED  | m  | REFRESH MATERIALIZED VIEW m
          """)
  void theChangeWaits(String isolation, String table, String change) {
    String count = "SELECT count(*) FROM " + table;
    assertThat(one.must("BEGIN ISOLATION LEVEL " + isolation, count)).isEqualTo("1");
    CompletableFuture<String> changed = other.start(change);
    one.awaitLockWaitOf(changed);
    assertThat(one.must(count)).isEqualTo("1");
    one.must("COMMIT");
    assertThat(changed.join()).doesNotStartWith("error");
  }

  @ParameterizedTest
  @CsvSource({
    "REPEATABLE READ, TRUNCATE t3, INSERT INTO t VALUES (1) RETURNING p",
    "REPEATABLE READ, DROP TABLE t3, UPDATE t SET p = 1 WHERE p = 1 RETURNING p",
    "REPEATABLE READ, ALTER TABLE t ATTACH PARTITION loose FOR VALUES IN (2), TABLE t",
    "SERIALIZABLE, TRUNCATE t3, INSERT INTO t VALUES (1) RETURNING p"
  })
  void theReaderOfOnePartitionGoesOnToUseTheTable(String isolation, String change, String use) {
    other.must("CREATE TABLE t3 PARTITION OF t FOR VALUES IN (3)");
    one.must("BEGIN ISOLATION LEVEL " + isolation, "TABLE t1");
    // The change may wait or not, so long as the reader is not refused.
    other.must("SET lock_timeout = '300ms'");
    String tried = other.run(change);
    assertThat(one.run(use)).isEqualTo("1");
    one.must("COMMIT");
    if (tried.startsWith("error")) {
      assertThat(tried).isEqualTo("error 55P03");
      other.must("RESET lock_timeout", change);
    }
  }

  @Test
  void aConcurrentRefreshDoesNot() {
    assertThat(one.must("BEGIN", "SELECT count(*) FROM m")).isEqualTo("1");
    other.must("REFRESH MATERIALIZED VIEW CONCURRENTLY m");
    assertThat(one.must("SELECT count(*) FROM m")).isEqualTo("2");
  }
}
