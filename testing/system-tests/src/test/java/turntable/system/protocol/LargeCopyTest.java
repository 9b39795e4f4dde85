package turntable.system.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;
import org.postgresql.util.PSQLException;
import turntable.system.EmbeddedCluster;
import turntable.system.Postgres;
import turntable.system.TextRows;

/**
 * A load long enough to be parsed on several threads and written as files gives PostgreSQL's rows,
 * or names PostgreSQL's line.
 */
class LargeCopyTest {
  private static final int ROWS = 70_000;
  private static Postgres postgres;

  @BeforeAll
  static void start() {
    postgres = new Postgres();
  }

  @AfterAll
  static void stop() {
    postgres.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "good | 0,0,0,text",
        "bad value | x,0,0,text",
        "missing column | 0,0",
        "NULL key | ,0,0,text",
        "failed check | 0,0,-1,text",
        "key of the same file | 67000,0,0,text",
        "key of an earlier file | 5,0,0,text",
        "unique value | 0,5,0,text",
        "open quote | 0,0,0,\"text"
      })
  void oneOddLineLateInTheInput(String what, String line) throws SQLException, IOException {
    String data =
        IntStream.rangeClosed(1, ROWS)
            .mapToObj(i ->
                i == ROWS - 999
                    ? line
                    : i
                        + ","
                        + i
                        + ",1,"
                        + (i % 5000 == 0 && i < ROWS ? "\"two\nlines\"" : "some plain text"))
            .collect(Collectors.joining("\n", "id,u,n,s\n", "\n"));
    try (Connection oracle = postgres.connect();
        Connection turntable = EmbeddedCluster.shared().connect()) {
      assertThat(load(turntable, data)).as(what).isEqualTo(load(oracle, data));
    }
  }

  @ParameterizedTest
  @CsvSource({"9, 3, -1", "9, 3, 1", "5000, 2500, -1", "5000, 2500, 1"})
  void aFailedLoadDrawsAsFarAsInPostgres(int rows, int badRow, int badValue) throws SQLException {
    String data =
        IntStream.rangeClosed(1, rows)
            .mapToObj(i -> (i == badRow ? badValue : i) + "\n")
            .collect(Collectors.joining());
    try (Connection oracle = postgres.connect();
        Connection turntable = EmbeddedCluster.shared().connect()) {
      assertThat(nextValueAfter(turntable, data)).isEqualTo(nextValueAfter(oracle, data));
    }
  }

  private static String nextValueAfter(Connection connection, String data) throws SQLException {
    try (var statement = connection.createStatement()) {
      statement.execute("CREATE TEMPORARY TABLE s (id serial, n int UNIQUE CHECK (n > 0))");
    }
    CopyManager copy = connection.unwrap(PGConnection.class).getCopyAPI();
    PSQLException error =
        assertThrows(
            PSQLException.class,
            () -> copy.copyIn("COPY s (n) FROM STDIN", new StringReader(data)));
    return error.getSQLState() + TextRows.of(connection, "SELECT nextval('s_id_seq')");
  }

  private static String load(Connection connection, String data) throws SQLException, IOException {
    try (var statement = connection.createStatement()) {
      statement.execute(
          "CREATE TEMPORARY TABLE t (id int PRIMARY KEY, u int UNIQUE, n int CHECK (n >= 0), s text)");
    }
    String outcome = "loaded";
    try {
      connection
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyIn("COPY t FROM STDIN (FORMAT csv, HEADER)", new StringReader(data));
    } catch (PSQLException error) {
      outcome =
          error.getSQLState() + " " + error.getServerErrorMessage().getWhere().split(":", 2)[0];
    }
    return outcome
        + TextRows.of(
            connection, "SELECT count(*), md5(string_agg(id || s, '' ORDER BY id)) FROM t");
  }
}
