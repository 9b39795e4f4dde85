package turntable.system.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
    /** The engines agree, but they or PostgreSQL alone met a data error, or another one. */
    EVALUATION_ORDER,
    /** As that, but the engines disagree with each other. */
    ENGINES_DIFFER,
    REFUSED,
    WRONG
  }

  /**
   * @param ours the answers of engines A and B
   */
  record Result(String sql, Answer expected, List<Answer> ours) {
    Verdict verdict() {
      Verdict worst =
          Collections.max(ours.stream().map(actual -> judge(expected, actual)).toList());
      return worst == Verdict.EVALUATION_ORDER && !ours.getFirst().agreesWith(ours.getLast())
          ? Verdict.ENGINES_DIFFER
          : worst;
    }

    boolean isLike(Result other) {
      return verdict() == other.verdict() && states().equals(other.states());
    }

    private List<String> states() {
      return Stream.concat(Stream.of(expected), ours.stream()).map(Answer::state).toList();
    }

    String report() {
      StringBuilder report = new StringBuilder(sql);
      for (int i = 0; i < ours.size(); i++) {
        Answer actual = ours.get(i);
        if (!expected.agreesWith(actual)) {
          report.append(
              "\n  PostgreSQL: %s\n  engine %s:   %s"
                  .formatted(expected.contrast(actual), ENGINES.get(i), actual.contrast(expected)));
        }
      }
      return report.toString();
    }
  }

  private static final List<String> ENGINES = List.of("a", "b");
  private static final Pattern CREATE_TABLE = Pattern.compile("(?is)CREATE TABLE (?!IF )(\\w+).*");
  private static final Pattern WRITE =
      Pattern.compile(
          "(?s)(?:WITH .*?[ (](?<!FOR ))?(?:INSERT INTO|UPDATE|DELETE FROM|MERGE INTO) (?:ONLY )?\"?(\\w+).*");

  private final Connection postgres;
  private final Map<String, Connection> engines = new TreeMap<>();
  private final InProcess inProcess;
  private ZoneId zone = ZoneOffset.UTC;

  ThreeWays(Server oracle, Server cluster) throws SQLException {
    String schema = "compared_" + UUID.randomUUID().toString().substring(0, 8);
    postgres = open(oracle, schema);
    inProcess = new InProcess(postgres);
    for (String engine : ENGINES) {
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

  Connection postgres() {
    return postgres;
  }

  void setZone(ZoneId id) {
    if (!id.equals(zone)) {
      zone = id;
      compare("", connection -> Answer.of(connection, "SET TIME ZONE '" + id + "'", false));
    }
  }

  static void require(Connection connection, String sql) {
    Answer answer = Answer.of(connection, sql, false);
    assertThat(answer.state()).as("%s: %s", sql, answer.head()).isEmpty();
  }

  /** Runs a statement for good. A table that it creates moves to its connection's engine. */
  Result apply(String sql) {
    return apply(sql, Answer.TIMEOUT_SECONDS);
  }

  private Result apply(String sql, int timeoutSeconds) {
    if (!sql.stripLeading().startsWith("SELECT")) {
      inProcess.forgetTables();
    }
    Result result =
        compare(sql, connection -> Answer.of(connection, sql, isOrdered(sql), timeoutSeconds));
    Matcher created = CREATE_TABLE.matcher(sql);
    if (created.matches() && result.verdict() == Verdict.SAME && !result.expected().failed()) {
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
    if (!WRITE.matcher(sql).matches()) {
      return apply(sql);
    }
    return compare(
        sql,
        connection -> {
          require(connection, "BEGIN");
          Answer answer = withEffect(connection, sql);
          require(connection, "ROLLBACK");
          return answer;
        });
  }

  /** The answer, and after a write the table's rows too. */
  static Answer withEffect(Connection connection, String sql) {
    Matcher write = WRITE.matcher(sql);
    Answer answer = Answer.of(connection, sql, !write.matches() && isOrdered(sql));
    if (answer.failed() || !write.matches()) {
      return answer;
    }
    Answer table = Answer.of(connection, "TABLE " + write.group(1), false);
    return new Answer(
        table.state(),
        answer.head(),
        Stream.concat(answer.rows().stream(), table.rows().stream()).toList());
  }

  /** Runs a read without the cluster, if {@link InProcess} can. */
  Optional<Result> readInProcess(String sql) {
    List<Answer> ours = inProcess.read(sql, zone, isOrdered(sql));
    return ours.isEmpty()
        ? Optional.empty()
        : Optional.of(new Result(sql, Answer.of(postgres, sql, isOrdered(sql)), ours));
  }

  private Result compare(String sql, Function<Connection, Answer> run) {
    return new Result(sql, run.apply(postgres), engines.values().stream().map(run).toList());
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

  void load(String fixture) throws IOException {
    load(fixture, Answer.TIMEOUT_SECONDS);
  }

  void load(String fixture, int secondsEach) throws IOException {
    for (String sql : lines(fixture)) {
      Result result = apply(sql, secondsEach);
      assertThat(result.states()).as(sql).containsOnly("");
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
