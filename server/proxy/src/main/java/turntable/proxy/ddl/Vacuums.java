package turntable.proxy.ddl;

import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import turntable.catalog.api.Entry;
import turntable.engineapi.LockMode;
import turntable.metadata.Item;
import turntable.metadata.PartitionTree;
import turntable.metadata.Rights;
import turntable.proxy.ddl.edit.Editor;
import turntable.proxy.settings.Options;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.schema.StoredObject;
import turntable.sql.syntax.SchemaChange;
import turntable.sql.syntax.Statement;

/**
 * VACUUM and ANALYZE. Upkeep runs by itself and keeps no statistics, so they only check names and
 * take locks.
 */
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

  /** The statement for each of its tables in turn, as each has a transaction of its own. */
  public static List<Statement.Vacuum> each(Statement.Vacuum vacuum) {
    return vacuum.tables().isEmpty()
        ? List.of(vacuum)
        : vacuum.tables().stream()
            .map(one -> new Statement.Vacuum(vacuum.analyzeOnly(), vacuum.options(), List.of(one)))
            .toList();
  }

  private static boolean has(String option, Statement.Vacuum vacuum) {
    return vacuum.options().stream()
        .anyMatch(each -> each.name().equals(option) && Options.flag(each));
  }

  /**
   * Gives {@code take} the mode, and whether not to wait. PostgreSQL passes over a table that the
   * role does not own.
   */
  public static void lock(
      Item table, Statement.Vacuum vacuum, Rights rights, BiConsumer<LockMode, Boolean> take) {
    if (!rights.actsAs(table.access().owner())) {
      return;
    }
    LockMode mode =
        has("full", vacuum) ? LockMode.ACCESS_EXCLUSIVE : LockMode.SHARE_UPDATE_EXCLUSIVE;
    try {
      take.accept(mode, has("skip_locked", vacuum));
    } catch (SqlException error) {
      if (error.state() != SqlState.LOCK_NOT_AVAILABLE || !has("skip_locked", vacuum)) {
        throw error;
      }
    }
  }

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
      if (table.kind() == Entry.Kind.TABLE || table.partition() != null) {
        Item whole =
            table.partition() == null ? table : PartitionTree.of(table, editor.entries()).table();
        lock(
            table,
            vacuum,
            editor.rights(),
            (mode, nowait) -> editor.workspace().lock(whole, mode, nowait));
        named.columns().forEach(column -> Editor.column(table, column));
      }
    }
  }

  /** Upkeep also rewrites indexes, so they never bloat. */
  static void check(SchemaChange.Reindex reindex, Editor editor) {
    if (reindex.concurrently() && !editor.commitsAtOnce()) {
      throw new SqlException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          "REINDEX CONCURRENTLY cannot run inside a transaction block");
    }
    if (editor.systemRelation(reindex.name()) != null) {
      throw SqlException.unsupported("REINDEX of a system catalog");
    }
    Item item = editor.relation(reindex.name());
    if (reindex.kind() == SchemaChange.ObjectKind.INDEX) {
      Editor.ofKind(item, Entry.Kind.INDEX);
    } else if (item.partition() == null) {
      Editor.ofKind(item, Entry.Kind.TABLE);
    }
    editor.rights().requireOwner(item);
    Item table =
        item.object() instanceof StoredObject.Index index ? editor.get(index.tableId()) : item;
    editor
        .workspace()
        .lock(
            PartitionTree.of(table, editor.entries()).table(),
            reindex.concurrently() ? LockMode.SHARE_UPDATE_EXCLUSIVE : LockMode.SHARE,
            false);
  }
}
