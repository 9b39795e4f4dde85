package turntable.kernel.eval;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import turntable.kernel.runtime.Operator;
import turntable.kernel.runtime.Slot;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;

/**
 * What a query at one depth of nesting can see from outside, while it is being planned. Each scope
 * has a {@link Run} of the same depth.
 */
public final class OuterColumns {
  /**
   * The rows of a WITH query or of a recursion's last round, which stay the same within a run at
   * {@code depth}.
   */
  public record Shared(int depth, Operator rows, double estimatedRows) {}

  private final @Nullable OuterColumns parent;
  private final int depth;
  private final List<Column> bound;
  private final Map<Integer, Shared> shared = new HashMap<>();
  private final Map<Expr, Slot> subqueries = new HashMap<>(0);
  private int slots;

  public OuterColumns() {
    this(null, List.of());
  }

  private OuterColumns(@Nullable OuterColumns parent, List<Column> bound) {
    this.parent = parent;
    this.depth = parent == null ? 0 : parent.depth + 1;
    this.bound = bound;
  }

  /** A scope whose runs are given the values of these columns. */
  public OuterColumns nest(List<Column> columns) {
    return new OuterColumns(this, columns);
  }

  public int depth() {
    return depth;
  }

  /** How many slots a run needs, once everything in this scope is planned. */
  public int slots() {
    return slots;
  }

  public OuterColumns at(int wantedDepth) {
    return depth == wantedDepth ? this : requireNonNull(parent).at(wantedDepth);
  }

  public Slot newSlot() {
    return new Slot(depth, slots++);
  }

  /** Equal subqueries are copies of one, since each that is bound has columns of its own. */
  Slot slotOf(Expr subquery) {
    return subqueries.computeIfAbsent(subquery, _ -> newSlot());
  }

  /** Where an outer column's value is bound, or null if it is not an outer column. */
  public @Nullable Slot find(Column column) {
    int index = indexOf(bound, column);
    return index >= 0 ? new Slot(depth, index) : parent == null ? null : parent.find(column);
  }

  public void share(int id, Shared rows) {
    shared.put(id, rows);
  }

  public @Nullable Shared shared(int id) {
    return shared.containsKey(id) || parent == null ? shared.get(id) : parent.shared(id);
  }

  /**
   * The deepest scope that the plan reads from. Its rows stay the same within a run at that depth.
   */
  public int depthOf(Plan plan) {
    if (depth == 0) {
      return 0;
    }
    int[] deepest = {0};
    for (Column column : Plans.freeColumns(plan)) {
      Slot slot = find(column);
      if (slot != null) {
        deepest[0] = Math.max(deepest[0], slot.depth());
      }
    }
    Plans.forEach(
        plan,
        node -> {
          Shared rows = node instanceof Plan.SharedScan scan ? shared(scan.id()) : null;
          if (rows != null) {
            deepest[0] = Math.max(deepest[0], rows.depth);
          }
        });
    return deepest[0];
  }

  /** The column's place in the list, or -1. */
  public static int indexOf(List<Column> columns, Column column) {
    for (int i = 0; i < columns.size(); i++) {
      if (columns.get(i).id() == column.id()) {
        return i;
      }
    }
    return -1;
  }
}
