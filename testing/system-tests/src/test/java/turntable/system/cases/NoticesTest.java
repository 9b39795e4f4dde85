package turntable.system.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.List;
import java.util.StringJoiner;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.system.EmbeddedCluster;
import turntable.system.Postgres;
import turntable.system.Server;
import turntable.system.ToleratesPauses;
import turntable.system.transactions.Client;

/** The cases do not show notices. */
@ToleratesPauses
class NoticesTest {
  private static final String DEFINITIONS =
      """
      CREATE TABLE t (id int PRIMARY KEY, v int NOT NULL DEFAULT 0 CHECK (v < 9));
      INSERT INTO t SELECT i, i FROM generate_series(1, 4) i;
      CREATE TABLE plain (LIKE t INCLUDING ALL); INSERT INTO plain TABLE t;
      CREATE FUNCTION told(n int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE '%', n; RETURN n; END $$;
      CREATE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM told(new.id); RETURN new; END';
      CREATE TRIGGER tell BEFORE INSERT OR UPDATE ON t FOR EACH ROW EXECUTE FUNCTION tell();
      CREATE FUNCTION nested(n int) RETURNS int LANGUAGE sql AS 'INSERT INTO t VALUES (10 * n), (100 * n) RETURNING n'
      """;

  @AutoClose private static Postgres postgres;
  @AutoClose private static EmbeddedCluster cluster;
  private static int databases;

  @BeforeAll
  static void start(@TempDir Path directory) throws IOException, SQLException {
    postgres = new Postgres();
    cluster = new EmbeddedCluster(directory);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO t SELECT generate_series(5, 4500)",
        "INSERT INTO t VALUES (5), (6), (1), (7), (8)",
        "INSERT INTO t VALUES (1), (7)",
        "INSERT INTO t SELECT 5 + i % 2345 FROM generate_series(1, 4500) i",
        "INSERT INTO t SELECT 10 + id, 6 / (3 - id) FROM plain",
        "INSERT INTO t VALUES (1, 1), (5, NULL), (6, 1) ON CONFLICT DO NOTHING",
        "UPDATE t SET v = 5 * v",
        "UPDATE plain SET v = told(5 * v)",
        "INSERT INTO plain SELECT told(6 - id) FROM t",
        "INSERT INTO plain SELECT nested(6 - id) FROM t",
        "DO 'BEGIN UPDATE t SET v = 5 * v; EXCEPTION WHEN OTHERS THEN PERFORM told(0); END'"
      })
  void noneComesForARowAfterOneThatFails(String write) throws Exception {
    String database = "notices_" + ++databases;
    assertThat(play(cluster, database, write)).isEqualTo(play(postgres, database, write));
  }

  private static List<String> play(Server server, String database, String write) throws Exception {
    return Servers.play(
        server,
        database,
        List.of(DEFINITIONS),
        connection -> new Client(connection, NoticesTest::noticesOf),
        List.of("1: " + write, "1: SELECT told(-1)"));
  }

  private static String noticesOf(Connection connection, String sql) throws SQLException {
    StringJoiner seen = new StringJoiner(" ");
    try (Statement statement = connection.createStatement()) {
      try {
        statement.execute(sql);
      } catch (SQLException error) {
        seen.add("error " + error.getSQLState());
      }
      for (SQLWarning each = statement.getWarnings(); each != null; each = each.getNextWarning()) {
        seen.add(each.getMessage());
      }
    }
    return seen.toString();
  }
}
