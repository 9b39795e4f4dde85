package turntable.system.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.system.EmbeddedCluster;

/** A transaction never sees a change that PostgreSQL's lock on a table it has read would stop. */
class EarlierReadsTest extends TwoClients {
  private static final String READ = "SELECT * FROM t ORDER BY id";
  private static final String ROWS = "1|10, 2|20";
  private static final String REFUSED = "error 40001";

  @BeforeEach
  void read() {
    other.must(
        "CREATE TABLE t (id int PRIMARY KEY, v int CHECK (v > 0))",
        "CREATE TABLE archive (LIKE t)",
        "TRUNCATE t",
        "INSERT INTO t VALUES (1, 10), (2, 20)");
    assertThat(one.must("BEGIN", "SAVEPOINT unread", READ)).isEqualTo(ROWS);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TRUNCATE t",
        "TRUNCATE t; CREATE INDEX ON t (v)",
        "DROP TABLE t",
        "ALTER TABLE t RENAME TO u",
        "DROP TABLE t; ALTER TABLE archive RENAME TO t",
        "ALTER TABLE t ALTER v TYPE int USING v * 100",
        "ALTER TABLE t ALTER v TYPE numeric(9,2)",
        "ALTER TABLE t DROP v",
        "ALTER TABLE t RENAME v TO w",
        "ALTER TABLE t ADD w int",
        "BEGIN; LOCK t; UPDATE t SET v = v + 1; COMMIT",
        "ALTER TABLE t ALTER v SET DEFAULT 1; UPDATE t SET v = v + 1"
      })
  void aChangeThatWouldShowIsRefused(String change) {
    other.must(change);
    assertThat(one.run(READ)).isEqualTo(REFUSED);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "BEGIN; LOCK t IN EXCLUSIVE MODE; CREATE TABLE child (id int REFERENCES t); COMMIT",
        "BEGIN; SAVEPOINT s; LOCK t; ROLLBACK TO s; COMMIT",
        "CREATE INDEX ON t (v); COMMENT ON TABLE t IS 'x'; GRANT SELECT ON t TO PUBLIC",
        "ALTER TABLE t SET ENGINE b",
        "BEGIN; TRUNCATE t; ROLLBACK",
        "TRUNCATE archive"
      })
  void anyOtherIsNot(String change) {
    other.must(change);
    assertThat(one.run("SELECT id, v FROM t ORDER BY id")).isEqualTo(ROWS);
  }

  @ParameterizedTest
  @CsvSource({
    "READ COMMITTED, TABLE t, LOCK t; COMMIT",
    "READ COMMITTED, TABLE t, LOCK t",
    "READ COMMITTED, TABLE t, ALTER TABLE t ADD w int",
    "READ COMMITTED, TABLE w, CREATE OR REPLACE VIEW w AS TABLE archive",
    "READ COMMITTED, TABLE t, LOCK w; COMMIT",
    "REPEATABLE READ, TABLE t, LOCK t; COMMIT",
    "REPEATABLE READ, TABLE t, TRUNCATE t"
  })
  void whatWasWrittenOnTheStrengthOfAReadIsNotCommitted(String level, String read, String change) {
    other.must("CREATE VIEW w AS TABLE t");
    one.must(
        "ROLLBACK", "BEGIN ISOLATION LEVEL " + level, read, "INSERT INTO archive VALUES (1, 1)");
    other.must("BEGIN", change);
    assertThat(one.run("COMMIT")).isEqualTo(REFUSED);
    assertThat(one.must("SELECT count(*) FROM archive")).isEqualTo("0");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE INDEX ON t (v)",
        "GRANT SELECT ON t TO PUBLIC",
        "LOCK t IN EXCLUSIVE MODE"
      })
  void aWeakerLockHoldsNoCommitUp(String change) {
    one.must("INSERT INTO archive VALUES (1, 1)");
    other.must("BEGIN", change);
    assertThat(one.must("COMMIT", "SELECT count(*) FROM archive")).isEqualTo("1");
  }

  @Test
  void norDoesOneWhoOnlyWaitsForTheLock() throws SQLException {
    one.must("INSERT INTO archive VALUES (1, 1)");
    other.must("BEGIN", "INSERT INTO t VALUES (3, 3)");
    try (Client third = new Client(EmbeddedCluster.shared().connect(), schema)) {
      CompletableFuture<String> emptied = third.start("TRUNCATE t");
      other.awaitLockWaitOf(emptied);
      assertThat(one.run("COMMIT")).isEqualTo("0 rows");
      other.must("COMMIT");
      assertThat(emptied.join()).isEqualTo("0 rows");
    }
  }

  @Test
  void movedRowsAreNotSeenTwice() {
    other.must("INSERT INTO archive TABLE t; TRUNCATE t");
    assertThat(one.run("TABLE archive")).isEqualTo(REFUSED);
  }

  @Test
  void aWriteDoesNotEscapeADroppedCheck() {
    other.must("ALTER TABLE t DROP CONSTRAINT t_v_check");
    assertThat(one.run("UPDATE t SET v = -1 WHERE id = 1")).isEqualTo(REFUSED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"UPDATE t SET v = 1", "INSERT INTO t VALUES (1, 1)"})
  void norDoesAWriteThatWaitedSeeTheTableEmptied(String write) {
    one.must("INSERT INTO t VALUES (3, 30)", "ROLLBACK TO unread", READ);
    other.must("BEGIN", "TRUNCATE t");
    CompletableFuture<String> written = one.start(write);
    other.awaitLockWaitOf(written);
    other.must("COMMIT");
    assertThat(written.join()).isEqualTo(REFUSED);
  }

  @ParameterizedTest
  @CsvSource({"DROP INDEX i, error 40001", "CREATE INDEX ON t ((v + 1)), 1 rows"})
  void aWriteMayWaitForANewIndex(String change, String answer) {
    other.must("CREATE INDEX i ON t (v)", "BEGIN", change);
    CompletableFuture<String> written = one.start("UPDATE t SET v = v + 1 WHERE id = 1");
    other.awaitLockWaitOf(written);
    other.must("COMMIT");
    assertThat(written.join()).isEqualTo(answer);
  }

  @Test
  void itsOwnChangesAreSeen() {
    assertThat(one.must("TRUNCATE t", "ALTER TABLE t DROP v", "INSERT INTO t VALUES (5)", READ))
        .isEqualTo("5");
  }

  @Test
  void changesToOtherTablesDoNotOutrunItsOwn() {
    one.must("ALTER TABLE t ADD w int", "CREATE TABLE own (a int)");
    CompletableFuture<String> changes =
        other.start("CREATE TABLE x (); COMMIT; DROP TABLE x; COMMIT;".repeat(100));
    while (!changes.isDone()) {
      one.must("INSERT INTO own SELECT w FROM t");
    }
    assertThat(changes.join()).isEqualTo("0 rows");
  }

  @Test
  void aStatementIsDescribedAfterItsWait() {
    one.must("COMMIT");
    other.must("BEGIN", "ALTER TABLE t ALTER v TYPE numeric(9,2)");
    CompletableFuture<String> locked = one.start("SELECT v FROM t WHERE id = 1 FOR UPDATE");
    other.awaitLockWaitOf(locked);
    other.must("COMMIT");
    assertThat(locked.join()).isEqualTo("10.00");
  }

  @Test
  void aReadIsForgottenWithItsSavepoint() {
    other.must("TRUNCATE t");
    assertThat(one.must("ROLLBACK TO unread", "SELECT count(*) FROM t")).isEqualTo("0");
  }

  @Test
  void aReplacedViewIsRefused() {
    other.must("CREATE VIEW w AS TABLE t");
    one.must("TABLE w");
    other.must("CREATE OR REPLACE VIEW w AS SELECT * FROM t WHERE false");
    assertThat(one.run("TABLE w")).isEqualTo(REFUSED);
  }
}
