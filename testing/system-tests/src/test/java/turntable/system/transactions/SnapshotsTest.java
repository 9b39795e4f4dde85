package turntable.system.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.system.simulation.InVirtualTime;

/** A snapshot keeps its meaning, whatever happens to its tables' definitions. */
@InVirtualTime
class SnapshotsTest extends TwoClients {
  private static final String READ = "SELECT id, amount, late FROM t ORDER BY id";
  private static final String ROWS = "1|12.00|7, 2|12.00|7";
  private static final String REFUSED = "error 40001";

  @BeforeEach
  void takeSnapshot() {
    other.must(
        "CREATE TABLE t (id int PRIMARY KEY, amount numeric(12,2), spare int)",
        "INSERT INTO t VALUES (1, 12, 0), (2, 12, 0)",
        "ALTER TABLE t ADD late int DEFAULT 7");
    one.must("BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT count(*) FROM pg_namespace");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void aPartitionThatItHasDetachedCanBeReadThoughAnotherWasWritten(String engine) {
    one.must("ROLLBACK");
    other.must(
        "CREATE TABLE whole (id int PRIMARY KEY, note text) PARTITION BY LIST (id)",
        "CREATE TABLE closed PARTITION OF whole FOR VALUES IN (1)",
        "CREATE TABLE live PARTITION OF whole FOR VALUES IN (2)",
        "INSERT INTO whole VALUES (1, 'old')",
        "ALTER TABLE whole SET ENGINE " + engine);
    one.must("BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT 1");
    other.must("INSERT INTO whole VALUES (2, 'new')");
    one.must("ALTER TABLE whole DETACH PARTITION closed");

    assertThat(one.must("TABLE closed")).isEqualTo("1|old");
    one.must("COMMIT");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ATTACH PARTITION part FOR VALUES IN (1)", "DETACH PARTITION part"})
  void rowsThatItsOwnChangeOfPartitionsHasMovedAreNotNewerThanItsSnapshot(String change) {
    one.must("ROLLBACK");
    other.must(
        "CREATE TABLE whole (id int PRIMARY KEY, balance int) PARTITION BY LIST (id)",
        change.startsWith("ATTACH")
            ? "CREATE TABLE part (LIKE whole INCLUDING ALL)"
            : "CREATE TABLE part PARTITION OF whole FOR VALUES IN (1)",
        "INSERT INTO part VALUES (1, 100)");
    one.must("BEGIN ISOLATION LEVEL REPEATABLE READ", "TABLE part");
    other.must("UPDATE part SET balance = balance + 50");
    one.must("ALTER TABLE whole " + change, "SAVEPOINT moved");

    assertThat(one.run("SELECT balance FROM part")).isIn("100", REFUSED);
    one.must("ROLLBACK TO moved");
    assertThat(one.run("UPDATE part SET balance = 90")).isEqualTo(REFUSED);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE t ALTER amount TYPE bigint",
        "ALTER TABLE t ALTER amount TYPE numeric(14,4)",
        "ALTER TABLE t ALTER late TYPE int USING late + 1",
        "ALTER TABLE t DROP CONSTRAINT t_pkey",
        "ALTER TABLE t DROP amount",
        "ALTER TABLE t DROP amount, ADD amount float8 DEFAULT random()",
        "ALTER TABLE t RENAME late TO x; ALTER TABLE t RENAME spare TO late",
        "DELETE FROM t WHERE id = 2; ALTER TABLE t ADD UNIQUE (amount)",
        "CREATE TABLE u AS TABLE t; DROP TABLE t; ALTER TABLE u RENAME TO t",
        "ALTER TABLE t RENAME TO u; CREATE VIEW t AS SELECT * FROM u WHERE false",
        "ALTER TABLE t RENAME TO u",
        "DROP TABLE t"
      })
  void aChangeThatWouldAlterTheAnswerIsRefused(String change) {
    other.must(change);
    assertThat(one.run(READ)).isEqualTo(REFUSED);
  }

  @ParameterizedTest
  @CsvSource({
    "REFRESH MATERIALIZED VIEW unfilled, unfilled",
    "ALTER TABLE whole DETACH PARTITION part; ALTER TABLE part RENAME TO archive, archive"
  })
  void aRelationThatNeverWasEmptyDoesNotLookSo(String change, String relation) {
    other.must(
        "CREATE MATERIALIZED VIEW unfilled AS TABLE t WITH NO DATA",
        "CREATE TABLE whole (k int) PARTITION BY LIST (k)",
        "CREATE TABLE part PARTITION OF whole FOR VALUES IN (1)",
        "INSERT INTO whole VALUES (1)");
    one.must("ROLLBACK", "BEGIN ISOLATION LEVEL REPEATABLE READ", READ);
    other.must(change);
    assertThat(one.run("TABLE " + relation)).isEqualTo(REFUSED);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TRUNCATE t",
        "ALTER TABLE t ADD extra float8 DEFAULT random()",
        "ALTER TABLE t ALTER spare TYPE text",
        "ALTER TABLE t ALTER amount TYPE numeric(12,2) USING amount + 1",
        "COMMENT ON TABLE t IS 'x'; GRANT SELECT ON t TO PUBLIC; CREATE INDEX ON t (amount)",
        "ALTER TABLE t SET ENGINE b"
      })
  void anyOtherLeavesTheOldRows(String change) {
    other.must(change);
    assertThat(one.run(READ)).isEqualTo(ROWS);
  }

  @Test
  void aNewIndexRefusesNoWrite() {
    other.must("CREATE INDEX ON t ((spare + 1))");
    assertThat(one.run("UPDATE t SET spare = 1")).isEqualTo("2 rows");
  }

  @Test
  void itsOwnChangeDoesNotHideAnothers() {
    other.must("ALTER TABLE t ALTER amount TYPE bigint");
    one.must("ALTER TABLE t ADD note text");
    assertThat(one.run(READ)).isEqualTo(REFUSED);
  }

  @Test
  void theCatalogsAreReadAtTheSnapshot() {
    other.must("CREATE TABLE u (a int)", "DROP TABLE t");
    assertThat(one.run("SELECT tablename FROM pg_tables WHERE schemaname = '" + schema + "'"))
        .isEqualTo("t");
  }

  @ParameterizedTest
  @ValueSource(strings = {"LOCK TABLE t IN EXCLUSIVE MODE", "ALTER TABLE t ADD note text"})
  void itsOwnLockShowsNoNewerRows(String lock) {
    other.must("UPDATE t SET amount = 13");
    one.must(lock);
    assertThat(one.run(READ)).isEqualTo(ROWS);
    assertThat(one.run("UPDATE t SET amount = amount + 1")).isEqualTo(REFUSED);
  }

  @Test
  void underItsOwnLockItWritesTheRowsThatOthersLeftAlone() {
    other.must("UPDATE t SET amount = 13 WHERE id = 1", "INSERT INTO t VALUES (3, 3)");
    one.must("LOCK TABLE t", "UPDATE t SET amount = 14 WHERE id = 2", "SAVEPOINT s");
    assertThat(one.run("INSERT INTO t VALUES (3, 0)")).isEqualTo("error 23505");
    assertThat(one.must("ROLLBACK TO s", READ)).isEqualTo("1|12.00|7, 2|14.00|7");
    assertThat(one.must("COMMIT", READ)).isEqualTo("1|13.00|7, 2|14.00|7, 3|3.00|7");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "ADD CHECK (amount > 0); 23514",
        "ALTER spare SET NOT NULL; 23502",
        "ADD UNIQUE (amount, spare), ADD UNIQUE (late); 23505",
        "ALTER amount TYPE numeric(4,2); 22003"
      })
  void itsOwnChangeChecksTheNewestRows(String change, String state) {
    other.must("UPDATE t SET late = id, spare = id", "ALTER TABLE t SET ENGINE b");
    one.must("SAVEPOINT s", "ALTER TABLE t " + change, "ROLLBACK TO s");
    other.must("INSERT INTO t VALUES (3, -100, NULL, 1)");
    assertThat(one.run("ALTER TABLE t " + change)).isEqualTo("error " + state);
  }

  @Test
  void itsOwnRewriteKeepsTheNewestRowsAndDoesNotShowThem() {
    other.must("INSERT INTO t VALUES (3, 3)");
    one.must("ALTER TABLE t ALTER amount TYPE bigint", "SAVEPOINT s");
    assertThat(one.run(READ)).isEqualTo(REFUSED);
    assertThat(one.must("ROLLBACK TO s", "COMMIT", READ)).isEqualTo("1|12|7, 2|12|7, 3|3|7");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO t VALUES (1, 0)",
        "INSERT INTO t VALUES (1, 0) ON CONFLICT DO NOTHING",
        "UPDATE t SET id = 1 WHERE id = 2",
        "INSERT INTO t SELECT g, 0 FROM generate_series(-5000, 1) AS g"
      })
  void aKeyThatAnotherHasFreedDoesNotHideTheOldRow(String write) {
    other.must("DELETE FROM t WHERE id = 1");
    assertThat(one.run(write)).isEqualTo(REFUSED);
  }

  @Test
  void norIsAUniqueValueThatAnotherHasFreedTakenTwice() {
    one.must("COMMIT");
    other.must("UPDATE t SET spare = id", "ALTER TABLE t ADD UNIQUE (spare)");
    one.must("BEGIN ISOLATION LEVEL REPEATABLE READ", READ);
    other.must("UPDATE t SET spare = NULL WHERE id = 1");
    assertThat(one.run("INSERT INTO t VALUES (3, 0, 1)")).isEqualTo(REFUSED);
  }

  @Test
  void aSchemaChangeTakesTheSnapshot() {
    one.must("COMMIT", "BEGIN ISOLATION LEVEL REPEATABLE READ", "CREATE TABLE u (a int)");
    other.must("DELETE FROM t");
    assertThat(one.run(READ)).isEqualTo(ROWS);
  }

  @Test
  void aViewIsNotLeftWithoutItsTable() {
    one.must("CREATE VIEW v AS TABLE t");
    other.must("ALTER TABLE t SET ENGINE a FORCE", "DROP TABLE t");
    assertThat(one.run("COMMIT")).isEqualTo(REFUSED);

    other.must("CREATE TABLE t (a int)");
    one.must("BEGIN", "DROP TABLE t");
    other.must("ALTER TABLE t SET ENGINE a FORCE", "CREATE VIEW v AS TABLE t");
    assertThat(one.run("COMMIT")).isEqualTo(REFUSED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void aTableMadeSinceIsEmpty(String engine) {
    other.must(
        "CREATE TABLE u AS SELECT id, amount FROM t",
        "ALTER TABLE u ADD PRIMARY KEY (id), ALTER amount TYPE bigint",
        "ALTER TABLE u SET ENGINE " + engine,
        "CREATE VIEW v AS SELECT id FROM t UNION ALL SELECT id FROM u");
    assertThat(one.run("SELECT count(*) FROM v")).isEqualTo("2");
    assertThat(one.run("DELETE FROM u")).isEqualTo("0 rows");
    assertThat(one.must("INSERT INTO u VALUES (3, 0)", "TABLE u")).isEqualTo("3|0");
    one.must("SAVEPOINT s");
    assertThat(one.run("INSERT INTO u VALUES (1, 0)")).isEqualTo("error 23505");
    one.must("ROLLBACK TO s");
    assertThat(one.must("COMMIT", "SELECT sum(id) FROM u")).isEqualTo("6");
  }

  @Test
  void aWriterGoesOnWhileItsTypeIsRenamed() {
    other.must("CREATE TYPE mood AS ENUM ('calm')", "CREATE TABLE moods (m mood)");
    one.must(
        "ROLLBACK", "BEGIN ISOLATION LEVEL REPEATABLE READ", "INSERT INTO moods VALUES ('calm')");
    CompletableFuture<String> renamed = other.start("ALTER TYPE mood RENAME TO temper");
    one.awaitLockWaitOf(renamed);
    assertThat(one.run("TABLE moods")).isEqualTo("calm");
    one.must("COMMIT");
    assertThat(renamed.join()).isEqualTo("0 rows");
  }
}
