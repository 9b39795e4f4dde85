package turntable.control.console;

import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.controlapi.Plural;

/** The front page's sections that come from SQL. */
record Overview(Views views, SignIns.SignIn user, @Nullable Outcome outcome) {
  record Outcome(Action action, String text) {}

  record Parts(Html alarms, Html sections) {}

  /** {@code canDoWithoutA} is false also if that could not be read. */
  record Page(Html alarms, Html sections, boolean canDoWithoutA) {}

  /** A source that has frozen still counts as followed for a minute. */
  private static final int ALARMING_LAG_SECONDS = 10;

  private static final String NO_NEEDS = "Yes. No table, known statement or setting needs it.";

  private interface Content {
    Html read() throws SQLException;
  }

  /** The one that asks most of other nodes comes last, so that a silent node costs only that. */
  Page read() {
    Html stops = Html.of("%s%s", stops(), halt());
    Html sections =
        Html.join(
            Stream.of(
                section("tables", "Tables", true, this::progress),
                section("plot", "p99 as the proxies see it", true, () -> LatencyPlot.of(views)),
                section("migrations", "Migrations", true, this::migrations),
                section("traffic", "Traffic, last 5 seconds", false, this::traffic),
                section("subscriptions", "Subscriptions", false, this::subscriptions),
                section("drift", "Drift", false, this::drift),
                section("slow", "Slower on engine B", true, this::slow)));
    Parts adopted = adopted();
    Html needs = section("needs", "Can engine A be turned off?", true, this::needs);
    return new Page(
        Html.of("%s%s", stops, adopted.alarms()),
        Html.of("%s%s%s", sections, adopted.sections(), needs),
        needs.markup().contains(Html.quiet(NO_NEEDS).markup()));
  }

  private Html section(String id, String title, boolean wide, Content content) {
    Html told =
        outcome == null || !outcome.action().section().equals(id)
            ? Html.NONE
            : Html.of(
                "<p id=\"%s\" role=\"status\">%s</p>",
                outcome.action() == Action.DISMISS ? "dismissed" : "outcome", outcome.text());
    try {
      return Html.section(id, title, wide, Html.of("%s%s", told, content.read()));
    } catch (SQLException e) {
      return Html.section(id, title, wide, Html.of("%s%s", told, unread(e)));
    }
  }

  private static Html unread(SQLException e) {
    String why =
        String.valueOf(e.getSQLState()).startsWith("08")
            ? "no answer came in time. The page keeps trying."
            : Console.explain(e);
    return Html.alarm("This could not be read: " + why);
  }

  /** A lake may have tens of thousands of tables, so one query serves the alarm and the list. */
  private Parts adopted() {
    String title = "Adopted tables";
    try {
      Views.Page page =
          views.page(
              "adopted",
              "SELECT database, table_schema || '.' || table_name AS \"table\", state, round(lag_seconds::numeric, 1) AS \"lag, s\", source, error, count(error) OVER () AS _errors FROM turntable.adopted ORDER BY error IS NULL, 1, 2");
      if (page.rows().isEmpty()) {
        return new Parts(Html.NONE, Html.NONE);
      }
      long errors = (long) page.rows().getFirst().number("_errors");
      String alarm =
          Plural.count(errors, "adopted table has", "adopted tables have")
              + " an error. The list of adopted tables says why.";
      return new Parts(
          Html.alarms("lake", errors == 0 ? Stream.empty() : Stream.of(alarm)),
          Html.section("adopted", title, true, Views.table(page, _ -> Html.NONE)));
    } catch (SQLException e) {
      return new Parts(Html.NONE, Html.section("adopted", title, true, unread(e)));
    }
  }

  private Html stops() {
    try {
      List<Views.Row> troubled =
          views.rows(
              "SELECT name, state, error FROM turntable.subscriptions WHERE state IN ('stopped', 'retrying') OR (state = 'copying' AND error IS NOT NULL) OR (state <> 'disabled' AND lag_seconds > ?) ORDER BY 1",
              ALARMING_LAG_SECONDS);
      return Html.alarms("stops", troubled.stream().map(Overview::troubleOf));
    } catch (SQLException _) {
      // The subscriptions' own section says why.
      return Html.NONE;
    }
  }

  private Html halt() {
    try {
      return Html.alarms(
          "halt",
          views
              .rows("SELECT id, state, note FROM turntable.migrations ORDER BY id DESC LIMIT 1")
              .stream()
              .filter(newest -> newest.get("state").equals("halted"))
              .map(newest ->
                  "Migration " + newest.get("id") + " has halted: " + newest.get("note")));
    } catch (SQLException _) {
      // The migrations' own section says why.
      return Html.NONE;
    }
  }

  private static String troubleOf(Views.Row subscription) {
    return "Subscription "
        + subscription.get("name")
        + switch (subscription.get("state")) {
          case "stopped" -> " has stopped: " + subscription.get("error");
          case "retrying" -> " is retrying: " + subscription.get("error");
          case String _ when !subscription.get("error").isEmpty() ->
              " is held up: " + subscription.get("error");
          default -> " is over " + ALARMING_LAG_SECONDS + " seconds behind its source.";
        };
  }

  private Html progress() throws SQLException {
    List<Views.Row> schemas =
        views.rows(
            "SELECT coalesce(place, 'All schemas') AS name, coalesce(sum(on_engine_b), 0) AS moved, coalesce(sum(tables), 0) AS total, count(*) OVER () - 1 AS schemas"
                + " FROM (SELECT *, CASE WHEN min(database) OVER () < max(database) OVER () THEN database || '.' ELSE '' END || table_schema AS place FROM turntable.progress) named"
                + " GROUP BY ROLLUP (place) ORDER BY 3 DESC, place NULLS FIRST LIMIT 11");
    return Html.of(
        "%s%s%s",
        Html.join(
            schemas.stream()
                .map(schema ->
                    Html.of(
                        "<div class=\"schema\"><span>%s</span><progress value=\"%s\" max=\"%s\"></progress><span>%s of %s on engine B</span></div>",
                        schema.get("name"),
                        schema.get("moved"),
                        schema.get("total"),
                        schema.get("moved"),
                        schema.get("total")))),
        schemas.getFirst().number("schemas") >= schemas.size()
            ? Html.of(
                "<p class=\"quiet\">The %s largest of %s schemas.</p>",
                schemas.size() - 1, schemas.getFirst().get("schemas"))
            : Html.NONE,
        TablePages.searchForm(""));
  }

  private Html migrations() throws SQLException {
    return Html.of(
        "%s%s",
        views.table(
            "migrations",
            "No migration has been started.",
            this::buttons,
            "SELECT id, "
                + Views.time("started_at")
                + " AS \"started, UTC\", requested_by AS \"by\", CASE WHEN undoes IS NULL THEN tables ELSE 'undo of ' || undoes END AS tables, upper(engine) AS \"to\", CASE WHEN state <> 'halted' OR id = max(id) OVER () THEN state WHEN lead(undoes) OVER (ORDER BY id) = id THEN 'undone' ELSE 'replaced' END AS state, CASE WHEN state = 'running' AND total = 0 THEN 'counting' ELSE moved || ' of ' || total END AS \"in place\", CASE WHEN seconds_left > 0 THEN ceil(seconds_left) || ' s left' ELSE note END AS note, id = max(id) OVER () AS _newest, undoable AS _undoable FROM turntable.migrations ORDER BY id DESC"),
        moveForm(user, "", "b", Html.NONE));
  }

  static Html moveForm(SignIns.SignIn user, String tables, String engine, Html more) {
    return Action.MIGRATE.form(
        user,
        Html.of(
            "<label>Tables <input name=\"tables\" value=\"%s\" required placeholder=\"* or schema.name_*\"></label><label>to engine <select name=\"engine\"><option value=\"b\">B<option value=\"a\"%s>A</select></label>%s",
            tables, engine.equals("a") ? " selected" : "", more));
  }

  private Html buttons(Views.Row migration) {

    Stream<Action> next =
        switch (migration.get("state")) {
          case "running" -> Stream.of(Action.PAUSE);
          case "paused", "halted" -> Stream.of(Action.RESUME);
          default -> Stream.empty();
        };
    return Html.join(
        Stream.concat(
                next.filter(_ -> migration.get("_newest").equals("t")),
                migration.get("_undoable").equals("t") ? Stream.of(Action.UNDO) : Stream.empty())
            .map(action -> action.form(user, hidden("migration", migration.get("id")))));
  }

  private static Html hidden(String name, String value) {
    return Html.of("<input type=\"hidden\" name=\"%s\" value=\"%s\">", name, value);
  }

  private Html subscriptions() throws SQLException {
    return views.table(
        "subscriptions",
        "No PostgreSQL server is being followed.",
        "SELECT name, state, tables_copied || ' of ' || tables AS copied, round(lag_seconds::numeric, 1) AS \"lag, s\", error FROM turntable.subscriptions ORDER BY 1");
  }

  private Html traffic() throws SQLException {
    return views.table(
        "traffic",
        "",
        "SELECT upper(engine) AS engine, round(per_second) AS \"statements/s\", round(p50_ms::numeric, 1) AS \"p50 ms\", round(p99_ms::numeric, 1) AS \"p99 ms\", faults FROM turntable.traffic ORDER BY 1");
  }

  private Html slow() throws SQLException {
    return views.table(
        "slow",
        "No sample has been much slower there.",
        "SELECT statement, round(a_ms::numeric, 1) AS \"ms on A\", round(b_ms::numeric, 1) AS \"ms on B\", recent_runs AS \"recent runs\", CASE WHEN pauses_migration THEN 'yes' ELSE 'no' END AS \"pauses a migration\" FROM turntable.slow_on_b ORDER BY a_ms - b_ms");
  }

  private Html drift() throws SQLException {
    Views.Row traffic =
        views
            .rows(
                "SELECT samples, round(100 * (sample_share / (1 + sample_share))::numeric, 1) AS percent FROM turntable.traffic")
            .getFirst();
    return Html.of(
        "%s<p class=\"quiet\">Samples in the last 5 seconds: %s, for %s%% of the engines' time.</p>",
        views.table(
            "drift",
            "The engines have not disagreed.",
            report -> Html.of("<a href=\"/drift/%s\">Report</a>", report.get("_id")),
            "SELECT id AS _id, "
                + Views.time("found_at")
                + " AS \"found, UTC\", state, statement_a AS statement FROM turntable.drift ORDER BY found_at DESC"),
        traffic.get("samples"),
        traffic.get("percent"));
  }

  private static String describe(Views.Row need) {
    return "a statement of role \"%s\" and application \"%s\": %.200s"
        .formatted(need.get("role"), need.get("application"), need.get("name"));
  }

  private Html needs() throws SQLException {
    Html needs =
        views.table(
            "needs",
            NO_NEEDS,
            need ->
                switch (need.get("needed by")) {
                  case "statement" ->
                      Action.DISMISS.form(
                          user,
                          Html.of(
                              "%s%s",
                              hidden("shape", need.get("_shape")), hidden("what", describe(need))));
                  case "setting" -> Action.DEFAULT_TO_B.form(user, Html.NONE);
                  default -> Html.NONE;
                },
            "SELECT kind AS \"needed by\", name, tables, reason, role, application, runs, "
                + Views.time("last_seen")
                + " AS \"last seen, UTC\", shape AS _shape FROM turntable.needs_summary ORDER BY kind = 'statement', kind, reason, name, shape");
    return needs.equals(Html.quiet(NO_NEEDS))
        ? needs
        : Html.of("<p><b>No.</b> These still need it.</p>%s", needs);
  }
}
