package turntable.cli.migrate;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Checks the bodies of the functions and procedures in every database. */
record RoutineCheck(EachDatabase databases) {
  private static final Set<String> FINE = Set.of("passed", "skipped");

  /** False if a statement in one would be refused, or its check gave no verdict. */
  boolean run() throws SQLException {
    Map<String, Integer> verdicts = new TreeMap<>();
    databases.visit((there, prefix) -> check(there, prefix, verdicts));
    if (!verdicts.isEmpty()) {
      System.out.println("Functions and procedures: " + LogCheck.summary(verdicts) + ".");
    }
    return !verdicts.containsKey("refused") && !verdicts.containsKey("unchecked");
  }

  private static void check(Connection connection, String prefix, Map<String, Integer> verdicts)
      throws SQLException {
    try (Statement call = connection.createStatement()) {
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
