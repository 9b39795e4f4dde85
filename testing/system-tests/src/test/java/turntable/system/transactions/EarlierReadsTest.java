package turntable.system.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.system.simulation.InVirtualTime;

/**
 * A transaction keeps ACCESS EXCLUSIVE off what it has read. If a failure costs it that lock, it
 * still never sees or overwrites what the lock would have held off.
 */
@InVirtualTime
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

  static List<String> exclusiveChanges() {
    return List.of(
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
        "ALTER TABLE t ALTER v SET DEFAULT 1; UPDATE t SET v = v + 1");
  }

  private void loseLock() {
    other.must("ALTER TABLE t SET ENGINE a FORCE");
  }

  /** For a commit, which the forced flip itself would refuse if it came after the read. */
  private void beginWithLostLock(String level) {
    one.must("ROLLBACK", "BEGIN ISOLATION LEVEL " + level, "LOCK t IN ACCESS SHARE MODE");
    loseLock();
  }

  @ParameterizedTest
  @MethodSource("exclusiveChanges")
  void aChangeThatWouldShowWaits(String change) {
    CompletableFuture<String> changed = other.start(change);
    one.awaitLockWaitOf(changed);
    assertThat(one.run(READ)).isEqualTo(ROWS);
    one.must("INSERT INTO archive TABLE t", "UPDATE t SET v = v + 1", "COMMIT");
    assertThat(changed.join()).doesNotStartWith("error");
  }

  @ParameterizedTest
  @MethodSource("exclusiveChanges")
  void afterALostLockItsReaderIsRefused(String change) {
    loseLock();
    other.must(change);
    assertThat(one.run(READ)).isEqualTo(REFUSED);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "BEGIN; LOCK t IN EXCLUSIVE MODE; CREATE TABLE child (id int REFERENCES t); COMMIT",
        "CREATE INDEX ON t (v); COMMENT ON TABLE t IS 'x'; GRANT SELECT ON t TO PUBLIC",
        "ALTER TABLE t SET ENGINE b",
        "ALTER TABLE t SET ENGINE b; ALTER TABLE t SET (fillfactor = 70)",
        "TRUNCATE archive"
      })
  void anyOtherLeavesTheReaderAndItsLock(String change) {
    other.must(change, "BEGIN");
    assertThat(other.run("LOCK t NOWAIT")).isEqualTo("error 55P03");
    assertThat(one.run("SELECT id, v FROM t ORDER BY id")).isEqualTo(ROWS);
    one.must("COMMIT");
    other.must("ROLLBACK", "BEGIN", "LOCK t NOWAIT");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "BEGIN; SAVEPOINT s; LOCK t; ROLLBACK TO s; COMMIT",
        "BEGIN; TRUNCATE t; ROLLBACK"
      })
  void aLostLockCostsNothingIfItsRivalLetsGo(String change) {
    beginWithLostLock("READ COMMITTED");
    one.must(READ);
    other.must(change);
    assertThat(one.must("INSERT INTO archive TABLE t", "COMMIT", "TABLE archive")).isEqualTo(ROWS);
  }

  @ParameterizedTest
  @CsvSource({
    "READ COMMITTED, TABLE t, LOCK t; COMMIT",
    "READ COMMITTED, TABLE t, LOCK t",
    "READ COMMITTED, TABLE t, ALTER TABLE t ADD w int",
    "READ COMMITTED, TABLE t, LOCK w; COMMIT",
    "REPEATABLE READ, TABLE t, LOCK t; COMMIT",
    "REPEATABLE READ, TABLE t, TRUNCATE t"
  })
  void whatWasWrittenOnTheStrengthOfALostLockIsNotCommitted(
      String level, String read, String change) {
    other.must("CREATE VIEW w AS TABLE t");
    beginWithLostLock(level);
    one.must(read, "INSERT INTO archive VALUES (1, 1)");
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
  void norDoesANewDefinitionThatComesDuringTheCommit() {
    one.must("COMMIT");
    CompletableFuture<String> changes =
        other.start("COMMENT ON TABLE t IS 'x'; COMMIT;".repeat(100));
    while (!changes.isDone()) {
      one.must("BEGIN", READ, "INSERT INTO archive VALUES (1, 1)", "COMMIT");
    }
    assertThat(changes.join()).isEqualTo("0 rows");
  }

  @Test
  void movedRowsAreNotSeenTwice() {
    loseLock();
    other.must("INSERT INTO archive TABLE t; TRUNCATE t");
    assertThat(one.run("TABLE archive")).isEqualTo(REFUSED);
  }

  @Test
  void aWriteDoesNotEscapeADroppedCheck() {
    loseLock();
    other.must("ALTER TABLE t DROP CONSTRAINT t_v_check");
    assertThat(one.run("UPDATE t SET v = -1 WHERE id = 1")).isEqualTo(REFUSED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"UPDATE t SET v = 1", "INSERT INTO t VALUES (1, 1)"})
  void norDoesAWriteThatWaitedSeeTheTableEmptied(String write) {
    one.must("INSERT INTO t VALUES (3, 30)", "ROLLBACK TO unread", READ);
    loseLock();
    other.must("BEGIN", "TRUNCATE t");
    CompletableFuture<String> written = one.start(write);
    other.awaitLockWaitOf(written);
    other.must("COMMIT");
    assertThat(written.join()).isEqualTo(REFUSED);
  }

  @ParameterizedTest
  @CsvSource({"DROP INDEX i, error 40001", "CREATE INDEX ON t ((v + 1)), 1 rows"})
  void aWriteMayWaitForANewIndex(String change, String answer) {
    loseLock();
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
    CompletableFuture<String> emptied = other.start("TRUNCATE t");
    one.awaitLockWaitOf(emptied);
    one.must("ROLLBACK TO unread");
    assertThat(emptied.join()).isEqualTo("0 rows");
    assertThat(one.must("SELECT count(*) FROM t")).isEqualTo("0");
  }

  @Test
  void aViewIsReplacedOnlyAfterItsReader() {
    other.must("CREATE VIEW w AS TABLE t");
    one.must("TABLE w");
    CompletableFuture<String> replaced =
        other.start("CREATE OR REPLACE VIEW w AS SELECT * FROM t WHERE false");
    one.awaitLockWaitOf(replaced);
    assertThat(one.must("TABLE w ORDER BY id")).isEqualTo(ROWS);
    one.must("COMMIT");
    assertThat(replaced.join()).isEqualTo("0 rows");
  }

  @Test
  void aReadOnItsOwnWaitsForAnExclusiveLock() {
    String changed = one.must("LOCK t", "UPDATE t SET v = 1", READ);
    CompletableFuture<String> read = other.start(READ);
    one.awaitLockWaitOf(read);
    one.must("COMMIT");
    assertThat(read.join()).isEqualTo(changed).isNotEqualTo(ROWS);
  }
}
