package turntable.system.rights;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import turntable.system.EmbeddedCluster;
import turntable.system.ToleratesPauses;
import turntable.system.transactions.Client;

/** Who sees what of the past, and how an operator brings it back. */
@ToleratesPauses
class PastRightsTest {
  private static final EmbeddedCluster CLUSTER = EmbeddedCluster.shared();
  private static final String DATABASE = "past_rights";

  private Client now;
  private Client then;

  private static void administer(String sql) throws SQLException {
    try (Client admin = new Client(CLUSTER.connect())) {
      admin.must(sql);
    }
  }

  @BeforeEach
  void connect() throws SQLException {
    administer("CREATE DATABASE " + DATABASE);
    now = new Client(CLUSTER.endpoint().connect(Map.of("PGDBNAME", DATABASE)));
    then = new Client(CLUSTER.endpoint().connect(Map.of("PGDBNAME", DATABASE)));
    now.must("CREATE ROLE past_reader");
  }

  @AfterEach
  void drop() throws SQLException {
    now.close();
    then.close();
    administer("DROP DATABASE " + DATABASE + " WITH (FORCE)");
    administer("DROP ROLE IF EXISTS past_reader");
  }

  private String moment() {
    String time = now.must("SELECT pg_sleep(0.002)", "SELECT to_json(now()) #>> '{}'");
    now.must("SELECT pg_sleep(0.002)");
    return time;
  }

  /** Runs the commands of the page that are indented by so much. */
  private static void follow(String indent, String first) throws Exception {
    String steps =
        Files.readAllLines(Path.of("../../docs/sql/past.md")).stream()
            .filter(line -> line.matches(indent + "\\S.*"))
            .collect(Collectors.joining("\n"));
    CLUSTER
        .client(
            "bash",
            "-eo",
            "pipefail",
            "-c",
            "export PGDATABASE=" + DATABASE + "; " + first + "\n" + steps)
        .checked();
  }

  @Test
  void textsThatWereRemovedAreClosedToOthers() {
    now.must(
        """
        CREATE FUNCTION dropped() RETURNS text LANGUAGE sql AS $$SELECT 'secret'$$; CREATE FUNCTION replaced() RETURNS text RETURN 'secret';
        CREATE VIEW v AS SELECT 'secret' AS s; CREATE TABLE t (s text DEFAULT 'secret' CHECK (s <> 'secret')); CREATE INDEX i ON t ((s || 'secret'));
        CREATE FUNCTION fire() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN new; END';
        CREATE TRIGGER g BEFORE INSERT ON t FOR EACH ROW WHEN (new.s = 'secret') EXECUTE FUNCTION fire('secret');
        CREATE TABLE own (n int DEFAULT 7); ALTER TABLE own OWNER TO past_reader
        """);
    String time = moment();
    now.must(
        """
        DROP FUNCTION dropped; CREATE OR REPLACE FUNCTION replaced() RETURNS text RETURN ''; DROP VIEW v; DROP TRIGGER g ON t; DROP INDEX i;
        ALTER TABLE t ALTER s DROP DEFAULT, DROP CONSTRAINT t_s_check; ALTER TABLE own ALTER n DROP DEFAULT
        """);
    then.must("SET turntable.as_of = '" + time + "'");
    for (String query :
        List.of(
            "SELECT prosrc FROM pg_proc WHERE proname = 'dropped'",
            "SELECT pg_get_functiondef(" + now.must("SELECT 'replaced'::regproc::oid") + ")",
            "SELECT definition FROM pg_views WHERE viewname = 'v'",
            "SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef",
            "SELECT pg_get_constraintdef(oid) FROM pg_constraint",
            "SELECT indexdef FROM pg_indexes WHERE indexname = 'i'",
            "SELECT pg_get_triggerdef(oid) FROM pg_trigger",
            "SELECT encode(tgargs, 'escape') FROM pg_trigger")) {
      assertThat(then.must("RESET ROLE", query)).as(query).contains("secret");
      assertThat(then.must("SET ROLE past_reader", query)).as(query).doesNotContain("secret");
    }
    assertThat(
            then.must(
                "SELECT column_default FROM information_schema.columns WHERE table_name = 'own'"))
        .isEqualTo("7");
  }

  @Test
  void soAreNamesLabelsAndComments() {
    now.must(
        """
        CREATE SCHEMA secret_schema; CREATE TYPE secret_schema.secret_type AS ENUM ('secret_label'); CREATE TYPE e AS ENUM ('secret');
        CREATE TABLE secret_schema.secret_table (secret_id serial PRIMARY KEY, s secret_schema.secret_type);
        CREATE TABLE t (id int PRIMARY KEY, secret_column int UNIQUE CHECK (secret_column > 0) REFERENCES secret_schema.secret_table);
        CREATE FUNCTION fire() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN new; END';
        CREATE TRIGGER secret_trigger BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION fire();
        COMMENT ON TABLE t IS 'secret'; COMMENT ON SCHEMA public IS 'secret'; COMMENT ON TABLE secret_schema.secret_table IS 'secret';
        CREATE TYPE mood AS ENUM ('glad'); CREATE TABLE own (id int, gone mood UNIQUE, n serial REFERENCES t); ALTER TABLE own OWNER TO past_reader
        """);
    String table = now.must("SELECT 'secret_schema.secret_table'::regclass::oid");
    String time = moment();
    now.must(
        """
        DROP SCHEMA secret_schema CASCADE; ALTER TABLE t DROP secret_column; DROP TRIGGER secret_trigger ON t; DROP TYPE mood CASCADE;
        ALTER TYPE e RENAME VALUE 'secret' TO 'open'; COMMENT ON TABLE t IS NULL; COMMENT ON SCHEMA public IS 'open'; ALTER TABLE own DROP n
        """);
    then.must("SET turntable.as_of = '" + time + "'");
    for (String query :
        List.of(
            "SELECT nspname FROM pg_namespace",
            "SELECT relname FROM pg_class",
            "SELECT typname FROM pg_type",
            "SELECT attname FROM pg_attribute",
            "SELECT conname FROM pg_constraint",
            "SELECT tgname FROM pg_trigger",
            "SELECT enumlabel FROM pg_enum",
            "SELECT description FROM pg_description",
            "SELECT obj_description('t'::regclass, 'pg_class')",
            "SELECT " + table + "::regclass::text")) {
      assertThat(then.must("RESET ROLE", query)).as(query).contains("secret");
      assertThat(then.must("SET ROLE past_reader", query)).as(query).doesNotContain("secret");
    }
    for (String query : List.of("SELECT enum_range(NULL::e)", "SELECT to_json(ROW(1, 1)::t)")) {
      assertThat(then.run(query)).as(query).isEqualTo("error 42501");
    }
    then.must("TABLE pg_depend", "TABLE pg_indexes", "TABLE information_schema.columns");
    assertThat(
            CLUSTER
                .client(
                    "env",
                    "PGOPTIONS=-c turntable.as_of=" + time,
                    "pg_dump",
                    "--role=past_reader",
                    "--schema-only",
                    "--table=own",
                    DATABASE)
                .checked())
        .contains("gone public.mood", "own_gone_key", "REFERENCES public.t");
  }

  @Test
  void aRevokedRightStaysRevoked() {
    now.must(
        "CREATE FUNCTION f() RETURNS int RETURN 1; CREATE FUNCTION g() RETURNS int RETURN f(); CREATE PROCEDURE p(int) LANGUAGE sql AS 'SELECT 1'");
    String time = moment();
    now.must("REVOKE EXECUTE ON FUNCTION f FROM PUBLIC");
    then.must(
        "SET ROLE past_reader",
        "SET turntable.as_of = '" + time + "'",
        "PREPARE q (int) AS SELECT $1");
    for (String call :
        List.of(
            "DO 'DECLARE n int := f(); BEGIN END'",
            "SELECT g()",
            "EXECUTE q (f())",
            "CALL p(f())")) {
      assertThat(then.run(call)).as(call).isEqualTo("error 42501");
    }
  }

  @Test
  void anImportedSnapshotRunsADefinerThatHasNotChanged() {
    now.must("CREATE FUNCTION f() RETURNS int SECURITY DEFINER RETURN 1");
    String snapshot =
        now.must("BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT pg_export_snapshot()");
    assertThat(
            then.must(
                "BEGIN ISOLATION LEVEL REPEATABLE READ",
                "SET TRANSACTION SNAPSHOT '" + snapshot + "'",
                "SELECT f()"))
        .isEqualTo("1");
  }

  @Test
  void thePageUndoesADeleteThatSharedItsTransaction(@TempDir Path directory) throws Exception {
    now.must(
        "CREATE TABLE payments (id int PRIMARY KEY, note text, twice int GENERATED ALWAYS AS (2 * id) STORED) PARTITION BY RANGE (id)",
        "CREATE TABLE rest PARTITION OF payments DEFAULT; INSERT INTO payments VALUES (1), (2)",
        "DELETE FROM payments WHERE id = 1",
        "INSERT INTO payments VALUES (3), (4)",
        "SELECT pg_sleep(0.002)",
        "UPDATE payments SET note = 'kept' WHERE id = 2; DELETE FROM payments WHERE id > 2");
    follow(" {7,}", "cd '" + directory + "'");
    assertThat(now.must("SELECT concat(twice, note) FROM payments ORDER BY id"))
        .isEqualTo("4kept, 6, 8");
  }

  @Test
  void thePageBringsBackATableWhoseOwnerWasDroppedToo() throws Exception {
    now.must(
        "CREATE TABLE payments AS SELECT 1 AS id; ALTER TABLE payments OWNER TO past_reader; GRANT SELECT ON payments TO past_reader, PUBLIC");
    String time = moment();
    now.must("DROP TABLE payments", "DROP ROLE past_reader");
    follow(" {4}", "WHEN=" + time);
    assertThat(now.must("TABLE payments")).isEqualTo("1");
  }
}
