package turntable.system.drift;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import turntable.demo.FaultyEngineB;
import turntable.system.EmbeddedCluster;
import turntable.system.ToleratesPauses;

/** What users learn of each statement's speed, and what a migration does about a slow one. */
@ToleratesPauses
class SpeedTest {
  private static final String NEWEST = " FROM turntable.migrations ORDER BY id DESC LIMIT 1";

  private static final FaultyEngineB ENGINE_B = new FaultyEngineB();
  private static EmbeddedCluster cluster;
  private static Sql sql;

  @BeforeAll
  static void start(@TempDir Path directory) throws SQLException {
    cluster = new EmbeddedCluster(directory, ENGINE_B);
    sql = new Sql(cluster.connect("proxy-1"));
  }

  @AfterAll
  static void stop() throws SQLException {
    sql.close();
    cluster.close();
  }

  @BeforeEach
  void reset() throws SQLException {
    sql.run("RESET ROLE; SET turntable.result_cache = off; SELECT pg_stat_statements_reset()");
  }

  @Test
  void countsByEngineOverAllProxiesWithoutLiterals() throws SQLException {
    sql.run("CREATE TABLE cards (id int PRIMARY KEY, pan text)");
    sql.run("INSERT INTO cards VALUES (1, '4111'), (2, '4222') /* for Ada */");
    try (Sql other = new Sql(cluster.connect("proxy-2"))) {
      for (int i = 0; i < 6; i++) {
        if (i == 4) {
          sql.run("ALTER TABLE cards SET ENGINE b");
        }
        (i % 2 == 0 ? sql : other).run("SELECT id FROM cards WHERE pan <> '4333" + i + "'");
      }
      assertThat(
              sql.run(
                  "SELECT query, engine, calls, rows, mean_ms > 0 AND p99_ms = max_ms FROM turntable.statements ORDER BY 1, 2"))
          .isEqualTo(
              """
              INSERT INTO cards VALUES ($1, $2), ($3, $4)|a|1|2|t
              SELECT id FROM cards WHERE pan <> $1|a|4|8|t
              SELECT id FROM cards WHERE pan <> $1|b|2|4|t\
              """);
      other.run("SELECT id FROM cards WHERE pan <> '43335'");
      assertThat(sql.run("SELECT calls, rows FROM pg_stat_statements WHERE query LIKE 'SELECT%'"))
          .as("with the answer from the result cache")
          .isEqualTo("7|14");
    }
    sql.run("SELECT pg_stat_statements_reset()");
    assertThat(sql.run("SELECT count(*) FROM pg_stat_statements")).isEqualTo("0");
    sql.run("SELECT id FROM cards WHERE pan <> '4'");
    assertThat(sql.run("SELECT calls FROM pg_stat_statements")).isEqualTo("1");
  }

  @Test
  void aRoleSeesOnlyItsOwnTexts() throws SQLException {
    sql.run("CREATE TABLE fees (id int); CREATE ROLE clerk; GRANT SELECT ON fees TO clerk");
    sql.run("SELECT * FROM fees");
    sql.run("SET ROLE clerk");
    sql.run("SELECT * FROM fees");
    for (String view : List.of("turntable.statements", "pg_stat_statements")) {
      assertThat(sql.run("SELECT query, calls FROM " + view + " ORDER BY 1"))
          .isEqualTo("<insufficient privilege>|1\nSELECT * FROM fees|1");
    }
    assertThat(sql.answer("SELECT pg_stat_statements_reset()")).isEqualTo("error 42501");
  }

  @Test
  void manySimilarTablesShareARow() throws SQLException {
    for (int i = 10; i < 30; i++) {
      sql.run("CREATE TABLE shop_" + i + " (id int)");
      sql.run("SELECT max(id) FROM shop_" + i);
      if (i == 12) {
        assertThat(sql.run("SELECT count(*) FROM turntable.statements")).isEqualTo("3");
      }
    }
    assertThat(sql.run("SELECT query, calls FROM turntable.statements"))
        .isEqualTo("SELECT max(id) FROM shop_10 /* and on similar tables */|20");
  }

  @Test
  void aSharedRowTakesTheRoomOfOne() throws SQLException {
    for (int table = 0; table < 9; table++) {
      sql.run("CREATE TABLE branch_" + table + " (id int)");
    }
    for (int shape = 0; shape < 600; shape++) {
      for (int table = 0; table < 9; table++) {
        sql.run("SELECT id AS c" + shape + " FROM branch_" + table);
      }
    }
    assertThat(sql.run("SELECT count(*), sum(calls) FROM turntable.statements"))
        .isEqualTo("600|5400");
  }

  @Test
  void aSlowShapeIsNamedBeforeItsTableMoves() throws SQLException {
    sql.run("CREATE TABLE slow_1 AS SELECT n FROM generate_series(1, 2500) n");
    sql.run("CREATE TABLE slow_2 AS TABLE slow_1; CREATE TABLE quick (id int)");
    // The same answer, from every pair of rows.
    ENGINE_B.plant(
        "(?s)^(?=.*\\bmin\\()(.*)$",
        "$1 AND (SELECT count(*) c0 FROM t0 r1 JOIN t0 r2 ON TRUE"
            + " WHERE length(CAST(CAST(r1.n AS BIGINT) * CAST(r2.n AS BIGINT) AS STRING)) > 3) >= 0L",
        false);
    for (int i = 0; i < 10; i++) {
      sql.run("SELECT min(n) FROM slow_1 WHERE n <> 77");
      sql.run("SELECT min(n) FROM slow_2 WHERE n <> 77");
    }
    assertThat(sql.run("CALL turntable.readiness('slow_*')")).isEmpty();
    assertThat(sql.run("SELECT bool_or(pauses_migration) FROM turntable.slow_on_b"))
        .as("listed, but no ratio is set")
        .isEqualTo("f");
    sql.run("ALTER SYSTEM SET turntable.max_slowdown = 10");
    assertThat(sql.run("SELECT statement FROM turntable.slow_on_b WHERE pauses_migration"))
        .matches("SELECT min\\(n\\) FROM slow_. WHERE n <> \\$1");

    migrate("quick", "done");
    migrate("slow_1", "paused");
    assertThat(sql.run("SELECT moved, note" + NEWEST)).startsWith("0|").contains("SELECT min(n)");
    sql.run("CALL turntable.resume_migration()");
    sql.await("SELECT state, moved" + NEWEST, "done|1", "SELECT 1");

    migrate("slow_2", "paused");
    assertThat(sql.answer("ALTER SYSTEM SET turntable.max_slowdown = -1")).isEqualTo("error 22023");
    sql.run("ALTER SYSTEM SET turntable.max_slowdown = 0");
    assertThat(sql.run("SHOW turntable.max_slowdown")).isEqualTo("0");
    migrate("slow_2", "done");
  }

  @Test
  void explainAnalyzeShowsTheRowsOfEachStep() throws SQLException {
    sql.run("CREATE TABLE sales AS SELECT n, n % 4 AS shop FROM generate_series(1, 100) n");
    sql.run("CREATE TABLE shops AS SELECT id FROM generate_series(0, 3) id");
    for (String engine : List.of("a", "b")) {
      sql.run("ALTER TABLE sales SET ENGINE " + engine);
      assertThat(
              steps(
                  "SELECT id, count(*) FROM sales JOIN shops ON id = shop WHERE n % 2 = 0 GROUP BY 1"))
          .isEqualTo(
              """
              -> Aggregate (rows=2 loops=1)
                 -> Hash Join (rows=50 loops=1)
                    -> Filter (rows=50 loops=1)
                       -> Scan of t0 (rows=100 loops=1)
                    -> Scan of t1 (rows=4 loops=1)\
              """);
      assertThat(steps("UPDATE sales SET n = n + 10 WHERE n % 10 = 0"))
          .contains("Filter (rows=10 ");
    }
    assertThat(sql.run("SELECT sum(n) FROM sales")).as("each write ran once").isEqualTo("5250");
  }

  private static String steps(String statement) throws SQLException {
    return sql.run("EXPLAIN ANALYZE " + statement)
        .lines()
        .filter(line -> line.strip().startsWith("->"))
        .map(line -> line.replaceAll(" time=[0-9.]+ ms", ""))
        .collect(Collectors.joining("\n"));
  }

  private static void migrate(String tables, String end) throws SQLException {
    sql.run("CALL turntable.migrate('b', '" + tables + "')");
    sql.await("SELECT state <> 'running'" + NEWEST, "t", "SELECT 1");
    assertThat(sql.run("SELECT state" + NEWEST)).isEqualTo(end);
  }
}
