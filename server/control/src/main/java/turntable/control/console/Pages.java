package turntable.control.console;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** The console's pages, each made from the same views that psql can read. */
final class Pages {
  private static final int MAX_ROWS = 50;

  private final Connection connection;

  Pages(Connection connection) {
    this.connection = connection;
  }

  Html overview() throws SQLException {
    return Html.of(
        """
        <meta http-equiv="refresh" content="2">
        <section class="wide"><h2>Tables</h2>%s%s</section>
        <section><h2>Traffic, last 5 seconds</h2>%s</section>
        <section><h2>Migrations</h2>%s</section>
        <section class="wide"><h2>Drift</h2>%s%s</section>
        <section><h2>Statements that need engine A</h2>%s</section>
        <section><h2>Nodes</h2>%s</section>
        """,
        progress(),
        needForEngineA(),
        table(
            "SELECT upper(engine) AS engine, round(per_second) AS \"statements/s\", round(p50_ms::numeric, 1) AS \"p50 ms\", round(p99_ms::numeric, 1) AS \"p99 ms\", faults FROM turntable.traffic ORDER BY 1",
            ""),
        table(
            "SELECT id, upper(engine) AS \"to\", state, moved || ' of ' || total AS moved, requested_by AS \"by\", CASE WHEN seconds_left > 0 THEN ceil(seconds_left) || ' s left' ELSE note END AS note FROM turntable.migrations ORDER BY id DESC LIMIT 5",
            "No migration has been started."),
        drift(),
        samples(),
        table(
            "SELECT statement, reason, count(*) AS tables FROM turntable.blockers GROUP BY 1, 2 ORDER BY 3 DESC",
            "None."),
        table(
            "SELECT role, count(*) AS up, string_agg(name, ', ' ORDER BY name) AS names FROM turntable.nodes GROUP BY 1 ORDER BY 1",
            ""));
  }

  private Html progress() throws SQLException {
    List<Map<String, String>> schemas =
        rows(
            "SELECT coalesce(table_schema, 'All schemas') AS name, count(*) FILTER (WHERE engine = 'b') AS moved, count(*) AS total FROM turntable.routes GROUP BY ROLLUP (table_schema) ORDER BY 3 DESC, table_schema NULLS FIRST");
    return Html.join(
        schemas.stream()
            .map(schema ->
                Html.of(
                    "<div class=\"schema\"><span>%s</span><progress value=\"%s\" max=\"%s\"></progress><span>%s of %s on engine B</span></div>",
                    cell(schema, "name"),
                    cell(schema, "moved"),
                    cell(schema, "total"),
                    cell(schema, "moved"),
                    cell(schema, "total"))));
  }

  private Html needForEngineA() throws SQLException {
    Map<String, String> needs =
        rows("SELECT (SELECT count(*) FROM turntable.routes WHERE engine = 'a') AS tables, (SELECT count(DISTINCT statement) FROM turntable.blockers) AS statements")
            .getFirst();
    return needs.values().stream().allMatch("0"::equals)
        ? Html.of("<p>Nothing known needs engine A.</p>")
        : Html.of(
            "<p>Engine A is still needed. Tables on it: %s. Statements that B cannot run: %s.</p>",
            cell(needs, "tables"), cell(needs, "statements"));
  }

  private Html samples() throws SQLException {
    Map<String, String> traffic =
        rows("SELECT samples, round(100 * sample_share::numeric, 1) AS percent FROM turntable.traffic")
            .getFirst();
    return Html.of(
        "<p class=\"quiet\">Samples in the last 5 seconds: %s, for %s%% of the engines' time.</p>",
        cell(traffic, "samples"), cell(traffic, "percent"));
  }

  private Html drift() throws SQLException {
    List<Map<String, String>> reports =
        rows(
            "SELECT id, state, found_by, to_char(found_at, 'YYYY-MM-DD HH24:MI:SS') AS found_at, statement_a FROM turntable.drift ORDER BY 4 DESC");
    return reports.isEmpty()
        ? Html.of("<p class=\"quiet\">The engines have not disagreed.</p>")
        : Html.join(
            reports.stream()
                .map(report ->
                    Html.of(
                        "<p><a href=\"/drift/%s\">Report %s</a> <b class=\"%s\">%s</b> found by %s at %s<br><code>%s</code></p>",
                        cell(report, "id"),
                        cell(report, "id"),
                        cell(report, "state"),
                        cell(report, "state"),
                        cell(report, "found_by"),
                        cell(report, "found_at"),
                        cell(report, "statement_a"))));
  }

  Optional<Html> report(long id) throws SQLException {
    return rows("SELECT * FROM turntable.drift WHERE id = " + id).stream()
        .findFirst()
        .map(report ->
            Html.of(
                """
                <section class="wide"><h2>Drift report %s <b class="%s">%s</b></h2>
                <p>Found by a %s check at %s, on %s.</p><p class="quiet">Time zone: %s. Parameters: %s. Rules: %s. Suspect rule: %s.</p>
                <p class="quiet">Once the cause is fixed: <code>CALL turntable.release_drift(%s)</code></p></section>
                <section><h2>Engine A: the client's text</h2><pre>%s</pre></section>
                <section><h2>Engine B: the rewritten text</h2><pre>%s</pre></section>
                <section><h2>Rows from A, from the first difference</h2><pre>%s</pre></section>
                <section><h2>Rows from B, from the first difference</h2><pre class="open">%s</pre></section>
                <section class="wide"><h2>Witness tables</h2><pre>%s</pre></section>
                """,
                Stream.of(
                        "id",
                        "state",
                        "state",
                        "found_by",
                        "found_at",
                        "tables",
                        "time_zone",
                        "parameters",
                        "rules",
                        "suspect_rule",
                        "id",
                        "statement_a",
                        "statement_b",
                        "rows_a",
                        "rows_b",
                        "witness")
                    .map(column -> cell(report, column))
                    .toArray()));
  }

  private static String cell(Map<String, String> row, String column) {
    String value = row.getOrDefault(column, "");
    return value.isEmpty() ? "none" : value;
  }

  private Html table(String sql, String whenEmpty) throws SQLException {
    List<Map<String, String>> rows = rows(sql);
    if (rows.isEmpty()) {
      return Html.of("<p class=\"quiet\">%s</p>", whenEmpty);
    }
    return Html.of(
        "<table><tr>%s</tr>%s</table>",
        Html.join(rows.getFirst().keySet().stream().map(name -> Html.of("<th>%s</th>", name))),
        Html.join(
            rows.stream()
                .map(row ->
                    Html.of(
                        "<tr>%s</tr>",
                        Html.join(
                            row.values().stream().map(value -> Html.of("<td>%s</td>", value)))))));
  }

  private List<Map<String, String>> rows(String sql) throws SQLException {
    try (PreparedStatement query = connection.prepareStatement(sql);
        ResultSet result = query.executeQuery()) {
      List<Map<String, String>> rows = new ArrayList<>();
      while (rows.size() < MAX_ROWS && result.next()) {
        Map<String, String> row = new LinkedHashMap<>();
        for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
          row.put(
              result.getMetaData().getColumnLabel(column),
              Objects.requireNonNullElse(result.getString(column), "none"));
        }
        rows.add(row);
      }
      return rows;
    }
  }
}
