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
import java.util.function.Function;

/** Reads the same views that psql can, as the user who has signed in. */
record Views(Connection connection) {
  private static final int MAX_SHOWN = 50;

  /** Cells by column name, with NULL as empty text. */
  record Row(Map<String, String> cells) {
    String get(String column) {
      return cells.getOrDefault(column, "");
    }

    double number(String column) {
      return Double.parseDouble(get(column));
    }
  }

  List<Row> rows(String sql, Object... parameters) throws SQLException {
    try (PreparedStatement query = connection.prepareStatement(sql)) {
      for (int i = 0; i < parameters.length; i++) {
        query.setObject(i + 1, parameters[i]);
      }
      List<Row> rows = new ArrayList<>();
      if (query.execute()) {
        for (ResultSet result = query.getResultSet(); result.next(); ) {
          Map<String, String> cells = new LinkedHashMap<>();
          for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
            cells.put(
                result.getMetaData().getColumnLabel(column),
                Objects.requireNonNullElse(result.getString(column), ""));
          }
          rows.add(new Row(cells));
        }
      }
      return rows;
    }
  }

  Html table(String whenEmpty, String sql, Object... parameters) throws SQLException {
    return table(whenEmpty, _ -> Html.NONE, sql, parameters);
  }

  /** The first rows of a query, and how many it has. Columns that start with _ are not shown. */
  Html table(String whenEmpty, Function<Row, Html> lastCell, String sql, Object... parameters)
      throws SQLException {
    List<Row> rows =
        rows(
            "SELECT *, count(*) OVER () AS _all FROM (" + sql + ") listed LIMIT " + MAX_SHOWN,
            parameters);
    if (rows.isEmpty()) {
      return Html.of("<p class=\"quiet\">%s</p>", whenEmpty);
    }
    List<String> columns =
        rows.getFirst().cells().keySet().stream().filter(name -> !name.startsWith("_")).toList();
    return Html.of(
        "<table><tr>%s<th></th></tr>%s</table>%s",
        Html.join(columns.stream().map(name -> Html.of("<th>%s</th>", name))),
        Html.join(
            rows.stream()
                .map(row ->
                    Html.of(
                        "<tr>%s<td>%s</td></tr>",
                        Html.join(
                            columns.stream().map(name -> Html.of("<td>%s</td>", row.get(name)))),
                        lastCell.apply(row)))),
        rows.getFirst().number("_all") > MAX_SHOWN
            ? Html.of(
                "<p class=\"quiet\">The first %s of %s.</p>",
                MAX_SHOWN, rows.getFirst().get("_all"))
            : Html.NONE);
  }

  static String time(String column) {
    return "to_char(" + column + " AT TIME ZONE 'UTC', 'YYYY-MM-DD HH24:MI:SS')";
  }
}
