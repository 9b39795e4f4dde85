package turntable.cli.migrate;

import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import picocli.CommandLine.Mixin;
import turntable.catalog.api.Engine;
import turntable.client.Endpoint;
import turntable.controlapi.TableName;
import turntable.controlapi.TablePattern;

/** Reports what is known of each table that a migration would move. */
public final class DryRun {
  /** Of the tables that nothing holds back. The view has them all. */
  private static final int MAX_LISTED = 50;

  @Mixin private LogCheck logs = new LogCheck();

  public boolean hasLogs() {
    return logs.hasLogs();
  }

  /** False if a table is held back, or a logged statement could not be checked. */
  public boolean report(Endpoint endpoint, Connection connection, Engine to, String pattern)
      throws IOException, SQLException {
    boolean checked = !hasLogs() || logs.run(endpoint);
    if (to == Engine.B) {
      checked &= new RoutineCheck(endpoint, logs.searchPath()).run(connection);
      printBlockers(connection, pattern);
      printSlowdowns(connection, pattern);
    }
    return printTables(connection, to, pattern) && checked;
  }

  private static void printBlockers(Connection connection, String pattern) throws SQLException {
    try (PreparedStatement call = connection.prepareStatement("CALL turntable.readiness(?)")) {
      call.setString(1, pattern);
      for (ResultSet blockers = call.executeQuery(); blockers.next(); ) {
        System.out.printf(
            "%s: %s, because %s%n    %s%n",
            shownName(blockers, connection),
            blockers.getBoolean("holds_table")
                ? "held back by this write"
                : "this read will stay on engine A",
            blockers.getString("reason"),
            blockers.getString("statement"));
      }
    }
  }

  private static void printSlowdowns(Connection connection, String pattern) throws SQLException {
    try (PreparedStatement call = connection.prepareStatement("CALL turntable.slow_on_b(?)")) {
      call.setString(1, pattern);
      for (ResultSet slow = call.executeQuery(); slow.next(); ) {
        System.out.printf(
            Locale.ROOT,
            "Slower on engine B: %.1f ms against %.1f ms on A%s%n    %s%n",
            slow.getDouble("b_ms"),
            slow.getDouble("a_ms"),
            slow.getBoolean("pauses_migration") ? ", which would pause the migration" : "",
            slow.getString("statement"));
      }
    }
  }

  private static boolean printTables(Connection connection, Engine to, String pattern)
      throws SQLException {
    TablePattern wanted = new TablePattern(pattern);
    String engine = to.name().toLowerCase(Locale.ROOT);
    Map<String, Integer> counts = new TreeMap<>();
    int listed = 0;
    try (Statement statement = connection.createStatement();
        ResultSet tables =
            statement.executeQuery(
                "SELECT *, date_trunc('second', seen_since)::text AS since FROM turntable.evidence ORDER BY verdict, table_schema, table_name")) {
      while (tables.next()) {
        if (!wanted.matches(nameIn(tables))) {
          continue;
        }
        String verdict =
            tables.getString("engine").equals(engine)
                ? "there"
                : to == Engine.A ? "ready" : tables.getString("verdict");
        counts.merge(verdict, 1, Integer::sum);
        if (to == Engine.B
            && !verdict.equals("there")
            && (verdict.equals("held back") || listed++ < MAX_LISTED)) {
          String since = tables.getString("since");
          System.out.printf(
              Locale.ROOT,
              "%s: %s; %d of %d statements passed%s%n",
              shownName(tables, connection),
              verdict,
              tables.getLong("shapes_passed"),
              tables.getLong("shapes_seen"),
              since == null ? "" : ", seen since " + since);
        }
      }
    }
    if (counts.isEmpty() && !pattern.equals("*")) {
      throw new IllegalArgumentException("no table matches \"" + pattern + "\"");
    }
    if (listed > MAX_LISTED) {
      System.out.printf(Locale.ROOT, "And %,d more, in turntable.evidence.%n", listed - MAX_LISTED);
    }
    System.out.printf(
        Locale.ROOT,
        "Tables ready to move to %s: %,d. Partly checked: %,d. With no traffic seen: %,d. Held back: %,d. There already: %,d. Nothing was moved.%n",
        engine,
        counts.getOrDefault("ready", 0),
        counts.getOrDefault("partly checked", 0),
        counts.getOrDefault("unseen", 0),
        counts.getOrDefault("held back", 0),
        counts.getOrDefault("there", 0));
    return !counts.containsKey("held back");
  }

  private static TableName nameIn(ResultSet row) throws SQLException {
    return new TableName(
        row.getString("database"), row.getString("table_schema"), row.getString("table_name"));
  }

  /** With its database in front, unless that is the connection's. */
  private static String shownName(ResultSet row, Connection connection) throws SQLException {
    TableName table = nameIn(row);
    return table.database().equals(connection.getCatalog())
        ? table.schema() + "." + table.name()
        : table.toString();
  }
}
