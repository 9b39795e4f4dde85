package turntable.sql.bind;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.syntax.FromItem;
import turntable.sql.syntax.Nodes;
import turntable.sql.syntax.Query;
import turntable.sql.syntax.Spelling;

/**
 * Tells whether PostgreSQL would take two values with subqueries for one. Each binding of a
 * subquery numbers its own columns and WITH queries anew, so those are paired as they are met.
 */
final class Copies {
  /**
   * An expression or a plan, with its syntax and the columns that it takes from outside.
   *
   * @param tested the whole query of each EXISTS in it, inner ones first
   */
  record Bound<T>(T value, Object written, List<Plan> tested, Supplier<Set<Column>> outer) {
    boolean isCopyOf(Bound<T> other) {
      return Spelling.same(written, other.written)
          || (outer.get().equals(other.outer.get())
              && new Copies(outer.get()).matchWhole(this, other)
              && outline().equals(other.outline()));
    }

    /** What PostgreSQL tells apart, though it leaves no trace in a plan. */
    private List<Object> outline() {
      return Spelling.parts(written).stream()
          .<Object>flatMap(part ->
              switch (part) {
                case FromItem.Alias alias -> Stream.of(alias);
                case FromItem.Named table -> Stream.of(table.name().only());
                case FromItem.Joined join ->
                    Stream.of(List.of(join.natural(), join.using(), join.on() == null));
                case Query.Select select ->
                    Stream.of(
                        List.of(
                            select.from().size(),
                            select.groupBy().isEmpty(),
                            select.windows().size()));
                default -> Stream.empty();
              })
          .toList();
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

  private boolean matchWhole(Bound<?> one, Bound<?> other) {
    boolean same = match(one.value, other.value) && one.tested.size() == other.tested.size();
    for (int i = one.tested.size() - 1; same && i >= 0; i--) {
      Plan query = one.tested.get(i);
      // Its select list may be all that reads some outer column.
      same =
          Plans.freeColumns(query).stream()
                  .allMatch(column -> forth.containsKey(column) || pair(column, column))
              && match(query, other.tested.get(i));
    }
    return same;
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
