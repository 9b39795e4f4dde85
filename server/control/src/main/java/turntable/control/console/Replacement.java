package turntable.control.console;

import java.sql.SQLException;
import java.util.Optional;

/** An unfinished migration, which a new one would put beyond Resume and Undo. */
record Replacement(Views.Row migration) {
  private static final String FIELD = "replaces";

  /** Empty if there is none, or if the request agrees to replace it. */
  static Optional<Replacement> unconfirmed(Views views) throws SQLException {
    return views
        .rows("SELECT id, state, moved, total FROM turntable.migrations ORDER BY id DESC LIMIT 1")
        .stream()
        .filter(
            newest -> newest.get("state").equals("paused") || newest.get("state").equals("halted"))
        .filter(newest -> !newest.get("id").equals(views.request().field(FIELD)))
        .findAny()
        .map(Replacement::new);
  }

  Html question(SignIns.SignIn user, WebRequest request) {
    String id = migration.get("id");
    return Html.section(
        "replace",
        "Replace the unfinished migration?",
        true,
        Html.of(
            "<p>Migration %s is %s, with %s of %s tables in place. A new move replaces it. Its tables then stay where they are, and you can no longer resume or undo it.</p>%s<p><a href=\"/#migrations\">Go back, to resume or undo it first</a></p>",
            id,
            migration.get("state"),
            migration.get("moved"),
            migration.get("total"),
            Overview.moveForm(
                user,
                request.field("tables"),
                request.field("engine"),
                Html.of(
                    "<label><input type=\"checkbox\" name=\"%s\" value=\"%s\" required> Replace migration %s</label>",
                    FIELD, id, id))));
  }
}
