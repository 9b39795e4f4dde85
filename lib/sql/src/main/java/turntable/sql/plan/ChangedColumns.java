package turntable.sql.plan;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import turntable.sql.schema.Definition;

/** Tells from a write's plan what it cannot do to its table. */
public final class ChangedColumns {
  private ChangedColumns() {}

  /** Whether a row can come to have new values in the columns at these places. */
  public static boolean mayGain(
      Program.Write<Plan> write, Definition.Table table, List<Integer> columns) {
    return switch (write.command()) {
      case INSERT, MERGE -> true;
      case UPDATE -> !keeps(write, table, columns);
      case DELETE, LOCK, LOCK_NOWAIT, LOCK_SKIP_LOCKED -> false;
    };
  }

  /** Whether a row can lose the values that it has in the columns at these places. */
  public static boolean mayLose(
      Program.Write<Plan> write, Definition.Table table, List<Integer> columns) {
    return switch (write.command()) {
      case DELETE, MERGE -> true;
      case UPDATE -> !keeps(write, table, columns);
      case INSERT -> write.onConflict() != null && write.onConflict().update() != null;
      case LOCK, LOCK_NOWAIT, LOCK_SKIP_LOCKED -> false;
    };
  }

  /**
   * In a write's changes, the new row follows the action, the row id, the stamp and the old key.
   */
  public static int firstOfNewRow(Definition.Table table) {
    return 3 + (table.primaryKey() == null ? 0 : table.primaryKey().columnIds().size());
  }

  private static boolean keeps(
      Program.Write<Plan> write, Definition.Table table, List<Integer> columns) {
    return keeps(write.changes(), slot -> slot == write.target(), table, columns);
  }

  /** Whether the changes pass these columns on as they are in the scan of the old rows. */
  public static boolean keeps(
      Plan changes, IntPredicate isOldRows, Definition.Table table, List<Integer> columns) {
    if (!(changes instanceof Plan.Project project)) {
      return false;
    }
    Map<Integer, Expr> old = new HashMap<>();
    Plans.forEach(
        project,
        node -> {
          if (node instanceof Plan.Scan scan && isOldRows.test(scan.slot())) {
            for (int i = 0; i < scan.fields().size(); i++) {
              old.put(scan.fields().get(i), new Expr.Reference(scan.output().get(i)));
            }
          }
        });
    int first = firstOfNewRow(table);
    return columns.stream()
        .allMatch(
            column -> project.assignments().get(first + column).value().equals(old.get(column)));
  }
}
