package turntable.cli.migrate;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Option;
import turntable.cli.cluster.SessionWatch;
import turntable.client.Endpoint;
import turntable.client.Progress;

/**
 * Checks the statements of PostgreSQL's logs, each in its own database and under its own settings.
 */
final class LogCheck {
  private static final String NO_SUCH_DATABASE = "3D000";

  @Option(
      names = "--csvlog",
      paramLabel = "FILE",
      description = "With --dry-run: first check the statements in this PostgreSQL csvlog.")
  private List<Path> csvlogs = new ArrayList<>();

  @Option(names = "--jsonlog", paramLabel = "FILE", description = "The same for a jsonlog.")
  private List<Path> jsonlogs = new ArrayList<>();

  @Option(
      names = "--statements",
      paramLabel = "FILE",
      description = "The same for pg_stat_statements, as CSV with a header.")
  private List<Path> statistics = new ArrayList<>();

  @Option(
      names = "--search-path",
      description = "The search path of the logged sessions, and for routines' bodies.")
  private String searchPath = "public";

  @Option(
      names = "--time-zone",
      description = "The time zone with which the logged sessions start.")
  private String timeZone = "UTC";

  @Option(
      names = "--database",
      paramLabel = "LOGGED=HERE",
      description = "The name in this cluster of a database that the log calls otherwise.")
  private Map<String, String> renamed = new HashMap<>();

  boolean hasLogs() {
    return !(csvlogs.isEmpty() && jsonlogs.isEmpty() && statistics.isEmpty());
  }

  private List<QueryLog.Logged> read() throws IOException {
    QueryLog log = new QueryLog();
    for (Path file : csvlogs) {
      log.readCsvlog(file);
    }
    for (Path file : jsonlogs) {
      log.readJsonlog(file);
    }
    for (Path file : statistics) {
      log.readStatistics(file);
    }
    List<QueryLog.Logged> statements = log.statements();
    if (statements.isEmpty()) {
      throw new IllegalArgumentException(
          "the log has no statements; PostgreSQL logs them with log_statement = 'all'");
    }
    return statements;
  }

  /** False if a statement would be refused, or could not be checked. */
  boolean run(Endpoint endpoint) throws IOException, SQLException {
    List<QueryLog.Logged> statements = read();
    Map<String, Integer> verdicts = new TreeMap<>();
    Progress progress = new Progress();
    int done = 0;
    for (Map.Entry<String, List<QueryLog.Logged>> group :
        statements.stream()
            .collect(
                Collectors.groupingBy(
                    each -> each.place().database(), TreeMap::new, Collectors.toList()))
            .entrySet()) {
      String logged = group.getKey();
      String database =
          renamed.getOrDefault(logged, logged.isEmpty() ? endpoint.database() : logged);
      try (Connection connection = SessionWatch.connect(endpoint, database)) {
        for (QueryLog.Logged statement : group.getValue()) {
          check(connection, statement).forEach(verdict -> verdicts.merge(verdict, 1, Integer::sum));
          progress.show("Checking the log", ++done, statements.size(), "");
        }
      } catch (SQLException e) {
        if (!NO_SUCH_DATABASE.equals(e.getSQLState())) {
          throw e;
        }
        System.out.printf(
            "Not checked: the statements of database \"%s\", which does not exist here. If it has another name, add --database %s=NAME.%n",
            database, logged);
        verdicts.merge("unchecked", group.getValue().size(), Integer::sum);
        done += group.getValue().size();
      }
    }
    System.out.println("Different statements in the log: " + summary(verdicts) + ".");
    return !verdicts.containsKey("unchecked");
  }

  static String summary(Map<String, Integer> verdicts) {
    return verdicts.entrySet().stream()
        .map(count -> count.getValue() + " " + count.getKey())
        .collect(Collectors.joining(", "));
  }

  String searchPath() {
    return searchPath;
  }

  private void applySettings(Connection connection, Map<String, String> changed)
      throws SQLException {
    try (PreparedStatement set =
        connection.prepareStatement(
            "SELECT pg_catalog.set_config('search_path', ?, false), pg_catalog.set_config('TimeZone', ?, false)")) {
      set.setString(1, changed.getOrDefault(LoggedSession.SEARCH_PATH, searchPath));
      set.setString(2, changed.getOrDefault(LoggedSession.TIME_ZONE, timeZone));
      set.execute();
    }
  }

  private List<String> check(Connection connection, QueryLog.Logged logged) throws SQLException {
    try (PreparedStatement call =
        connection.prepareStatement("CALL turntable.check_statement(?, ?, ?, ?)")) {
      applySettings(connection, logged.place().settings());
      call.setString(
          1,
          Stream.concat(logged.before().stream(), Stream.of(logged.text()))
              .collect(Collectors.joining("\n;")));
      call.setString(2, logged.caller().role());
      call.setString(3, logged.caller().application());
      call.setLong(4, logged.count());
      List<String> verdicts = new ArrayList<>();
      for (ResultSet rows = call.executeQuery(); rows.next(); ) {
        verdicts.add(rows.getString("verdict"));
      }
      return verdicts.subList(logged.before().size(), verdicts.size());
    } catch (SQLException e) {
      if (Endpoint.isDoubt(e)) {
        throw e;
      }
      System.out.printf(
          "Not checked (%s): %s%n    %s%n",
          e.getSQLState(),
          String.valueOf(e.getMessage()).lines().findFirst().orElse(""),
          logged.text());
      return List.of("unchecked");
    }
  }
}
