package turntable.sql.plan;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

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
    if (!(rows instanceof Plan.Sort(Plan.Project(Plan input, var items), var keys))) {
      return rows;
    }
    Map<Integer, Expr> values = new HashMap<>();
    items.forEach(it -> values.put(it.column().id(), it.value()));
    Plan.Sort sort =
        (Plan.Sort)
            Plans.mapExpressions(new Plan.Sort(input, keys), key -> Exprs.substitute(key, values));
    return isByKey(sort, sources)
            && items.stream()
                .noneMatch(it -> Exprs.any(it.value(), node -> Exprs.subquery(node) != null))
        ? new Plan.Project(sort, items)
        : rows;
  }

  /** So a condition with a volatile routine is tested only as far as the sorted rows are read. */
  public static Plan testedAfterSort(Plan rows, List<Source> sources) {
    Plan sorted = sortedFirst(rows, sources);
    Plan under =
        rows instanceof Plan.Sort && sorted instanceof Plan.Project project
            ? project.input()
            : sorted;
    if (!(under instanceof Plan.Sort sort
        && sort.input() instanceof Plan.Filter(Plan table, Expr condition)
        && RoutineCall.anyVolatileIn(condition)
        && isByKey(sort, sources))) {
      return rows;
    }
    Plan tested = new Plan.Filter(new Plan.Sort(table, sort.keys()), condition);
    return sorted instanceof Plan.Project ? Plans.mapChildren(sorted, _ -> tested) : tested;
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
