package turntable.control.subscription;

import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import turntable.controlapi.Applying;
import turntable.sql.SqlState;

/**
 * Gives the materialized views here the rows of the source's, which it never sends. Running their
 * queries would not do, as each shows the moment of its last refresh there.
 */
final class ViewCopies {
  /** Each refresh gives the view a new {@code version}. */
  private record View(String name, String version) {}

  private final Source source;
  private final Sql target;
  private final Set<View> agreed = new HashSet<>();

  ViewCopies(Source source, Sql target) {
    this.source = source;
    this.target = target;
  }

  private static List<View> viewsOf(Sql server, boolean filled, String version)
      throws SQLException {
    return server.query(
        row -> new View(Table.nameOf(row.getString(1), row.getString(2)), row.getString(3)),
        "SELECT nspname, relname, "
            + version
            + " FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace"
            + " WHERE relkind = 'm' AND relispopulated = ? ORDER BY 1, 2",
        filled);
  }

  /** For a cutover whose rows are meant to differ, and so copies none. */
  void requireAllFilled() throws SQLException {
    List<View> unfilled = viewsOf(target, false, "''");
    unfilled.retainAll(viewsOf(source.sql(), true, "''"));
    if (!unfilled.isEmpty()) {
      throw Sql.refusal(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "materialized views are not copied; run REFRESH MATERIALIZED VIEW here for %s",
          String.join(", ", unfilled.stream().map(View::name).toList()));
    }
  }

  /** Reads only those that have been refreshed since the last call. */
  void bringUpToDate(boolean needsAll) throws SQLException {
    for (View view : viewsOf(source.sql(), true, "c.xmin::text")) {
      if (!agreed.add(view)) {
        continue;
      }
      Table theirs = Table.findView(source.sql(), view.name());
      Table ours = Table.findView(target, view.name());
      if (theirs == null) {
        throw Table.changedMeanwhile(view.name());
      } else if (ours != null) {
        copyUnlessSame(theirs, ours);
      } else if (needsAll) {
        throw Sql.refusal(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "the source's materialized view %s does not exist here; create it",
            view.name());
      }
    }
  }

  private void copyUnlessSame(Table theirs, Table ours) throws SQLException {
    for (Table.Column column : theirs.columns().values()) {
      ours.requireLike(column);
    }
    List<String> columns = ours.storedColumns();
    boolean filled =
        !target
            .texts("SELECT 1 FROM pg_class WHERE oid = ?::oid AND relispopulated", ours.id())
            .isEmpty();
    if (filled
        && Comparison.read(source.sql(), theirs, columns)
            .equals(Comparison.read(target, ours, columns))) {
      return;
    }
    String rows = "pg_temp." + Applying.VIEW_ROWS;
    target.atomically(() -> {
      target.run(
          "CREATE TABLE %1$s (LIKE %2$s); GRANT SELECT ON %1$s TO PUBLIC"
              .formatted(rows, ours.name()));
      Copier.pass(theirs.copyOut(source.sql(), columns), target.copyIn(rows, columns));
      target.run("SET LOCAL " + Applying.SETTING + " = '" + Applying.COPY_OF_VIEW + "'");
      target.run("REFRESH MATERIALIZED VIEW " + ours.name());
      if (!Comparison.read(target, Table.read(target, rows), columns)
          .equals(Comparison.read(target, ours, columns))) {
        throw Sql.refusal(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "%s cannot be copied until every proxy has been upgraded",
            ours.name());
      }
      target.run("DROP TABLE " + rows);
    });
  }
}
