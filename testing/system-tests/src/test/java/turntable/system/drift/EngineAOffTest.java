package turntable.system.drift;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.system.EmbeddedCluster;
import turntable.system.simulation.InVirtualTime;

/** When turntable.needs_engine_a is empty, engine A can be stopped. */
@InVirtualTime
class EngineAOffTest {
  private static final String NEEDS =
      "SELECT kind, count(*) FROM turntable.needs_engine_a GROUP BY 1 ORDER BY 1";
  private static final String BLOCKED = "random() < ALL (SELECT v FROM %s)";

  private static final List<String> WORKLOAD =
      List.of(
          "INSERT INTO t (v) VALUES (2), (3)",
          "UPDATE t SET v = v + 1 WHERE id = (SELECT id FROM t ORDER BY random() LIMIT 1)",
          "SELECT v, count(*) FROM (SELECT v FROM t LIMIT 5) s GROUP BY ROLLUP (v)",
          "BEGIN; CREATE TEMP TABLE stage ON COMMIT DROP AS SELECT * FROM t; DELETE FROM t USING stage WHERE t.id = -stage.id; COMMIT",
          "WITH gone AS (DELETE FROM t WHERE v > 100 RETURNING v) INSERT INTO t (v) SELECT v FROM gone",
          "CREATE OR REPLACE FUNCTION share(x float8) RETURNS float8 RETURN x / (SELECT count(*) FROM t)",
          "DO 'BEGIN UPDATE t SET v = share(v) WHERE share(v) >= 0; END'",
          "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1; SELECT sum(v) FROM t; COMMIT",
          "SELECT count(*) FROM t /* " + "x".repeat(70_000) + " */");

  private EmbeddedCluster cluster;
  private Sql sql;

  @BeforeEach
  void start(@TempDir Path directory) throws SQLException {
    cluster = new EmbeddedCluster(directory);
    sql = new Sql(cluster.connect());
    sql.run("SET turntable.result_cache = off");
    sql.run("ALTER SYSTEM SET turntable.default_engine = b");
    sql.run("CREATE TABLE t (id serial PRIMARY KEY, v float8)");
  }

  @AfterEach
  void stop() throws SQLException {
    sql.close();
    cluster.close();
  }

  @Test
  void everyUseOfItIsListedAndNothingElseIsRefused() throws SQLException {
    for (String statement : WORKLOAD) {
      sql.run(statement);
    }
    sql.run("CREATE TABLE staging (v float8, s text)");
    sql.run("SELECT s FROM staging WHERE " + BLOCKED.formatted("staging"));
    sql.run("DROP TABLE staging");
    sql.run("SELECT v FROM t WHERE " + BLOCKED.formatted("t") + " -- " + "x".repeat(70_000));
    sql.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT random() < ALL (SELECT 2); COMMIT");
    sql.run("SET turntable.engine = a; SELECT min(v) FROM t; RESET turntable.engine");
    sql.run("CREATE ROLE audit; ALTER ROLE audit SET turntable.engine = a");
    sql.run("CALL turntable.verify_table('public', 't', true)");
    sql.await(NEEDS, "role|1\nstatement|4\ntable|1", "SELECT 1");

    sql.run("CALL turntable.verify_table('public', 't', false)");
    sql.run("DROP ROLE audit");
    for (String shape :
        sql.run("SELECT DISTINCT shape FROM turntable.needs_engine_a").lines().toList()) {
      sql.run("CALL turntable.dismiss(" + shape + ")");
    }
    sql.await(NEEDS, "", "SELECT 1");
    cluster.stop("engine-a-1");
    cluster.stop("engine-a-2");
    for (String statement : WORKLOAD) {
      assertThat(sql.answer(statement)).doesNotStartWith("error");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void advisoryLocksOutliveIt(boolean held) throws SQLException {
    sql.run("SELECT pg_advisory_xact_lock(1)");
    sql.run("ALTER TABLE pg_advisory.locks SET ENGINE a");
    try (Sql holder = new Sql(cluster.connect())) {
      if (held) {
        holder.run("SELECT pg_advisory_lock(1)");
      }
      cluster.stop("engine-a-1");
      cluster.stop("engine-a-2");
      holder.await("SELECT count(*) FROM turntable.nodes WHERE role = 'engine-a'", "0", "SELECT 1");
      assertThat(holder.answer("INSERT INTO t (v) VALUES (1) RETURNING v")).isEqualTo("1");
      assertThat(sql.answer("SELECT pg_try_advisory_lock(1)")).isEqualTo(held ? "f" : "t");
    }
  }

  @Test
  void noTableStartsBeingVerifiedWithoutIt() throws SQLException {
    turnItOff();
    assertThat(sql.answer("CALL turntable.verify_table('public', 't', true)")).contains("55000");
    assertThat(sql.answer("INSERT INTO t (v) VALUES (1) RETURNING v")).isEqualTo("1");
  }

  @Test
  void aTableThatIsStillVerifiedSaysHowToGoOn() throws SQLException {
    sql.run("CALL turntable.verify_table('public', 't', true)");
    List<String> statements =
        List.of(
            "INSERT INTO t (v) VALUES (1)",
            "SELECT sum(v) FROM t",
            "SELECT v FROM t WHERE id = 1",
            "UPDATE t SET v = 1 WHERE id = 1",
            "UPDATE t SET v = 1 WHERE id = 1; UPDATE t SET v = 2 WHERE id = 1");
    for (String statement : statements) {
      sql.run(statement);
    }
    turnItOff();
    assertThat(statements).allSatisfy(each -> assertThat(sql.answer(each)).contains("0A000"));
    assertThatThrownBy(() -> sql.run("TABLE t"))
        .hasMessageContainingAll("engine A", "verify_table");

    cluster.start("engine-a-1");
    sql.await("SELECT count(*) FROM turntable.nodes WHERE role = 'engine-a'", "1", "SELECT 1");
    assertThat(sql.answer("SELECT v FROM t")).isEqualTo("2");
    stopTheLast("engine-a-1");
    sql.run("CALL turntable.verify_table('public', 't', false)");
    assertThat(sql.answer("SELECT v FROM t")).isEqualTo("2");
  }

  @Test
  void aMoveToItHaltsWithItsTablesCounted() throws SQLException {
    turnItOff();
    sql.run("CALL turntable.migrate('a', '*')");
    sql.await("SELECT state, moved, total FROM turntable.migrations", "halted|0|1", "SELECT 1");
  }

  private void turnItOff() throws SQLException {
    stopTheLast("engine-a-1", "engine-a-2");
  }

  private void stopTheLast(String... nodes) throws SQLException {
    List.of(nodes).forEach(cluster::stop);
    sql.await("SELECT count(*) FROM turntable.nodes WHERE role = 'engine-a'", "0", "SELECT 1");
  }

  @Test
  void aBlockerIsToldToEachNewController() throws SQLException {
    String read = "SELECT v FROM t WHERE " + BLOCKED.formatted("t");
    sql.run(read);
    sql.await(NEEDS, "statement|1", "SELECT 1");
    cluster.stop("controller-1");

    cluster.start("controller-1");
    sql.await("SELECT table_name FROM turntable.blockers", "t", read);
  }

  @Test
  void aQuestionWaitsForAControllerThatIsStarting() throws SQLException {
    cluster.stop("controller-1");
    sql.await("SELECT count(*) FROM turntable.nodes WHERE role = 'controller'", "0", "SELECT 1");
    CompletableFuture<String> read =
        CompletableFuture.supplyAsync(
            () -> sql.answer("SELECT table_name FROM turntable.evidence"));
    cluster.start("controller-1");
    assertThat(read.join()).isEqualTo("t");
  }

  @Test
  void aBlockerWaitsForAnEngineAThatIsStarting() throws SQLException {
    turnItOff();
    CompletableFuture<String> read =
        CompletableFuture.supplyAsync(
            () -> sql.answer("SELECT count(*) FROM t WHERE " + BLOCKED.formatted("t")));
    cluster.start("engine-a-1");
    assertThat(read.join()).isEqualTo("0");
  }

  @Test
  void aLoggedStatementIsPlannedAsASessionPlansIt() throws SQLException {
    sql.run("CREATE TABLE log (who text)");
    sql.run("CREATE MATERIALIZED VIEW low AS SELECT v FROM t WHERE " + BLOCKED.formatted("t"));
    String read = "SELECT id FROM t WHERE " + BLOCKED.formatted("t");
    Map.of(
            "COPY (" + read + ") TO STDOUT",
            "blocked",
            "DECLARE c CURSOR FOR " + read,
            "blocked",
            "PREPARE p (int) AS DELETE FROM t WHERE id = $1 AND " + BLOCKED.formatted("t"),
            "blocked",
            "CREATE TABLE copy AS " + read,
            "blocked",
            "EXPLAIN ANALYZE " + read,
            "blocked",
            "REFRESH MATERIALIZED VIEW low",
            "blocked",
            "INSERT INTO log VALUES (current_user)",
            "passed",
            "COPY log FROM STDIN",
            "passed",
            "WITH a AS (DELETE FROM t RETURNING v) INSERT INTO log SELECT v FROM a",
            "passed",
            "SELECT count(*) FROM pg_class",
            "skipped")
        .forEach((statement, verdict) ->
            assertThat(
                    sql.answer(
                        "CALL turntable.check_statement($q$" + statement + "$q$, 'job', '', 1)"))
                .as(statement)
                .startsWith(verdict));
    assertThat(
            sql.run(
                "SELECT table_name FROM turntable.evidence WHERE verdict = 'held back' ORDER BY 1"))
        .isEqualTo("low\nt");
  }

  @Test
  void aRefreshIsListedAsOne() throws SQLException {
    sql.run(
        "CREATE MATERIALIZED VIEW low AS SELECT v FROM t WHERE "
            + BLOCKED.formatted("t")
            + " WITH NO DATA");
    sql.run("REFRESH MATERIALIZED VIEW low");
    sql.await(
        "SELECT name FROM turntable.needs_engine_a WHERE kind = 'statement'",
        "REFRESH MATERIALIZED VIEW low",
        "SELECT 1");
  }

  @Test
  void theTableOfLocksIsNotListedAndNoTableHidesBesideIt() throws SQLException {
    sql.run("SELECT pg_advisory_xact_lock(1)");
    assertThat(sql.run("SELECT table_name FROM turntable.evidence")).isEqualTo("t");
    assertThat(sql.answer("CALL turntable.readiness('locks')")).contains("42P01");
    assertThat(sql.answer("CREATE TABLE pg_advisory.hidden (v int)")).contains("42501");
    assertThat(
            List.of(
                "ALTER TABLE t SET SCHEMA pg_advisory",
                "ALTER SCHEMA pg_advisory RENAME TO open",
                "ALTER TABLE pg_advisory.locks RENAME TO open",
                "ALTER TABLE pg_advisory.locks SET SCHEMA public",
                "ALTER TABLE pg_advisory.locks DROP CONSTRAINT locks_pkey"))
        .allSatisfy(change -> assertThat(sql.answer(change)).contains("42501"));
  }

  @Test
  void aWriteHoldsBackOnlyItsOwnTable() throws SQLException {
    sql.run("CREATE TABLE picks (v float8)");
    sql.run("WITH s AS (SELECT v FROM t) DELETE FROM picks WHERE " + BLOCKED.formatted("s"));
    sql.await(
        "SELECT table_name, holds_table FROM turntable.blockers ORDER BY 1",
        "picks|t\nt|f",
        "SELECT 1");
  }
}
