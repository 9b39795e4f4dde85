package turntable.control.console;

import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** What a button does: one statement, with the form's fields as its parameters. */
enum Action {
  MIGRATE("Move", "CALL turntable.migrate(?, ?)", "engine", "tables"),
  PAUSE("Pause", "CALL turntable.steer_migration(?, 'pause')", "migration"),
  RESUME("Resume", "CALL turntable.steer_migration(?, 'resume')", "migration"),
  UNDO("Undo", "CALL turntable.steer_migration(?, 'undo')", "migration"),
  DISMISS("Dismiss", "CALL turntable.dismiss(?)", "shape"),
  DEFAULT_TO_B("Start them on B", "ALTER SYSTEM SET turntable.default_engine = 'b'");

  private final String label;
  private final String sql;

  @SuppressWarnings("ImmutableEnumChecker") // List.of gives an immutable list.
  private final List<String> fields;

  Action(String label, String sql, String... fields) {
    this.label = label;
    this.sql = sql;
    this.fields = List.of(fields);
  }

  static Optional<Action> at(String path) {
    return Stream.of(values()).filter(action -> action.path().equals(path)).findFirst();
  }

  String path() {
    return "/" + name().toLowerCase(Locale.ROOT);
  }

  /** The id of the front page's section that shows its effect. */
  String section() {
    return this == DISMISS || this == DEFAULT_TO_B ? "needs" : "migrations";
  }

  /** Whether the migration had gone on to another state since the page was drawn. */
  boolean cameTooLate(SQLException refusal) {
    return (this == PAUSE || this == RESUME) && "55000".equals(refusal.getSQLState());
  }

  Html form(SignIns.SignIn user, Html inputs) {
    return Html.of(
        "<form method=\"post\" action=\"%s\">%s%s<button>%s</button></form>",
        path(), user.tokenField(), inputs, label);
  }

  void run(Views views, Map<String, String> form) throws SQLException {
    views.rows(sql, fields.stream().map(field -> form.getOrDefault(field, "")).toArray());
  }
}
