package turntable.cli.migrate;

import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import picocli.CommandLine.Mixin;
import turntable.catalog.api.Engine;
import turntable.client.Endpoint;
import turntable.controlapi.Plural;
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

  /** False if a table is held back or refused, or a logged statement could not be checked. */
  public boolean report(Endpoint endpoint, Connection connection, Engine to, String pattern)
      throws IOException, SQLException {
    boolean checked = !hasLogs() || logs.run(endpoint);
    EachDatabase databases = new EachDatabase(endpoint, connection, logs.searchPath());
    if (to == Engine.B) {
      checked &= new RoutineCheck(databases).run();
      printBlockers(connection, pattern);
      printSlowdowns(connection, pattern);
    }
    return printTables(databases, to, pattern) && checked;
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

  private record Table(String verdict, String line) {
    boolean failsTheRun() {
      return verdict.equals("held back") || verdict.equals("refused");
    }
  }

  private static List<Table> tablesOf(
      Connection database, String prefix, Engine to, TablePattern wanted) throws SQLException {
    List<Table> tables = new ArrayList<>();
    try (Statement statement = database.createStatement();
        ResultSet rows =
            statement.executeQuery(
                "SELECT *, pg_catalog.date_trunc('second', seen_since)::pg_catalog.text AS since FROM turntable.evidence"
                    + " WHERE database = pg_catalog.current_database() ORDER BY table_schema, table_name")) {
      while (rows.next()) {
        if (wanted.matches(nameIn(rows))) {
          String verdict =
              rows.getString("engine").equalsIgnoreCase(to.name())
                  ? "there"
                  : to == Engine.A ? "ready" : rows.getString("verdict");
          tables.add(new Table(verdict, prefix + lineOf(rows, database)));
        }
      }
    }
    return tables;
  }

  private static String lineOf(ResultSet table, Connection database) throws SQLException {
    String since = table.getString("since");
    String reason = table.getString("reason");
    return String.format(
        Locale.ROOT,
        "%s: %s; %,d of %s passed%s%s",
        shownName(table, database),
        table.getString("verdict"),
        table.getLong("shapes_passed"),
        Plural.count(table.getLong("shapes_seen"), "statement"),
        since == null ? "" : ", seen since " + since,
        reason == null ? "" : "%n    %s".formatted(reason));
  }

  private static boolean printTables(EachDatabase databases, Engine to, String pattern)
      throws SQLException {
    TablePattern wanted = new TablePattern(pattern);
    List<Table> tables = new ArrayList<>();
    databases.visit((there, prefix) -> tables.addAll(tablesOf(there, prefix, to, wanted)));
    tables.sort(Comparator.comparing(Table::verdict));
    Map<String, Integer> counts = new TreeMap<>();
    int listed = 0;
    for (Table table : tables) {
      counts.merge(table.verdict(), 1, Integer::sum);
      if (to == Engine.B
          && !table.verdict().equals("there")
          && (table.failsTheRun() || listed++ < MAX_LISTED)) {
        System.out.println(table.line());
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
        "Tables ready to move to %s: %,d. Partly checked: %,d. With no traffic seen: %,d. Held back: %,d.%s There already: %,d. Nothing was moved.%n",
        to.name().toLowerCase(Locale.ROOT),
        counts.getOrDefault("ready", 0),
        counts.getOrDefault("partly checked", 0),
        counts.getOrDefault("unseen", 0),
        counts.getOrDefault("held back", 0),
        counts.containsKey("refused")
            ? String.format(Locale.ROOT, " With a refused function: %,d.", counts.get("refused"))
            : "",
        counts.getOrDefault("there", 0));
    return tables.stream().noneMatch(Table::failsTheRun);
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
