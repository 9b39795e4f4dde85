package turntable.sql.bind;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;

/**
 * The inputs of a query's joins that no equality ties to another. No plan of PostgreSQL can hash or
 * sort those, so it reads them row by row.
 */
final class NestedLoops {
  private final Set<Expr> terms;

  NestedLoops(Plan query) {
    terms = termsOf(query);
  }

  private static Set<Expr> termsOf(Plan query) {
    Set<Expr> found = new HashSet<>();
    Plans.forEach(
        query,
        node -> {
          if (node instanceof Plan.Filter || node instanceof Plan.Join) {
            Plans.expressions(node).forEach(each -> found.addAll(Exprs.conjuncts(each)));
          }
        });
    return found;
  }

  static boolean isInner(Plan node) {
    return node instanceof Plan.Join join && join.kind() == Plan.JoinKind.INNER && !join.lateral();
  }

  boolean isLoose(Plan input) {
    Set<Expr> own = termsOf(input);
    List<Column> columns = input.output();
    return terms.stream()
        .noneMatch(term ->
            !own.contains(term)
                && term instanceof Expr.Compare(var comparison, Expr one, Expr other)
                && comparison == Expr.Comparison.EQUAL
                && (ties(one, other, columns) || ties(other, one, columns)));
  }

  private static boolean ties(Expr inside, Expr outside, List<Column> columns) {
    return !Collections.disjoint(Exprs.freeColumns(inside), columns)
        && !columns.containsAll(Exprs.freeColumns(outside));
  }

  /** The same rows, from a lateral join around each loose input that is {@code wanted}. */
  Plan around(Predicate<Plan> wanted, Plan node) {
    if (node instanceof Plan.Join(var kind, Plan left, Plan right, Expr condition, boolean lateral)
        && !lateral
        && kind != Plan.JoinKind.FULL) {
      List<Plan> inputs = new ArrayList<>();
      List<Expr> conditions = new ArrayList<>();
      if (kind == Plan.JoinKind.INNER) {
        flatten(node, inputs, conditions);
      } else {
        inputs.addAll(kind == Plan.JoinKind.LEFT ? List.of(left, right) : List.of(right, left));
      }
      List<Plan> loose = inputs.stream().filter(wanted.and(this::isLoose)).toList();
      if (!loose.isEmpty()) {
        Plan rows =
            kind == Plan.JoinKind.INNER
                ? new Plan.Filter(loops(wanted, loose, inputs), Exprs.and(conditions))
                : new Plan.Join(
                    Plan.JoinKind.LEFT,
                    around(wanted, inputs.getFirst()),
                    around(wanted, inputs.getLast()),
                    TurnRows.inTurn(condition),
                    true);
        return new Plan.Project(rows, Plans.passOn(node.output()));
      }
    }
    return Plans.mapExpressions(
        Plans.mapChildren(node, child -> around(wanted, child)),
        expr ->
            Exprs.rewrite(expr, part -> Exprs.mapSubquery(part, query -> around(wanted, query))));
  }

  private Plan loops(Predicate<Plan> wanted, List<Plan> outer, List<Plan> inputs) {
    List<Plan> ordered = new ArrayList<>(outer);
    inputs.stream().filter(input -> !outer.contains(input)).forEach(ordered::add);
    Plan rows = around(wanted, ordered.getLast());
    for (Plan input : ordered.reversed().subList(1, ordered.size())) {
      boolean loop = outer.contains(input);
      Expr always = loop ? TurnRows.inTurn(Exprs.TRUE) : Exprs.TRUE;
      rows = new Plan.Join(Plan.JoinKind.INNER, around(wanted, input), rows, always, loop);
    }
    return rows;
  }

  private static void flatten(Plan node, List<Plan> inputs, List<Expr> conditions) {
    if (isInner(node)) {
      Plans.children(node).forEach(child -> flatten(child, inputs, conditions));
      conditions.addAll(Plans.expressions(node));
    } else {
      inputs.add(node);
    }
  }
}
