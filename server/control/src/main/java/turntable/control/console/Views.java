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
record Views(Connection connection, WebRequest request) {

  private static final int LONG_TEXT = 24;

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

  Html table(String id, String whenEmpty, String sql, Object... parameters) throws SQLException {
    return table(id, whenEmpty, _ -> Html.NONE, sql, parameters);
  }

  /** One page of a query's rows. Columns that start with _ are not shown. */
  Html table(
      String id, String whenEmpty, Function<Row, Html> lastCell, String sql, Object... parameters)
      throws SQLException {
    Page page = page(id, sql, parameters);
    return page.rows().isEmpty() ? Html.quiet(whenEmpty) : table(page, lastCell);
  }

  record Page(List<Row> rows, Paging paging) {}

  Page page(String id, String sql, Object... parameters) throws SQLException {
    Paging paging = new Paging(id, request);
    List<Row> rows =
        rows(
            "SELECT *, count(*) OVER () AS _all FROM ("
                + sql
                + ") listed LIMIT "
                + Paging.ROWS
                + " OFFSET "
                + paging.skipped(),
            parameters);
    // A page past the end must not pass for an empty list.
    return rows.isEmpty() && paging.skipped() > 0
        ? new Views(connection, paging.at(1).request()).page(id, sql, parameters)
        : new Page(rows, paging);
  }

  /** The page must have a row. */
  static Html table(Page page, Function<Row, Html> lastCell) {
    List<Row> rows = page.rows();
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
                        Html.join(columns.stream().map(name -> cell(row.get(name)))),
                        lastCell.apply(row)))),
        page.paging().links((long) rows.getFirst().number("_all")));
  }

  /** Only a long text may be broken inside a word. */
  private static Html cell(String text) {
    return Html.of("<td class=\"%s\">%s</td>", text.length() > LONG_TEXT ? "long" : "", text);
  }

  static String time(String column) {
    return "to_char(" + column + " AT TIME ZONE 'UTC', 'YYYY-MM-DD HH24:MI:SS')";
  }
}
