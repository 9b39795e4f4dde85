package turntable.proxy.ddl;

import java.util.Set;
import turntable.catalog.api.Entry;
import turntable.metadata.Item;
import turntable.proxy.settings.Options;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.syntax.Statement;

/** VACUUM and ANALYZE. Upkeep runs by itself and keeps no statistics, so they only check names. */
public final class Vacuums {
  private static final Set<String> OF_BOTH = Set.of("verbose", "skip_locked");
  private static final Set<String> OF_VACUUM =
      Set.of(
          "analyze",
          "analyse",
          "freeze",
          "full",
          "disable_page_skipping",
          "index_cleanup",
          "process_toast",
          "truncate",
          "parallel");

  private Vacuums() {}

  public static void check(Statement.Vacuum vacuum, Editor editor) {
    boolean analyzes = vacuum.analyzeOnly();
    for (Statement.Option option : vacuum.options()) {
      if (!OF_BOTH.contains(option.name())
          && (vacuum.analyzeOnly() || !OF_VACUUM.contains(option.name()))) {
        throw new SqlException(
            SqlState.SYNTAX_ERROR, "unrecognized option \"" + option.name() + '"');
      }
      analyzes |= option.name().startsWith("analy") && Options.flag(option);
    }
    for (Statement.TableColumns named : vacuum.tables()) {
      if (!analyzes && !named.columns().isEmpty()) {
        throw new SqlException(
            SqlState.FEATURE_NOT_SUPPORTED,
            "ANALYZE option must be specified when a column list is provided");
      }
      if (editor.systemRelation(named.table()) != null) {
        continue;
      }
      Item table = editor.relation(named.table());
      if (table.kind() == Entry.Kind.TABLE) {
        named.columns().forEach(column -> Editor.column(table, column));
      }
    }
  }
}
