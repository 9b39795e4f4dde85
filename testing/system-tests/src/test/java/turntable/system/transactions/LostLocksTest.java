package turntable.system.transactions;

import static org.assertj.core.api.Assertions.assertThat;
import static turntable.system.Polling.until;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import turntable.system.EmbeddedCluster;
import turntable.system.simulation.InVirtualTime;

/** The locks behind foreign keys, and advisory locks, through flips and crashes. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@SuppressWarnings("NullAway.Init")
@InVirtualTime
class LostLocksTest {
  private static final List<String> ENGINE_A = List.of("engine-a-1", "engine-a-2");

  private static final String ENGINES = "SELECT count(*) FROM turntable.nodes WHERE role";

  private EmbeddedCluster cluster;
  private Client one;
  private Client two;

  @BeforeAll
  void start(@TempDir Path root) {
    cluster = new EmbeddedCluster(root, (_, network) -> network);
  }

  @AfterAll
  void stop() {
    cluster.close();
  }

  @BeforeEach
  void createTables() throws SQLException {
    String schema = "lost_" + UUID.randomUUID().toString().substring(0, 8);
    one = new Client(cluster.connect("proxy-1"), schema);
    two = new Client(cluster.connect("proxy-2"), schema);
    one.must(
        "CREATE TABLE p (id int PRIMARY KEY, v int)",
        "INSERT INTO p VALUES (1, 0), (2, 0)",
        "CREATE TABLE c (p int REFERENCES p)",
        "ALTER TABLE c SET ENGINE b");
  }

  @AfterEach
  void disconnect() throws SQLException {
    one.run("DISCARD ALL");
    two.run("DISCARD ALL");
    one.close();
    two.close();
  }

  private void restartEngineA() {
    ENGINE_A.forEach(cluster::stop);
    ENGINE_A.forEach(cluster::start);
  }

  @Test
  void aChildWhoseParentWentAfterACrashCannotCommit() {
    one.must("BEGIN", "INSERT INTO c VALUES (1)");
    restartEngineA();
    assertThat(two.run("DELETE FROM p WHERE id = 1")).isEqualTo("1 rows");
    assertThat(one.run("COMMIT")).isEqualTo("error 40001");
    assertThat(two.must("SELECT count(*) FROM c")).isEqualTo("0");
  }

  @Test
  void aParentThatGainedAChildAfterACrashCannotGo() {
    one.must("BEGIN", "DELETE FROM p WHERE id = 1");
    restartEngineA();
    assertThat(two.run("INSERT INTO c VALUES (1)")).isEqualTo("1 rows");
    assertThat(one.run("COMMIT")).isEqualTo("error 40001");
    assertThat(two.must("SELECT count(*) FROM p")).isEqualTo("2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          CREATE TYPE e AS ENUM ('a')         | ALTER TYPE e RENAME VALUE 'a' TO 'b'
          CREATE TYPE e AS ENUM ('a')         | ALTER TYPE e RENAME TO f
          CREATE SCHEMA renamed_once          | ALTER SCHEMA renamed_once RENAME TO renamed_twice
          CREATE FUNCTION f() RETURNS int RETURN 1 | ALTER FUNCTION f RENAME TO g
          """)
  void aMigrationThatAnotherHasRunAfterACrashCannotCommit(String setUp, String change) {
    one.must(setUp, "BEGIN", change);
    restartEngineA();
    two.must("BEGIN", change, "INSERT INTO c VALUES (NULL)", "COMMIT");
    assertThat(one.run("INSERT INTO c VALUES (NULL); COMMIT")).isEqualTo("error 40001");
    assertThat(two.must("SELECT count(*) FROM c")).isEqualTo("1");
  }

  @Test
  void aTypeWhoseSchemaWasRenamedAfterACrashCannotCommit() {
    one.must("CREATE SCHEMA staging", "BEGIN", "CREATE TYPE staging.state AS ENUM ('new')");
    restartEngineA();
    two.must("ALTER SCHEMA staging RENAME TO live");
    assertThat(one.run("COMMIT")).isEqualTo("error 40001");
  }

  @Test
  void ofTwoHoldersOfANameThatBothDropItOneCommits() {
    one.must("BEGIN", "CREATE TABLE turn (id int)");
    restartEngineA();
    String rest = "INSERT INTO c VALUES (NULL); DROP TABLE turn; COMMIT";
    two.must("BEGIN", "CREATE TABLE turn (id int)", rest);
    assertThat(one.run(rest)).isEqualTo("error 40001");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          CREATE TABLE turn (id int)               | DROP TABLE turn
          CREATE SCHEMA turn                       | DROP SCHEMA turn
          CREATE ROLE turn                         | DROP ROLE turn
          CREATE TYPE turn AS ENUM ()              | DROP TYPE turn
          CREATE FUNCTION turn() RETURNS int RETURN 1 | DROP FUNCTION turn
          """)
  void aHolderOfANameIsNotShownTheWorkOfARivalWithoutATransaction(String take, String free) {
    one.must("BEGIN", take);
    restartEngineA();
    two.must(take, "INSERT INTO c VALUES (NULL)", free);
    assertThat(one.run("SELECT count(*) FROM c")).isEqualTo("error 40001");
  }

  @Test
  void aNameIsHeldThroughFlipsAndACrashThatNoOneUses() {
    one.must("BEGIN", "CREATE TABLE turn (id int)");
    two.must("ALTER TABLE pg_advisory.locks SET ENGINE b", "CREATE TABLE beside (id int)");
    two.must("ALTER TABLE pg_advisory.locks SET ENGINE a");
    one.must("INSERT INTO turn VALUES (1)");
    ENGINE_A.forEach(cluster::stop);
    try {
      // The holder asks for its locks again once its proxy has heard of the failure.
      until(() -> one.must(ENGINES + " = 'engine-a'").equals("0"));
      one.must("SELECT count(*) FROM c");
      assertThat(two.run("SET lock_timeout = 200; CREATE TABLE turn (id int)"))
          .isEqualTo("error 55P03");
    } finally {
      ENGINE_A.forEach(cluster::start);
    }
    one.must("COMMIT");
    two.must("ALTER TABLE pg_advisory.locks SET ENGINE a");
    assertThat(two.must("TABLE turn")).isEqualTo("1");
  }

  @Test
  void withNoEngineDefinitionsCommitButNotTwoHoldersOfAName() {
    List<String> engines = List.of("engine-a-1", "engine-a-2", "engine-b-1", "engine-b-2");
    one.must("BEGIN", "CREATE ROLE turn", "ROLLBACK");
    engines.forEach(cluster::stop);
    try {
      for (Client client : List.of(one, two)) {
        until(() -> client.must(ENGINES + " LIKE 'engine%'").equals("0"));
        client.must("BEGIN", "CREATE ROLE turn", "DROP ROLE turn");
      }
      two.must("COMMIT");
      assertThat(one.run("COMMIT")).isEqualTo("error 40001");
    } finally {
      engines.forEach(cluster::start);
    }
    two.must("ALTER TABLE pg_advisory.locks SET ENGINE a");
  }

  /** A reader's lock is at an engine only once another has wanted it. */
  private void loseLockOfView() {
    assertThat(two.run("BEGIN; LOCK w NOWAIT")).isEqualTo("error 55P03");
    two.must("ROLLBACK");
    restartEngineA();
  }

  @Test
  void aReadersLockThatNobodyWantedOutlastsACrash() {
    one.must("BEGIN", "TABLE p");
    restartEngineA();
    assertThat(two.run("BEGIN; LOCK p NOWAIT")).isEqualTo("error 55P03");
  }

  @Test
  void aReaderWhoseViewWasReplacedAfterACrashIsRefused() {
    one.must("CREATE VIEW w AS TABLE c", "BEGIN", "SAVEPOINT s", "TABLE w");
    loseLockOfView();
    two.must("CREATE OR REPLACE VIEW w AS SELECT id AS p FROM p");
    assertThat(one.run("TABLE w")).isEqualTo("error 40001");
    one.must("ROLLBACK TO s", "TABLE w", "INSERT INTO c VALUES (NULL)");
    loseLockOfView();
    two.must("BEGIN", "CREATE OR REPLACE VIEW w AS TABLE c");
    assertThat(one.run("COMMIT")).isEqualTo("error 40001");
  }

  @Test
  void advisoryLocksLastThroughFlipsAndACrashThatNoOneUses() {
    one.must("SELECT pg_advisory_lock(1), pg_advisory_lock(2)");
    two.must("ALTER TABLE pg_advisory.locks SET ENGINE b");
    one.must("SELECT pg_advisory_unlock(2)");
    assertThat(two.must("SELECT pg_try_advisory_xact_lock(1), pg_try_advisory_xact_lock(2)"))
        .isEqualTo("f|t");
    two.must("ALTER TABLE pg_advisory.locks SET ENGINE a");
    assertThat(two.must("SELECT pg_try_advisory_xact_lock(1)")).isEqualTo("f");
    restartEngineA();
    one.must("UPDATE p SET v = 1");
    assertThat(two.must("SELECT pg_try_advisory_xact_lock(1)")).isEqualTo("f");
  }

  @Test
  void aSessionWhoseLockAnotherHasUsedIsEnded() {
    one.must("SELECT pg_advisory_lock(3)");
    restartEngineA();
    two.must("SELECT pg_advisory_lock(3)", "UPDATE p SET v = 2", "SELECT pg_advisory_unlock(3)");
    assertThat(one.run("UPDATE p SET v = 1")).isEqualTo("error 57P01");
    assertThat(two.must("SELECT sum(v) FROM p")).isEqualTo("4");
  }

  @Test
  void aTransactionWhoseLockAnotherHasUsedCannotCommit() {
    one.must("BEGIN", "SELECT pg_advisory_xact_lock(4)", "INSERT INTO c VALUES (NULL)");
    restartEngineA();
    two.must("BEGIN", "SELECT pg_advisory_xact_lock(4)", "INSERT INTO c VALUES (NULL)", "COMMIT");
    assertThat(one.run("COMMIT")).isEqualTo("error 40001");
    assertThat(one.must("SELECT count(*), pg_try_advisory_xact_lock(4) FROM c")).isEqualTo("1|t");
  }

  @Test
  void aRivalThatWroteNothingStillEndsTheHolderThatLostTheLock() {
    one.must("BEGIN", "SELECT pg_advisory_xact_lock(7)");
    restartEngineA();
    two.must("BEGIN", "SELECT pg_advisory_xact_lock_shared(7)", "COMMIT");
    assertThat(one.run("UPDATE p SET v = 1")).isEqualTo("error 40001");
    one.must("ROLLBACK", "SELECT pg_advisory_lock(7)");
    restartEngineA();
    two.must("SELECT pg_advisory_lock(7)", "SELECT pg_advisory_unlock(7)");
    assertThat(one.run("SELECT 1")).isEqualTo("error 57P01");
  }

  @Test
  void lockingMoreRowsThanALimitTakesIsRefused() {
    assertThat(one.run("SELECT id FROM p WHERE pg_try_advisory_lock(id) LIMIT 1"))
        .isEqualTo("error 0A000");
  }

  @Test
  void aClientThatVanishesFreesItsLocks() throws SQLException {
    one.must("SELECT pg_advisory_lock(5)");
    CompletableFuture<String> waiting =
        two.start("SELECT 1 FROM (SELECT pg_advisory_lock(5)) locked");
    one.vanish();
    assertThat(waiting.join()).isEqualTo("1");
  }

  @Test
  void aDeadlockThroughARowAndAnAdvisoryLockIsFound() {
    one.must("BEGIN", "SELECT pg_advisory_xact_lock(6)");
    two.must("BEGIN", "UPDATE p SET v = 1 WHERE id = 1");
    CompletableFuture<String> first = one.start("UPDATE p SET v = 2 WHERE id = 1");
    CompletableFuture<String> second = two.start("SELECT pg_advisory_xact_lock(6)");
    assertThat(List.of(first.join(), second.join())).containsOnlyOnce("error 40P01");
  }
}
