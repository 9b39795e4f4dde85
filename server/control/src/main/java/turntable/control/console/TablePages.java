package turntable.control.console;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds tables by name, and shows one with its history. */
record TablePages(Databases databases) {
  /** The views list the tables of one database, so each needs a connection. Null is the first. */
  interface Databases {
    Connection connect(@Nullable String name) throws SQLException;
  }

  private static final String ONE_TABLE = " WHERE table_schema = ? AND table_name = ?";

  static Html searchForm(String text) {
    return Html.of(
        "<form action=\"/tables\"><label>Find a table <input name=\"name\" value=\"%s\"></label><button>Find</button></form>",
        text);
  }

  Html search(Views first, String text) throws SQLException {
    List<Html> found = new ArrayList<>();
    for (Views.Row row :
        first.rows(
            "SELECT datname FROM pg_database WHERE datallowconn AND NOT datistemplate ORDER BY 1")) {
      String database = row.get("datname");
      try (Connection connection = databases.connect(database)) {
        found.add(
            Html.of(
                "<h3>Database %s</h3>%s", database, search(new Views(connection), database, text)));
      }
    }
    return Html.section(
        "found", "Tables", true, Html.of("%s%s", searchForm(text), Html.join(found.stream())));
  }

  private static Html search(Views views, String database, String text) throws SQLException {
    return views.table(
        "No table here has that in its name.",
        table ->
            Html.of(
                "<a href=\"/table?database=%s&amp;schema=%s&amp;name=%s\">History</a>",
                URLEncoder.encode(database, UTF_8),
                URLEncoder.encode(table.get("schema"), UTF_8),
                URLEncoder.encode(table.get("name"), UTF_8)),
        "SELECT table_schema AS schema, table_name AS name, upper(engine) AS engine, estimated_rows AS \"rows, about\" FROM turntable.routes WHERE strpos(lower(table_schema || '.' || table_name), lower(?)) > 0 ORDER BY length(table_name), 1, 2",
        text);
  }

  Html table(String database, String schema, String name) throws SQLException {
    try (Connection connection = databases.connect(database.isEmpty() ? null : database)) {
      return table(
          new Views(connection),
          database.isEmpty() ? "" : " in database " + database,
          schema,
          name);
    }
  }

  private static Html table(Views views, String place, String schema, String name)
      throws SQLException {
    return Html.of(
        "%s%s%s",
        Html.section(
            "table",
            schema + "." + name + place,
            true,
            views.table(
                "There is no such table.",
                "SELECT upper(engine) AS engine, verdict, shapes_seen AS \"statements seen\", shapes_passed AS \"passed on B\", blockers, "
                    + Views.time("seen_since")
                    + " AS \"since, UTC\" FROM turntable.evidence"
                    + ONE_TABLE,
                schema,
                name)),
        Html.section(
            "moves",
            "Moves",
            true,
            views.table(
                "It has not moved.",
                "SELECT "
                    + Views.time("moved_at")
                    + " AS \"at, UTC\", upper(engine) AS \"to\", moved_by AS \"by\", migration, evidence AS why FROM turntable.moves"
                    + ONE_TABLE
                    + " ORDER BY moved_at DESC",
                schema,
                name)),
        Html.section(
            "commits",
            "Versions",
            true,
            views.table(
                "It has not been written.",
                "SELECT version, "
                    + Views.time("committed_at")
                    + " AS \"at, UTC\", operation, upper(engine) AS engine, epoch FROM turntable.commits"
                    + ONE_TABLE
                    + " ORDER BY version DESC",
                schema,
                name)));
  }
}
