package turntable.sql.plan;

import java.util.ArrayList;
import java.util.Collections;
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
  public static Plan testedAfterSort(Plan rows, BoundStatement statement) {
    if (rows instanceof Plan.Limit limit && limit.count() != null) {
      return Plans.mapChildren(rows, input -> underLimit(input, statement));
    }
    return moved(rows, sort -> isByKey(sort, statement.sources()));
  }

  /** For its first rows alone, PostgreSQL goes by any index. */
  private static Plan underLimit(Plan rows, BoundStatement statement) {
    return rows instanceof Plan.Project
        ? Plans.mapChildren(rows, input -> underLimit(input, statement))
        : moved(rows, sort -> isByIndex(sort, statement));
  }

  private static Plan moved(Plan rows, Predicate<Plan.Sort> isFree) {
    Plan moved = rows instanceof Plan.Sort sort ? belowCalls(sort, false, isFree) : null;
    return moved == null ? rows : moved;
  }

  private static boolean isByIndex(Plan.Sort sort, BoundStatement statement) {
    ScannedTable table =
        sort.input() instanceof Plan.Scan scan ? ScannedTable.of(scan, statement) : null;
    if (table == null) {
      return false;
    }
    List<Integer> ids = sort.keys().stream().map(key -> table.columnIdOf(key.value())).toList();
    return !ids.contains(0)
        && table.indexes().anyMatch(index -> Collections.indexOfSubList(index, ids) == 0);
  }

  /** Null unless it passes a call, and gets to a table that has that order. */
  private static @Nullable Plan belowCalls(
      Plan.Sort sort, boolean passedCall, Predicate<Plan.Sort> isFree) {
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
      return passedCall && isFree.test(sort) ? sort : null;
    }
    // A subquery may become a join, which keeps no order.
    if (!(node instanceof Plan.Filter filter && RoutineCall.anyVolatileIn(filter.condition()))
        && anyIn(node, each -> Exprs.subquery(each) != null)) {
      return null;
    }
    boolean calls =
        node instanceof Plan.Join
            || (node instanceof Plan.Filter && anyIn(node, CallOrder::showsWhenMade));
    Plan sorted = belowCalls(lower, passedCall || calls, isFree);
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
    return hasEffect(node) || (RoutineCall.isOne(node) && !Exprs.freeColumns(node).isEmpty());
  }

  /** Whether it reads a row of its inputs only when it is asked for one. */
  static boolean passesRowsOn(Plan node, List<Source> sources) {
    return switch (node) {
      case Plan.Project _, Plan.Filter _, Plan.Limit _, Plan.With _ -> true;
      case Plan.SetOperation set -> set.all() && set.kind() == Plan.SetKind.UNION;
      case Plan.Sort sort -> belowCalls(sort, true, lowest -> isByKey(lowest, sources)) != null;
      default -> false;
    };
  }

  /** Whether a reader that stops early spares it some of its effects. */
  public static boolean actsAsRead(Plan node, List<Source> sources) {
    if (node instanceof Plan.Join || (node instanceof Plan.Values && !hasOneRow(node))) {
      return Plans.anyExpression(node, CallOrder::hasEffect);
    }
    return passesRowsOn(node, sources)
        && ((anyIn(node, CallOrder::hasEffect) && !hasOneRow(node))
            || Plans.children(node).stream().anyMatch(child -> actsAsRead(child, sources)));
  }

  private static boolean hasOneRow(Plan node) {
    return (node instanceof Plan.Project || node instanceof Plan.Filter)
        ? hasOneRow(Plans.children(node).getFirst())
        : node instanceof Plan.Values values && values.rows().size() == 1;
  }

  static Map<Integer, Expr> valuesOf(Plan.Project project) {
    Map<Integer, Expr> values = new HashMap<>();
    project.assignments().forEach(it -> values.put(it.column().id(), it.value()));
    return values;
  }

  private static Plan.Sort below(Plan.Project project, List<SortKey> keys) {
    Map<Integer, Expr> values = valuesOf(project);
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
