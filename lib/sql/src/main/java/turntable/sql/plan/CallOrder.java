package turntable.sql.plan;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Has a query call its stored routines for the rows that PostgreSQL would call them for. */
public final class CallOrder {
  private CallOrder() {}

  /** The kernel would make a call that reads no row only once, though a stable routine may draw. */
  public static Plan forEachRow(Plan query) {
    return forEachRow(query, new HashSet<>(query.output()));
  }

  private static Plan forEachRow(Plan node, Set<Column> needed) {
    if (node instanceof Plan.Project(Plan input, var items)) {
      List<Plan.Assignment> marked = new ArrayList<>();
      for (Plan.Assignment item : items) {
        boolean read = needed.contains(item.column());
        marked.add(
            read
                ? new Plan.Assignment(
                    item.column(),
                    RoutineCall.inTurn(item.value(), call -> Exprs.freeColumns(call).isEmpty()))
                : item);
        if (read) {
          needed.addAll(Exprs.freeColumns(item.value()));
        }
      }
      return new Plan.Project(forEachRow(input, needed), marked);
    }
    return node instanceof Plan.SameColumns same
        ? Plans.mapChildren(
            node, child -> child.equals(same.input()) ? forEachRow(child, needed) : child)
        : node;
  }

  /** PostgreSQL reads a table in the order of its key with no sort, and so row by row. */
  public static Plan sortedFirst(Plan rows, List<Source> sources) {
    if (!(rows instanceof Plan.Sort(Plan.Project project, var keys))) {
      return rows;
    }
    List<Plan.Assignment> items = project.assignments();
    Plan.Sort sort = below(project, keys);
    return isByKey(sort, sources)
            && items.stream()
                .noneMatch(it -> Exprs.any(it.value(), node -> Exprs.subquery(node) != null))
        ? new Plan.Project(sort, items)
        : rows;
  }

  /** So conditions and lateral items make their calls only as far as the sorted rows are read. */
  public static Plan testedAfterSort(Plan rows, List<Source> sources) {
    Plan moved = rows instanceof Plan.Sort sort ? belowCalls(sort, false, sources) : null;
    return moved == null ? rows : moved;
  }

  /** Null unless it passes a call, and gets to a table with that key. */
  private static @Nullable Plan belowCalls(
      Plan.Sort sort, boolean passedCall, List<Source> sources) {
    Plan node = sort.input();
    Plan.Sort lower =
        switch (node) {
          case Plan.Project project -> below(project, sort.keys());
          case Plan.Filter filter -> new Plan.Sort(filter.input(), sort.keys());
          case Plan.Join join
              when join.lateral() && Plans.anyExpression(join.right(), CallOrder::hasEffect) ->
              new Plan.Sort(join.left(), sort.keys());
          default -> null;
        };
    if (lower == null) {
      return passedCall && isByKey(sort, sources) ? sort : null;
    }
    // A subquery may become a join, which keeps no order.
    if (!(node instanceof Plan.Filter filter && RoutineCall.anyVolatileIn(filter.condition()))
        && anyIn(node, each -> Exprs.subquery(each) != null)) {
      return null;
    }
    boolean calls =
        node instanceof Plan.Join
            || (node instanceof Plan.Filter && anyIn(node, CallOrder::showsWhenMade));
    Plan sorted = belowCalls(lower, passedCall || calls, sources);
    return sorted == null
        ? null
        : Plans.mapChildren(node, child -> child.equals(lower.input()) ? sorted : child);
  }

  private static boolean anyIn(Plan node, Predicate<Expr> test) {
    return Plans.expressions(node).stream().anyMatch(expr -> Exprs.any(expr, test));
  }

  static boolean hasEffect(Expr node) {
    return node instanceof Expr.Call call && call.function().hasEffect();
  }

  private static boolean showsWhenMade(Expr node) {
    return hasEffect(node) || RoutineCall.isOne(node);
  }

  private static Plan.Sort below(Plan.Project project, List<SortKey> keys) {
    Map<Integer, Expr> values = new HashMap<>();
    project.assignments().forEach(it -> values.put(it.column().id(), it.value()));
    return (Plan.Sort)
        Plans.mapExpressions(
            new Plan.Sort(project.input(), keys), key -> Exprs.substitute(key, values));
  }

  private static boolean isByKey(Plan.Sort sort, List<Source> sources) {
    if (!((sort.input() instanceof Plan.Filter filter ? filter.input() : sort.input())
        instanceof Plan.Scan scan)) {
      return false;
    }
    List<Integer> key = sources.get(scan.slot()).key();
    return sort.keys().stream()
        .map(it ->
            it.value() instanceof Expr.Reference(Column column) && scan.output().contains(column)
                ? scan.fields().get(scan.output().indexOf(column))
                : -1)
        .toList()
        .equals(key.subList(0, Math.min(key.size(), sort.keys().size())));
  }
}
