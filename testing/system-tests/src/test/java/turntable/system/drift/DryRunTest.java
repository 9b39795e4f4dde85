package turntable.system.drift;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.client.Endpoint;
import turntable.system.EmbeddedCluster;
import turntable.system.ProcessCluster;
import turntable.system.Shell;

/** The dry run and the record of moves, on a cluster with two databases. */
class DryRunTest {
  @TempDir private static Path directory;
  private static EmbeddedCluster cluster;
  private static Sql sql;
  private static Sql billing;

  @BeforeAll
  static void start() throws SQLException {
    cluster = new EmbeddedCluster(directory);
    sql = new Sql(cluster.connect());
    sql.run("CREATE DATABASE billing");
    billing =
        new Sql(
            Endpoint.fromEnvironment(cluster.environment()).connect(Map.of("PGDBNAME", "billing")));
    sql.run("CREATE TABLE kept (id serial PRIMARY KEY, n int); INSERT INTO kept (n) VALUES (1)");
  }

  @AfterAll
  static void stop() throws SQLException {
    sql.close();
    billing.close();
    cluster.close();
  }

  private static Shell.Result migrate(String... options) {
    return Shell.run(
        Map.of(),
        ProcessCluster.command(
            Stream.concat(
                    Stream.of("migrate", "--dir=" + cluster.directory().root()), Stream.of(options))
                .toArray(String[]::new)));
  }

  private static String logOf(String database, String... statements) throws IOException {
    return "--jsonlog="
        + Files.write(
            directory.resolve("log.json"),
            Stream.of(statements)
                .map(each ->
                    "{\"session_id\":\"1\",\"dbname\":\"%s\",\"message\":\"statement: %s\"}"
                        .formatted(database, each))
                .toList());
  }

  private static void call(String procedure) throws SQLException {
    sql.run("CALL turntable." + procedure);
    sql.await(
        "SELECT state FROM turntable.migrations ORDER BY id DESC LIMIT 1", "done", "SELECT 1");
  }

  @Test
  void aLoggedStatementIsBoundWhereItWasSent() throws Exception {
    for (Sql each : List.of(sql, billing)) {
      each.run("CREATE SCHEMA eu; CREATE TABLE eu.fees (v float8); CREATE TABLE fees (v float8)");
    }
    String write = "DELETE FROM fees WHERE random() < ALL (SELECT v FROM fees)";
    Shell.Result run =
        migrate("--to=b", "--dry-run", logOf("billing", "SET search_path = eu", write));
    assertThat(run.output()).contains("billing.eu.fees: held back by this write", "Held back: 1.");

    String elsewhere = logOf("prod", "SELECT v FROM fees");
    run = migrate("--to=b", "--dry-run", "--tables=billing.public.*", elsewhere);
    assertThat(run.output()).contains("--database prod=");
    assertThat(run.status()).isOne();
    assertThat(
            migrate(
                    "--to=b",
                    "--dry-run",
                    "--tables=billing.public.*",
                    "--database=prod=billing",
                    elsewhere)
                .checked())
        .contains("billing.public.fees: ready; 1 of 1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CALL close_month()",
        "CALL turntable.close_month()",
        "SET no_such_setting = 1",
        "SET statement_timeout = 'soon'",
        "SET LOCAL TIME ZONE 'Mars/Olympus'",
        "SET ROLE nobody",
        "RESET no_such_setting",
        "SHOW no_such_setting",
        "ALTER SYSTEM SET no_such_setting = 1",
        "CREATE TEMP TABLE w (n no_such_type)",
        "CREATE TABLE w (n int DEFAULT no_such_function())",
        "CREATE VIEW w AS SELECT no_such_function(n) FROM kept",
        "CREATE INDEX ON kept USING no_such_method (n)",
        "ALTER TABLE kept ADD m no_such_type",
        "GRANT SELECT ON kept TO nobody",
        "TRUNCATE no_such_table",
        "ANALYZE no_such_table",
        "COPY no_such_table TO STDOUT",
        "COPY kept TO STDOUT (FORMAT no_such_format)",
        "EXPLAIN SELECT no_such_function()"
      })
  void whatIsRefusedWhenSentIsRefusedInALog(String statement) {
    assertThat(check(statement)).startsWith("error").isEqualTo(sql.answer(statement));
  }

  @ParameterizedTest
  @ValueSource(strings = {"BEGIN", "SET SESSION CHARACTERISTICS AS TRANSACTION"})
  void anIsolationLevelIsJudgedAsItIsWhenSent(String start) throws SQLException {
    for (String level : List.of("SERIALIZABLE", "REPEATABLE READ")) {
      String statement = start + " ISOLATION LEVEL " + level;
      try (Sql other = new Sql(cluster.connect())) {
        assertThat(check(statement).startsWith("error"))
            .isEqualTo(other.answer(statement).startsWith("error"));
      }
    }
  }

  @Test
  void aStoredBodyIsJudgedBeforeItHasRun() throws SQLException {
    billing.run(
        """
        CREATE SCHEMA books;
        CREATE TABLE books.fees (v float8);
        CREATE TABLE books.months (id int PRIMARY KEY, total numeric);
        CREATE FUNCTION books.thin(m int) RETURNS void LANGUAGE sql SET search_path = books
          AS 'DELETE FROM fees WHERE random() < ALL (SELECT v + m FROM fees)';
        CREATE PROCEDURE books.close_month() LANGUAGE plpgsql AS $$
          DECLARE
            m record;
            later CURSOR (k int) FOR SELECT * FROM books.months WHERE id > k;
          BEGIN
            FOR m IN SELECT * FROM books.months LOOP
              FOR n IN later(m.id) LOOP
                CASE n.id WHEN 1 THEN UPDATE books.months SET total = n.total WHERE id = m.id;
                END CASE;
              END LOOP;
            END LOOP;
          EXCEPTION WHEN others THEN RAISE NOTICE '%', sqlerrm;
          END $$;
        CREATE PROCEDURE books.any_table(t text) LANGUAGE plpgsql
          AS $$BEGIN EXECUTE 'TRUNCATE ' || t; END$$;
        CREATE PROCEDURE books.audit() LANGUAGE plpgsql AS $$BEGIN
          IF false THEN PERFORM pg_switch_wal(); END IF; END$$
        """);
    try {
      Shell.Result run = migrate("--to=b", "--dry-run", "--tables=billing.books.*");
      assertThat(run.output())
          .contains(
              "billing.books.thin: blocked",
              "billing.books.fees: held back by this write",
              "billing.books.any_table: partly checked",
              "billing.books.audit: refused",
              "audit, line 2",
              "billing.books.months: ready; 3 of 3",
              "1 passed")
          .doesNotContain("close_month");
      assertThat(run.status()).isOne();
      String logged = "CALL turntable.check_statement($q$%s$q$, 'job', '', 1)";
      assertThat(billing.answer(logged.formatted("DO 'BEGIN CALL books.audit(); END'")))
          .startsWith("error 0A000");
      assertThat(billing.answer(logged.formatted("CALL books.close_month()"))).startsWith("passed");
      assertThat(billing.answer(logged.formatted("SELECT books.thin(1)"))).startsWith("blocked");
    } finally {
      billing.run("DROP SCHEMA books CASCADE");
    }
  }

  @Test
  void aTableIsNotReadyIfAFunctionBehindItIsRefused() throws SQLException {
    billing.run(
        """
        CREATE SCHEMA coded;
        CREATE EXTENSION pgcrypto SCHEMA coded;
        SET search_path = coded;
        CREATE FUNCTION bad(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql
          AS 'BEGIN IF n < 0 THEN PERFORM pg_switch_wal(); END IF; RETURN n; END';
        CREATE FUNCTION relay(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql
          AS 'BEGIN RETURN coded.bad(n); END';
        CREATE FUNCTION general(n anyelement) RETURNS int LANGUAGE plpgsql
          AS 'BEGIN RETURN coded.bad(n); END';
        CREATE FUNCTION fire() RETURNS trigger LANGUAGE plpgsql
          AS 'BEGIN PERFORM coded.relay(1); RETURN new; END';
        CREATE FUNCTION pass() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN new; END';
        CREATE DOMAIN filled AS int DEFAULT relay(1);
        CREATE DOMAIN over_filled AS filled;
        CREATE TABLE by_default (n int DEFAULT relay(1));
        CREATE TABLE by_any_type (n int DEFAULT general(1));
        CREATE TABLE by_check (n int CHECK (bad(n) > 0));
        CREATE TABLE by_base_domain (n over_filled);
        CREATE TABLE by_domain (n filled);
        CREATE TABLE by_trigger (n int);
        CREATE TRIGGER f BEFORE DELETE ON by_trigger FOR EACH ROW EXECUTE FUNCTION fire();
        CREATE TABLE by_condition (n int);
        CREATE TRIGGER f AFTER UPDATE ON by_condition FOR EACH ROW WHEN (bad(new.n) > 0) EXECUTE FUNCTION pass();
        CREATE TABLE by_partition (n int) PARTITION BY LIST (n);
        CREATE TABLE part PARTITION OF by_partition DEFAULT;
        CREATE TRIGGER f BEFORE DELETE ON part FOR EACH ROW EXECUTE FUNCTION fire();
        CREATE MATERIALIZED VIEW by_query AS SELECT relay(1) WITH NO DATA;
        CREATE TABLE sound (n bytea DEFAULT gen_random_bytes(4));
        CREATE TRIGGER f BEFORE INSERT ON sound FOR EACH ROW EXECUTE FUNCTION pass();
        RESET search_path
        """);
    try {
      billing.run("TABLE coded.by_default; TABLE coded.by_default; TABLE coded.sound");
      Shell.Result run = migrate("--to=b", "--dry-run", "--tables=billing.coded.*");
      assertThat(run.output())
          .contains("by_default: refused", "With a refused function: 9.", "sound: ready")
          .doesNotContain("armor");
      String others =
          "SELECT table_name FROM turntable.evidence WHERE table_schema = 'coded' AND verdict %s";
      assertThat(billing.run(others.formatted("<> 'refused'"))).isEqualTo("sound");
      assertThat(sql.run(others.formatted("= 'ready'"))).isEmpty();
      billing.run("CREATE OR REPLACE FUNCTION coded.bad(n int) RETURNS int IMMUTABLE RETURN n");
      assertThat(migrate("--to=b", "--dry-run", "--tables=billing.coded.*").checked())
          .contains("by_default: ready");
    } finally {
      billing.run("DROP SCHEMA coded CASCADE");
    }
  }

  private static String check(String statement) {
    return sql.answer("CALL turntable.check_statement($q$" + statement + "$q$, 'job', '', 1)");
  }

  @Test
  void checkingChangesNothingAndWaitsForNoLock() throws SQLException {
    try (Sql writer = new Sql(cluster.connect())) {
      writer.run("BEGIN; UPDATE kept SET n = 2");
      String state =
          "SELECT (SELECT count(*) FROM pg_class), (SELECT count(*) FROM pg_roles), (SELECT count(*) FROM turntable.moves), (SELECT last_value FROM kept_id_seq), current_setting('TimeZone'), current_setting('turntable.default_engine'), current_schemas(true), * FROM kept";
      String before = sql.run(state);
      assertThat(
              List.of(
                  "TRUNCATE kept RESTART IDENTITY",
                  "DROP TABLE kept",
                  "LOCK kept",
                  "VACUUM kept",
                  "ALTER TABLE kept ALTER n TYPE text",
                  "ALTER TABLE kept ADD m int DEFAULT nextval('kept_id_seq')",
                  "ALTER TABLE kept SET ENGINE b",
                  "ALTER SEQUENCE kept_id_seq RESTART 7",
                  "CREATE UNIQUE INDEX CONCURRENTLY ON kept (n)",
                  "CREATE TEMP TABLE w (id serial PRIMARY KEY, n int CHECK (n > 0)) ON COMMIT DROP",
                  "CREATE TABLE w AS TABLE kept",
                  "CREATE ROLE clerk",
                  "DROP DATABASE billing WITH (FORCE)",
                  "SET TIME ZONE 'Asia/Tokyo'",
                  "RESET ROLE",
                  "SHOW ALL",
                  "ALTER SYSTEM SET turntable.default_engine = b",
                  // The dump already has what these did.
                  "CREATE TABLE kept (id int)",
                  "ALTER TABLE kept ADD n int",
                  "ALTER TABLE kept DROP gone",
                  "ALTER TABLE gone RENAME TO kept",
                  "DROP INDEX gone"))
          .allSatisfy(statement -> assertThat(check(statement)).doesNotStartWith("error"));
      assertThat(sql.run(state)).isEqualTo(before);
      assertThat(billing.run("SELECT 1")).isEqualTo("1");
    }
  }

  @Test
  void aSchemaChangeIsNoTraffic() throws SQLException {
    sql.run(
        "CREATE SCHEMA idle; CREATE TABLE idle.accounts (id int); CREATE TABLE idle.payouts (account int, n int)");
    for (String change :
        List.of(
            "accounts ADD PRIMARY KEY (id)",
            "payouts ADD FOREIGN KEY (account) REFERENCES idle.accounts",
            "payouts ADD CHECK (n > 0)",
            "payouts ALTER n SET NOT NULL",
            "payouts ALTER n TYPE numeric(9)",
            "payouts ADD r float8 DEFAULT random()")) {
      sql.run("ALTER TABLE idle." + change);
    }
    String verdicts =
        "SELECT verdict FROM turntable.evidence WHERE table_schema = 'idle' ORDER BY table_name";
    assertThat(migrate("--to=b", "--dry-run", "--tables=idle.*").checked())
        .contains("With no traffic seen: 2.");
    sql.run(
        "BEGIN; ALTER TABLE idle.accounts ADD note text; SELECT count(*) FROM idle.payouts; COMMIT");
    sql.await(verdicts, "unseen\nready", "CALL turntable.readiness('idle.*')");
  }

  @Test
  void aMoveStaysOnRecordUnderTheNameThatItsTableHad() throws SQLException {
    billing.run("CREATE TABLE model (id int); CREATE TABLE single (id int)");
    call("migrate('b', 'model')");
    billing.run("ALTER TABLE single SET ENGINE b");
    billing.run("ALTER TABLE model RENAME TO backup; DROP TABLE single");
    assertThat(
            sql.run(
                "SELECT table_name FROM turntable.moves WHERE table_name IN ('model', 'single') ORDER BY 1"))
        .isEqualTo("model\nsingle");
    assertThat(
            sql.run("SELECT database, table_name FROM turntable.moves WHERE name_now = 'backup'"))
        .isEqualTo("billing|model");
    billing.run("DROP TABLE backup");
    assertThat(sql.run("SELECT engine, name_now FROM turntable.moves WHERE table_name = 'model'"))
        .isEqualTo("b|null");
  }

  @Test
  void aMoveThatWasAskedForTwiceCanBeUndone() throws SQLException {
    sql.run("CREATE TABLE twice (id int)");
    call("migrate('b', 'twice')");
    call("migrate('b', 'twice')");
    migrate("--undo").checked();
    assertThat(sql.run("SELECT engine FROM turntable.routes WHERE table_name = 'twice'"))
        .isEqualTo("a");
  }

  @Test
  void aJobsStatementsAreCheckedOnTheTablesThatItMakes() throws Exception {
    String[] job = {
      "CREATE TEMP TABLE due AS SELECT id FROM kept",
      "ALTER TABLE due ADD paid bool",
      "CREATE UNIQUE INDEX ON due (id)",
      "CREATE TEMP VIEW unpaid AS SELECT id FROM due WHERE NOT paid",
      "INSERT INTO due VALUES (1, true) ON CONFLICT (id) DO NOTHING",
      "UPDATE kept SET n = 0 WHERE id IN (TABLE unpaid)"
    };
    assertThat(migrate("--to=b", "--dry-run", "--tables=kept", logOf("", job)).output())
        .contains("3 passed")
        .doesNotContain("Not checked");
    job[job.length - 1] = "SELECT missing FROM due";
    assertThat(migrate("--to=b", "--dry-run", "--tables=kept", logOf("", job)).output())
        .contains("Not checked (42703)");
  }
}
