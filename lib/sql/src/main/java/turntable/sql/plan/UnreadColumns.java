package turntable.sql.plan;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import turntable.sql.type.TypeKind;

/**
 * PostgreSQL keeps a whole row of each subquery that an update, a delete or a merge joins, to test
 * it again after a wait. So a column that nothing reads can fail, unless the subquery is simple
 * enough to be merged into the write. Here such a column gets a reader, which no planner drops.
 */
public final class UnreadColumns {
  private final Set<Column> read = new HashSet<>();

  private UnreadColumns(Plan changes) {
    read.addAll(changes.output());
    for (int known = -1; known < read.size(); ) {
      known = read.size();
      Plans.forEach(changes, this::noteReadBy);
    }
  }

  public static Program<Plan> computedIn(Program<Plan> program) {
    return program instanceof Program.Write<Plan> write
            && write.command() != Program.Command.INSERT
            && !write.command().locksOnly()
            && write.subqueryLock() == null
        ? write.map(query -> query.equals(write.changes()) ? aboveJoin(query, query) : query)
        : program;
  }

  /** The reader follows the write's own conditions, which may guard the column. */
  private static Plan aboveJoin(Plan node, Plan changes) {
    Plan rows = node;
    while (rows instanceof Plan.Filter filter) {
      rows = filter.input();
    }
    if (rows instanceof Plan.Join) {
      List<Plan> subqueries = sidesOf(rows).filter(UnreadColumns::mayFailAsAWhole).toList();
      return subqueries.isEmpty() ? node : new UnreadColumns(changes).reading(node, subqueries);
    }
    return switch (node) {
      case Plan.With(int id, Plan definition, Plan input) ->
          new Plan.With(id, definition, aboveJoin(input, changes));
      case Plan.Project _, Plan.Filter _ ->
          Plans.mapChildren(node, input -> aboveJoin(input, changes));
      default -> node;
    };
  }

  private static Stream<Plan> sidesOf(Plan node) {
    return node instanceof Plan.Join
        ? Plans.children(node).stream().flatMap(UnreadColumns::sidesOf)
        : Stream.of(node);
  }

  private static boolean mayFailAsAWhole(Plan side) {
    Plan node = side;
    while (node instanceof Plan.Project || node instanceof Plan.Filter) {
      node = Plans.children(node).getFirst();
    }
    return switch (node) {
      case Plan.Aggregate _,
          Plan.Window _,
          Plan.Sort _,
          Plan.Limit _,
          Plan.DistinctOn _,
          Plan.SetOperation _ ->
          Plans.anyExpression(side, SourceConditions::mayFail);
      default -> false;
    };
  }

  private void noteReadBy(Plan node) {
    if (node instanceof Plan.Project project) {
      project.assignments().stream()
          .filter(each -> read.contains(each.column()))
          .forEach(each -> Exprs.forEachFreeColumn(each.value(), read::add));
    } else {
      Plans.expressions(node).forEach(expr -> Exprs.forEachFreeColumn(expr, read::add));
    }
  }

  private Plan reading(Plan joined, List<Plan> subqueries) {
    List<Expr> terms = new ArrayList<>();
    for (Plan subquery : subqueries) {
      for (Column column : subquery.output()) {
        if (!read.contains(column) && column.type().kind() != TypeKind.VOID) {
          Expr isNull = new Expr.IsNull(new Expr.Reference(column));
          terms.add(new Expr.Or(List.of(isNull, new Expr.Not(isNull))));
        }
      }
    }
    return terms.isEmpty() ? joined : new Plan.Filter(joined, Exprs.and(terms));
  }
}
