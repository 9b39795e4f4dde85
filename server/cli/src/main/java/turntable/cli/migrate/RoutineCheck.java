package turntable.cli.migrate;

import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import turntable.cli.cluster.SessionWatch;
import turntable.client.Endpoint;

/** Checks the bodies of the functions and procedures in every database. */
record RoutineCheck(Endpoint endpoint, String searchPath) {
  private static final Set<String> FINE = Set.of("passed", "skipped");

  /** False if a statement in one would be refused, or its check gave no verdict. */
  boolean run(Connection connection) throws IOException, SQLException {
    Map<String, Integer> verdicts = new TreeMap<>();
    try (Statement statement = connection.createStatement();
        ResultSet databases =
            statement.executeQuery(
                "SELECT datname FROM pg_database WHERE datallowconn AND NOT datistemplate ORDER BY 1")) {
      while (databases.next()) {
        String database = databases.getString(1);
        try (Connection there = SessionWatch.connect(endpoint, database)) {
          check(there, database.equals(connection.getCatalog()) ? "" : database + ".", verdicts);
        }
      }
    }
    if (!verdicts.isEmpty()) {
      System.out.println("Functions and procedures: " + LogCheck.summary(verdicts) + ".");
    }
    return !verdicts.containsKey("refused") && !verdicts.containsKey("unchecked");
  }

  private void check(Connection connection, String prefix, Map<String, Integer> verdicts)
      throws SQLException {
    try (PreparedStatement set =
            connection.prepareStatement("SELECT set_config('search_path', ?, false)");
        Statement call = connection.createStatement()) {
      set.setString(1, searchPath);
      set.execute();
      for (ResultSet rows = call.executeQuery("CALL turntable.check_routines()"); rows.next(); ) {
        String verdict = rows.getString("verdict");
        verdicts.merge(verdict, 1, Integer::sum);
        if (!FINE.contains(verdict)) {
          System.out.printf(
              "%s%s: %s%n    %s%n",
              prefix, rows.getString("routine"), verdict, rows.getString("reason"));
        }
      }
    }
  }
}
