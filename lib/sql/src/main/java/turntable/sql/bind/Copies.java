package turntable.sql.bind;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Plan;
import turntable.sql.syntax.FromItem;
import turntable.sql.syntax.Nodes;
import turntable.sql.syntax.Spelling;

/**
 * Tells whether PostgreSQL would take two values with subqueries for one. Each binding of a
 * subquery numbers its own columns and WITH queries anew, so those are paired as they are met.
 */
final class Copies {
  /** An expression or a plan, with its syntax and the columns that it takes from outside. */
  record Bound<T>(T value, Object written, Supplier<Set<Column>> outer) {
    boolean isCopyOf(Bound<T> other) {
      return Spelling.same(written, other.written)
          || (outer.get().equals(other.outer.get())
              && new Copies(outer.get()).match(value, other.value)
              && aliases().equals(other.aliases()));
    }

    private List<FromItem.Alias> aliases() {
      return Nodes.all(FromItem.Alias.class, written).toList();
    }
  }

  private final Map<Object, Object> forth = new HashMap<>();
  private final Map<Object, Object> back = new HashMap<>();

  private Copies(Set<Column> outer) {
    outer.forEach(column -> pair(column, column));
  }

  private boolean pair(Object one, Object other) {
    return forth.computeIfAbsent(one, _ -> other).equals(other)
        && back.computeIfAbsent(other, _ -> one).equals(one);
  }

  private boolean match(@Nullable Object one, @Nullable Object other) {
    if (one instanceof List<?> left && other instanceof List<?> right) {
      boolean same = left.size() == right.size();
      for (int i = 0; same && i < left.size(); i++) {
        same = match(left.get(i), right.get(i));
      }
      return same;
    }
    if (one == null || other == null || one.getClass() != other.getClass() || !hasColumns(one)) {
      return Objects.equals(one, other);
    }
    List<@Nullable Object> left = Nodes.children(one);
    List<@Nullable Object> right = Nodes.children(other);
    // A WITH query that is defined outside both is like no other.
    if (one instanceof Plan.SharedScan scan
        && !forth.containsKey(scan.id())
        && !identity(one).equals(identity(other))) {
      return false;
    }
    if (startsWithId(one)) {
      left.removeFirst();
      right.removeFirst();
      if (!pair(identity(one), identity(other))) {
        return false;
      }
    }
    return match(left, right);
  }

  private static boolean hasColumns(Object node) {
    return node instanceof Record
        && !(node instanceof Expr.Constant)
        && node.getClass().getPackage().equals(Plan.class.getPackage());
  }

  private static boolean startsWithId(Object node) {
    return node instanceof Column || identity(node) instanceof Integer;
  }

  private static Object identity(Object node) {
    return switch (node) {
      case Plan.With with -> with.id();
      case Plan.Recursive recursive -> recursive.id();
      case Plan.SharedScan scan -> scan.id();
      default -> node;
    };
  }
}
