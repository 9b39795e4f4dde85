package turntable.system.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.postgresql.core.BaseConnection;
import org.postgresql.jdbc.PreferQueryMode;
import turntable.system.Server;

/**
 * Runs each statement on real PostgreSQL, on engine A and on engine B, each with its own copy of
 * the tables.
 */
final class ThreeWays implements AutoCloseable {
  /** From best to worst. */
  enum Verdict {
    SAME,
    EVALUATION_ORDER,
    REFUSED,
    WRONG
  }

  record Result(Verdict verdict, boolean postgresFailed, String report) {
    boolean isLike(Result other) {
      return verdict == other.verdict && postgresFailed == other.postgresFailed;
    }
  }

  private static final Pattern CREATE_TABLE = Pattern.compile("(?is)CREATE TABLE (\\w+).*");
  private static final Pattern WRITE =
      Pattern.compile(
          "(?s)(?:WITH .*?[ (](?<!FOR ))?(?:INSERT INTO|UPDATE|DELETE FROM|MERGE INTO) (\\w+).*");

  private final Connection postgres;
  private final Map<String, Connection> engines = new TreeMap<>();

  ThreeWays(Server oracle, Server cluster) throws SQLException {
    String schema = "compared_" + UUID.randomUUID().toString().substring(0, 8);
    postgres = open(oracle, schema);
    for (String engine : List.of("a", "b")) {
      Connection connection = open(cluster, schema + engine);
      require(connection, "SET turntable.engine = '" + engine + "'");
      engines.put(engine, connection);
    }
  }

  private static Connection open(Server server, String schema) throws SQLException {
    Connection connection = server.connect();
    // The simple protocol also exercises the lifting of literals into parameters.
    connection
        .unwrap(BaseConnection.class)
        .getQueryExecutor()
        .setPreferQueryMode(PreferQueryMode.SIMPLE);
    require(connection, "CREATE SCHEMA " + schema);
    require(connection, "SET search_path = " + schema);
    return connection;
  }

  private static void require(Connection connection, String sql) {
    Answer answer = Answer.of(connection, sql, false);
    assertThat(answer.state()).as("%s: %s", sql, answer.head()).isEmpty();
  }

  /** Runs a statement for good. A table that it creates moves to its connection's engine. */
  Result apply(String sql) {
    Result result = compare(sql, connection -> Answer.of(connection, sql, isOrdered(sql)));
    Matcher created = CREATE_TABLE.matcher(sql);
    if (created.matches() && result.verdict() == Verdict.SAME && !result.postgresFailed()) {
      engines.forEach((engine, connection) ->
          require(connection, "ALTER TABLE " + created.group(1) + " SET ENGINE " + engine));
    }
    return result;
  }

  /**
   * Runs a statement and leaves no trace of it. The answer to a write includes the table as the
   * write left it.
   */
  Result attempt(String sql) {
    Matcher write = WRITE.matcher(sql);
    return !write.matches()
        ? apply(sql)
        : compare(
            sql,
            connection -> {
              require(connection, "BEGIN");
              Answer answer = Answer.of(connection, sql, false);
              Answer table =
                  answer.failed()
                      ? answer
                      : Answer.of(connection, "TABLE " + write.group(1), false);
              require(connection, "ROLLBACK");
              return new Answer(
                  table.state(),
                  answer.head(),
                  Stream.concat(answer.rows().stream(), table.rows().stream()).toList());
            });
  }

  private Result compare(String sql, Function<Connection, Answer> run) {
    Answer expected = run.apply(postgres);
    Verdict worst = Verdict.SAME;
    StringBuilder report = new StringBuilder(sql);
    for (Map.Entry<String, Connection> engine : engines.entrySet()) {
      Answer actual = run.apply(engine.getValue());
      Verdict verdict = judge(expected, actual);
      worst = Collections.max(List.of(worst, verdict));
      if (verdict != Verdict.SAME) {
        report
            .append("\n  PostgreSQL: ")
            .append(expected.contrast(actual))
            .append("\n  engine ")
            .append(engine.getKey())
            .append(":   ")
            .append(actual.contrast(expected));
      }
    }
    return new Result(worst, expected.failed(), report.toString());
  }

  private static Verdict judge(Answer expected, Answer actual) {
    if (expected.agreesWith(actual)) {
      return Verdict.SAME;
    }
    if (actual.state().equals("0A000")) {
      return Verdict.REFUSED;
    }
    boolean onlyData =
        (expected.failed() || actual.failed())
            && Stream.of(expected, actual)
                .allMatch(answer -> !answer.failed() || answer.failedOnData());
    return onlyData ? Verdict.EVALUATION_ORDER : Verdict.WRONG;
  }

  /** Whether the statement has an ORDER BY outside all parentheses. */
  private static boolean isOrdered(String sql) {
    int at = sql.lastIndexOf("ORDER BY");
    return at >= 0
        && sql.substring(at).chars().map(c -> c == '(' ? 1 : c == ')' ? -1 : 0).sum() == 0;
  }

  /** The lines of a file beside this class, without blank ones and comments. */
  static List<String> lines(String resource) throws IOException {
    try (InputStream in = requireNonNull(ThreeWays.class.getResourceAsStream(resource))) {
      return new String(in.readAllBytes(), UTF_8)
          .lines()
          .filter(line -> !line.isBlank() && !line.startsWith("--"))
          .toList();
    }
  }

  void loadEdgeValues() throws IOException {
    for (String sql : lines("edge-values.sql")) {
      Result result = apply(sql);
      assertThat(result).isEqualTo(new Result(Verdict.SAME, false, sql));
    }
  }

  @Override
  public void close() throws SQLException {
    postgres.close();
    for (Connection connection : engines.values()) {
      connection.close();
    }
  }
}
