package turntable.control.console;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds tables by name, and shows one with its history. */
record TablePages(Databases databases, WebRequest request) {
  /** The views list the tables of one database, so each needs a connection. Null is the first. */
  interface Databases {
    Connection connect(@Nullable String name) throws SQLException;
  }

  private static final String NO_SUCH_TABLE = "There is no such table.";
  private static final String ONE_TABLE =
      " WHERE database = current_database() AND table_schema = ? AND table_name = ?";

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
        Views views = new Views(connection, request);
        Views.Page page =
            views.page("in " + database, TableSearch.SQL, new TableSearch(text).parameters());
        if (!page.rows().isEmpty()) {
          found.add(
              Html.of(
                  "<h3>Database %s</h3>%s",
                  database, Views.table(page, table -> link(database, table))));
        }
      }
    }
    return Html.section(
        "found",
        "Tables",
        true,
        Html.of(
            "%s%s",
            searchForm(text),
            found.isEmpty()
                ? Html.quiet("No table has that in its name.")
                : Html.join(found.stream())));
  }

  private static Html link(String database, Views.Row table) {
    return Html.of(
        "<a href=\"/table?database=%s&amp;schema=%s&amp;name=%s\">History</a>",
        URLEncoder.encode(database, UTF_8),
        URLEncoder.encode(table.get("schema"), UTF_8),
        URLEncoder.encode(table.get("name"), UTF_8));
  }

  Html table(String database, String schema, String name) throws SQLException {
    try (Connection connection = databases.connect(database.isEmpty() ? null : database)) {
      return table(
          new Views(connection, request),
          database.isEmpty() ? "" : " in database " + database,
          schema,
          name);
    }
  }

  private static Html table(Views views, String place, String schema, String name)
      throws SQLException {
    String title = schema + "." + name + place;
    if (views
        .rows(
            "SELECT 1 FROM turntable.routes WHERE table_schema = ? AND table_name = ?",
            schema,
            name)
        .isEmpty()) {
      return Html.section("table", title, true, Html.quiet(NO_SUCH_TABLE));
    }
    return Html.of(
        "%s%s%s%s",
        Html.section(
            "table",
            title,
            true,
            views.table(
                "table",
                NO_SUCH_TABLE,
                "SELECT upper(engine) AS engine, (SELECT epoch FROM turntable.routes WHERE table_schema = ? AND table_name = ?) AS epoch, concat_ws(': ', verdict, reason) AS verdict, shapes_seen AS \"statements seen\", shapes_passed AS \"passed on B\", blockers, "
                    + Views.time("seen_since")
                    + " AS \"first seen, UTC\" FROM turntable.evidence"
                    + ONE_TABLE,
                schema,
                name,
                schema,
                name)),
        Html.section(
            "blockers",
            "Statements that need engine A",
            true,
            views.table(
                "blockers",
                "None is known.",
                "SELECT statement, reason, CASE WHEN holds_table THEN 'yes' ELSE 'no' END AS \"holds it back\" FROM turntable.blockers"
                    + ONE_TABLE
                    + " ORDER BY holds_table DESC, 1",
                schema,
                name)),
        Html.section(
            "moves",
            "Moves",
            true,
            views.table(
                "moves",
                "It has not moved.",
                "SELECT "
                    + Views.time("moved_at")
                    + " AS \"at, UTC\", upper(engine) AS \"to\", moved_by AS \"by\", migration, evidence AS why FROM turntable.moves"
                    + " WHERE database = current_database() AND schema_now = ? AND name_now = ? ORDER BY moved_at DESC",
                schema,
                name)),
        Html.section(
            "commits",
            "Versions",
            true,
            views.table(
                "commits",
                "It has not been written.",
                "SELECT version, "
                    + Views.time("committed_at")
                    + " AS \"at, UTC\", operation, upper(engine) AS engine, epoch FROM turntable.commits"
                    + " WHERE table_schema = ? AND table_name = ?"
                    + " ORDER BY version DESC",
                schema,
                name)));
  }
}
