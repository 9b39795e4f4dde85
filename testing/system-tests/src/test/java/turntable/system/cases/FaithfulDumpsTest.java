package turntable.system.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.system.EmbeddedCluster;
import turntable.system.Postgres;
import turntable.system.ToleratesPauses;
import turntable.system.transactions.Client;

/** A dump has the definitions and the rights of one moment, and restores to the same behaviour. */
@ToleratesPauses
class FaithfulDumpsTest {
  private static final EmbeddedCluster CLUSTER = EmbeddedCluster.shared();

  @TempDir private Path directory;

  /** Without the lines that have a random key. */
  private static List<String> dump(String database, String option) {
    return CLUSTER
        .client(Postgres.BIN + "/pg_dump", option, database)
        .checked()
        .lines()
        .filter(line -> !line.matches(".(un)?restrict .*"))
        .toList();
  }

  private void restore(List<String> dump, String database) throws Exception {
    Path file = Files.write(directory.resolve("dump.sql"), dump);
    CLUSTER.client("psql", "-Xq", "-vON_ERROR_STOP=1", "-f", file.toString(), database).checked();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE t SET a = 1; ALTER TABLE t ADD CHECK (a > 0)",
        "ALTER TABLE t DROP CONSTRAINT t_fee_check, DROP CONSTRAINT t_up_fkey",
        "CREATE OR REPLACE VIEW v AS SELECT id, note FROM t",
        "DROP VIEW v; DROP INDEX i; DROP TRIGGER g ON t; DROP FUNCTION f",
        "ALTER INDEX i RENAME TO j; ALTER FUNCTION fire RENAME TO later; ALTER DOMAIN d RENAME TO e",
        "CREATE OR REPLACE FUNCTION f(n d DEFAULT 2) RETURNS int RETURN (SELECT count(note) FROM t)"
      })
  void aDumpThatWaitsForAMigrationShowsNothingOfIt(String migration) throws Exception {
    try (Database source = new Database(CLUSTER, "faithful_migrated");
        Client watcher = new Client(CLUSTER.connect())) {
      source.client.must(
          """
          CREATE TABLE t (id int PRIMARY KEY, a int, fee int CHECK (fee >= 0), up int REFERENCES t); INSERT INTO t VALUES (1, 0, 0, 1);
          CREATE VIEW v AS SELECT id FROM t; CREATE INDEX i ON t (a); CREATE DOMAIN d AS int; CREATE TYPE pair AS (n d);
          CREATE FUNCTION f(n d DEFAULT 1) RETURNS int RETURN n;
          CREATE FUNCTION fire() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN new; END';
          CREATE TRIGGER g BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION fire()
          """);
      List<String> before = dump(source.name, "-Fp");
      source.client.must("BEGIN; ALTER TABLE t ADD note text; " + migration);
      CompletableFuture<List<String>> beside =
          CompletableFuture.supplyAsync(() -> dump(source.name, "-Fp"));
      String waiting =
          "SELECT count(*) FROM pg_stat_activity WHERE datname = 'faithful_migrated' AND query LIKE 'LOCK TABLE%'";
      while (!beside.isDone() && watcher.must(waiting).equals("0")) {
        Thread.sleep(20);
      }
      source.client.must("COMMIT");
      assertThat(beside.get()).isEqualTo(before);
    }
  }

  /** Each makes a table {@code t} that takes default values, and a view {@code v}. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE t (terms interval day DEFAULT '30'); CREATE VIEW v AS SELECT DISTINCT terms FROM t",
        """
        CREATE TABLE t (n int DEFAULT 1); CREATE FUNCTION f(x numeric) RETURNS int RETURN 1; CREATE FUNCTION g(VARIADIC numeric[]) RETURNS int RETURN 1;
        CREATE VIEW v AS SELECT DISTINCT f(n) a, f(x => n) b, f(-1) c, f('1') d, g(n, n) e, g(VARIADIC ARRAY[n]) h FROM t;
        CREATE FUNCTION f(x int) RETURNS int RETURN 2; CREATE FUNCTION f(x text) RETURNS int RETURN 2;
        CREATE FUNCTION g(VARIADIC int[]) RETURNS int RETURN 2; CREATE FUNCTION g(numeric, numeric) RETURNS int RETURN 2
        """,
        """
        CREATE TYPE pair AS (a int, b text); CREATE FUNCTION f() RETURNS pair LANGUAGE sql AS $$SELECT 1, 'x'$$;
        CREATE TABLE t (s text DEFAULT (f()).b CHECK ((f()).a = 1)); CREATE VIEW v AS SELECT DISTINCT s FROM t
        """,
        """
        CREATE TABLE t (n int DEFAULT 1); CREATE FUNCTION sound(t) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT $1.n > 0';
        ALTER TABLE t ADD CHECK (sound(t)); CREATE VIEW v AS SELECT DISTINCT sound(t) a, sound(d.r) b FROM t, (SELECT t AS r FROM t) d
        """,
        """
        CREATE TYPE cash AS (amount int, currency text); CREATE FUNCTION f(c cash) RETURNS int LANGUAGE sql AS 'SELECT coalesce(c.amount, 1)';
        CREATE TABLE t (n int DEFAULT f('(3,EUR)')); CREATE VIEW v AS SELECT DISTINCT n, f(NULL) a, f(c => '(4,EUR)') b FROM t;
        CREATE FUNCTION f(c text) RETURNS int RETURN 500
        """,
        """
        CREATE TYPE pair AS (a int); CREATE FUNCTION f(p pair DEFAULT NULL, VARIADIC c pair[] DEFAULT NULL) RETURNS int LANGUAGE sql AS 'SELECT coalesce(p.a, 7)';
        CREATE TABLE t (n int DEFAULT f()); CREATE VIEW v AS SELECT DISTINCT n FROM t
        """,
        """
        CREATE TYPE pair AS (a int, b text); CREATE FUNCTION f(x int) RETURNS pair LANGUAGE sql AS $$SELECT x, 'x'$$;
        CREATE TABLE t (n int DEFAULT 1); CREATE FUNCTION g(x int) RETURNS pair RETURN CASE WHEN x = 2 THEN f(x) END;
        CREATE VIEW v AS SELECT DISTINCT (CASE WHEN n = 1 THEN f(n) END).a, (g(n)).b, coalesce(NULL, f(n))::text c, ARRAY[f(n), NULL]::text d,
          (lag(f(n), 9, NULL) OVER ())::text e, (SELECT count(p) FROM (SELECT f(n) p UNION ALL SELECT NULL) u) h,
          (SELECT count(p) FROM (VALUES (f(n)), (NULL)) u (p)) i FROM t
        """,
        """
        CREATE TYPE pair AS (a int); CREATE FUNCTION mk(n int) RETURNS pair LANGUAGE sql AS 'SELECT n';
        CREATE FUNCTION f(p pair[] DEFAULT '{}', q pair DEFAULT ROW(2)) RETURNS int RETURN cardinality(p) + (q).a;
        CREATE TABLE t (n int DEFAULT f() CHECK (mk(n) IN (NULL, mk(2))));
        CREATE VIEW v AS SELECT coalesce(array_agg(DISTINCT mk(n)), '{}')::text a, array_agg(mk(n)) = '{}' b, bool_or(mk(n) NOT IN (NULL, mk(2))) c,
          to_json(NULL::pair) d, (NULL::pair).a e, pg_typeof(NULL::pair)::text g, NULL::pair::text h FROM t
        """,
        """
        CREATE TABLE t (id int PRIMARY KEY DEFAULT 1, n int); CREATE VIEW a AS SELECT n, t AS whole FROM t GROUP BY id;
        CREATE VIEW v AS SELECT whole::text FROM a
        """,
        """
        CREATE FUNCTION f(a anycompatible, b anycompatible) RETURNS int LANGUAGE sql AS 'SELECT 3';
        CREATE TABLE t (n int DEFAULT f(1, 1.5)); CREATE VIEW v AS SELECT DISTINCT n, f(n, 1.5) a, f(n, b => 1.5) b, f('1', 2.5) c FROM t;
        CREATE FUNCTION f(a int, b numeric) RETURNS int RETURN 500; CREATE FUNCTION f(text, numeric) RETURNS int RETURN 500
        """,
        """
        CREATE TABLE t (n int DEFAULT 1, j jsonb, CHECK (n < 9 OR j @? '$.a' OR jsonb_path_exists(j, '$.b')));
        ALTER TABLE t ALTER n TYPE bigint; CREATE VIEW v AS SELECT DISTINCT n FROM t
        """
      })
  void aRestoredDefinitionComputesTheSame(String definitions) throws Exception {
    try (Database source = new Database(CLUSTER, "faithful_source");
        Database copy = new Database(CLUSTER, "faithful_copy")) {
      String rows = source.client.must(definitions, "INSERT INTO t DEFAULT VALUES", "TABLE v");
      restore(dump(source.name, "--schema-only"), copy.name);
      assertThat(copy.client.must("INSERT INTO t DEFAULT VALUES", "TABLE v")).isEqualTo(rows);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE INDEX ON t ((ROW(x, y)::t IS NULL))",
        "CREATE DOMAIN d AS int CHECK (NULL::t IS NULL)"
      })
  void whatAStoredCastToARowCannotFollowIsRefused(String change) throws Exception {
    try (Database source = new Database(CLUSTER, "faithful_source")) {
      source.client.must("CREATE TABLE t (x int, y int); CREATE VIEW v AS SELECT '(1,2)'::t::text");
      assertThat(source.client.run(change)).isEqualTo("error 0A000");
    }
  }

  @ParameterizedTest
  @CsvSource({"ALTER TABLE t ADD z int, '(1,2,)'", "ALTER TABLE t DROP y, (1)"})
  void aStoredCastToARowFollowsItsColumnsIntoADump(String change, String row) throws Exception {
    try (Database source = new Database(CLUSTER, "faithful_source");
        Database copy = new Database(CLUSTER, "faithful_copy")) {
      source.client.must("CREATE TABLE t (x int, y int); CREATE VIEW v AS SELECT '(1,2)'::t::text");
      assertThat(source.client.must(change, "TABLE v")).isEqualTo(row);
      restore(dump(source.name, "--schema-only"), copy.name);
      assertThat(copy.client.must("TABLE v")).isEqualTo(row);
    }
  }

  @Test
  void aClosedDatabaseIsRestoredClosed() throws Exception {
    try (Database other = new Database(CLUSTER, "faithful_other")) {
      other.client.must(
          "CREATE DATABASE faithful_closed",
          "CREATE ROLE faithful_guest; CREATE ROLE faithful_outsider",
          "REVOKE CONNECT ON DATABASE faithful_closed FROM PUBLIC; GRANT ALL ON DATABASE faithful_closed TO faithful_guest");
      List<String> dump = dump("faithful_closed", "--create");
      other.client.must("DROP DATABASE faithful_closed WITH (FORCE)");
      restore(dump, other.name);
      assertThat(
              other.client.must(
                  """
                  SELECT has_database_privilege(who, 'faithful_closed', what)
                  FROM unnest('{faithful_guest,faithful_outsider}'::text[]) who, unnest('{connect,create,temp}'::text[]) what ORDER BY who, what
                  """))
          .isEqualTo("t, t, t, f, f, t");
      other.client.must(
          "DROP DATABASE faithful_closed WITH (FORCE)",
          "DROP ROLE faithful_guest, faithful_outsider");
    }
  }
}
