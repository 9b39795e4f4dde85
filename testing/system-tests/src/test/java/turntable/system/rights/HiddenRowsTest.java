package turntable.system.rights;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.system.EmbeddedCluster;
import turntable.system.ToleratesPauses;
import turntable.system.transactions.Client;

/**
 * Two databases differ only in rows that are hidden from a role, so it must get the same of both.
 */
@ToleratesPauses
class HiddenRowsTest {
  private static final EmbeddedCluster CLUSTER = EmbeddedCluster.shared();

  /** Only in one database does a hidden row pass the guess. */
  private static final List<String> CONDITIONS =
      List.of(
          "CASE WHEN code > 500 THEN %s = 1 ELSE false END",
          "id = 1 AND (code <= 500 OR %s = 1)", "code > 500 AND id = %s");

  private static final List<String> STATEMENTS =
      List.of(
          "SELECT count(*) FROM v WHERE %s",
          "SELECT 1 FROM (SELECT sum(id + (SELECT count(*) FROM v WHERE %s)) OVER () FROM v) z",
          "UPDATE v SET code = code WHERE %s",
          "DELETE FROM v WHERE %s");

  @AutoClose private static Client low;
  @AutoClose private static Client high;

  @BeforeAll
  static void start() throws SQLException {
    try (Client admin = new Client(CLUSTER.connect())) {
      admin.must(
          "CREATE ROLE hr_reader", "CREATE DATABASE hidden_low", "CREATE DATABASE hidden_high");
    }
    low = readerIn("hidden_low", 100);
    high = readerIn("hidden_high", 900);
  }

  private static Client readerIn(String database, int secret) throws SQLException {
    Client client = new Client(CLUSTER.endpoint().connect(Map.of("PGDBNAME", database)));
    client.must(
        """
        CREATE TABLE t (id int PRIMARY KEY, team text, code int); CREATE INDEX ON t (code);
        INSERT INTO t VALUES (1, 'board', %d), (2, 'shop', 5); CREATE TABLE teams AS SELECT 'shop' AS name;
        CREATE VIEW v WITH (security_barrier) AS SELECT * FROM t WHERE team IN (SELECT name FROM teams);
        CREATE FUNCTION counts() RETURNS int LANGUAGE plpgsql SECURITY DEFINER AS 'BEGIN PERFORM FROM t WHERE code > 500; RETURN 0; END';
        CREATE FUNCTION reads() RETURNS int LANGUAGE plpgsql AS 'BEGIN PERFORM FROM v WHERE code > 500; RETURN 0; END';
        CREATE TABLE parents (id int PRIMARY KEY); INSERT INTO parents VALUES (1);
        CREATE TABLE children (parent int REFERENCES parents ON UPDATE CASCADE);
        INSERT INTO children SELECT 1 FROM generate_series(1, %<d);
        GRANT ALL ON v, parents TO hr_reader
        """
            .formatted(secret),
        "SET ROLE hr_reader");
    return client;
  }

  private static void assertSame(String engine, List<String> statements) {
    for (Client each : List.of(low, high)) {
      each.must("RESET ROLE");
      for (String table : List.of("t", "teams", "parents", "children")) {
        each.must("ALTER TABLE " + table + " SET ENGINE " + engine);
      }
      each.must("SET ROLE hr_reader");
    }
    assertSoftly(all ->
        statements.forEach(statement ->
            all.assertThat(seenBy(high, statement))
                .as(statement)
                .isEqualTo(seenBy(low, statement))));
  }

  private static String seenBy(Client client, String statement) {
    return client.run(statement).replaceAll("Read point: \\d+|[0-9.]+ ms", "");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void noErrorComesFromAHiddenRow(String engine) {
    List<String> statements = new ArrayList<>();
    for (String form : STATEMENTS) {
      for (String condition : CONDITIONS) {
        String statement = form.formatted(condition);
        for (String failure : List.of("1 / 0", "1e100000 * 1e100000")) {
          statements.add(statement.formatted(failure));
        }
        for (String failure : List.of("1 / z", "z + 1 / 0", "(z || 'x')::int")) {
          statements.add(
              "DO $$ DECLARE z int := 0; n int; BEGIN %s; END $$"
                  .formatted(statement.formatted(failure).replaceFirst("^SELECT", "PERFORM")));
        }
      }
    }
    for (String test :
        List.of(
            "CASE WHEN code > 500 THEN a END = b",
            "CASE WHEN code > 500 THEN a END IN (b, b)",
            "CASE WHEN code > 500 THEN a END = ANY (ARRAY[b])",
            "CASE WHEN code > 500 THEN ARRAY[a] END < ARRAY[b]")) {
      for (String verb : List.of("PERFORM", "DELETE")) {
        statements.add(
            "DO $$ DECLARE a parents = ROW(1); b teams = ROW('x'); BEGIN %s FROM v WHERE %s; END $$"
                .formatted(verb, test));
      }
    }
    assertSame(engine, statements);
    assertThat(low.run("TABLE v")).isEqualTo("2|shop|5");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void noPlanTellsOfAHiddenRow(String engine) {
    assertSame(
        engine,
        List.of(
            "EXPLAIN ANALYZE SELECT id FROM v WHERE code > 500",
            "EXPLAIN ANALYZE DELETE FROM v WHERE code > 500",
            "EXPLAIN ANALYZE SELECT counts()",
            "EXPLAIN ANALYZE SELECT reads()",
            "EXPLAIN ANALYZE SELECT counts() FROM parents",
            "EXPLAIN ANALYZE UPDATE parents SET id = id + 1"));
    assertThat(low.must("EXPLAIN SELECT id FROM v WHERE code = 5"))
        .doesNotContain("Index on", "version");
    assertThat(low.must("EXPLAIN ANALYZE SELECT counts() FROM parents")).contains("(rows=1 ");
  }

  @Test
  void whoMayReadTheTablesSeesTheSteps() throws SQLException {
    try (Client admin = new Client(CLUSTER.endpoint().connect(Map.of("PGDBNAME", "hidden_low")))) {
      assertThat(admin.must("EXPLAIN ANALYZE SELECT id FROM v WHERE code = 5"))
          .contains("(rows=", "version");
    }
  }
}
