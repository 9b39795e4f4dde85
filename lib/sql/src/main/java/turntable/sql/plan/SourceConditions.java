package turntable.sql.plan;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The conditions of a write that bear on each subquery that it joins. A saved subquery is planned
 * alone, so it must be given them, or it would compute rows that PostgreSQL never does, and could
 * fail there.
 */
public final class SourceConditions {
  /** A node's rows that fail its terms are dropped further up. */
  private final IdentityHashMap<Plan, List<Expr>> byNode = new IdentityHashMap<>();

  SourceConditions(Plan changes) {
    walk(changes, List.of());
  }

  /**
   * Gives their conditions to the sides of the joins that a {@link PlanCutter} leaves to the proxy.
   * Its planner does not see the terms that go to an engine, and so not what they imply.
   */
  public static Plan atCutJoins(Plan query) {
    return Plans.anyExpression(query, PlanCutter::stays)
        ? new SourceConditions(query).withFilteredSides(query)
        : query;
  }

  private Plan withFilteredSides(Plan node) {
    if (!byNode.containsKey(node)) {
      return atCutJoins(node);
    }
    boolean cut = node instanceof Plan.Join && Plans.anyExpression(node, PlanCutter::stays);
    return Plans.mapExpressions(
        Plans.mapChildren(
            node,
            side -> {
              Plan inner = withFilteredSides(side);
              return cut
                      && !(side instanceof Plan.Join)
                      && Plans.anyExpression(side, Expr.Call.class::isInstance)
                  ? filtered(
                      inner,
                      termsOf(
                          side, term -> isRepeatable(term) && !Exprs.any(term, PlanCutter::stays)))
                  : inner;
            }),
        SourceConditions::inSubqueries);
  }

  private static Expr inSubqueries(Expr expr) {
    return Exprs.mapSubquery(
        Exprs.mapChildren(expr, SourceConditions::inSubqueries), SourceConditions::atCutJoins);
  }

  /** A node of the write, without rows that the write rules out. */
  Plan filtered(Plan node) {
    return filtered(node, termsOf(node, SourceConditions::isRepeatable));
  }

  private static Plan filtered(Plan node, List<Expr> terms) {
    return terms.isEmpty() ? node : new Plan.Filter(node, Exprs.and(terms));
  }

  List<Expr> termsOf(Plan node, Predicate<Expr> mayCopy) {
    List<Expr> terms = new ArrayList<>(byNode.getOrDefault(node, List.of()));
    // A term that stays behind may be the guard of one that can fail, and so may a join.
    if (terms.removeIf(term -> !isWithin(term, node) || !mayCopy.test(term)) || reachesJoin(node)) {
      terms.removeIf(SourceConditions::mayFail);
    }
    return terms;
  }

  /** Also those that can fail, for a join that the planner would have given them to. */
  List<Expr> allTermsOf(Plan.Join join, Predicate<Expr> mayCopy) {
    return byNode.getOrDefault(join, List.of()).stream()
        .filter(term -> isWithin(term, join) && mayCopy.test(term))
        .toList();
  }

  /** Whether the planner might move a term that can fail down to a join, and so before it. */
  private static boolean reachesJoin(Plan node) {
    return switch (node) {
      case Plan.Join _ -> true;
      case Plan.Aggregate _, Plan.SetOperation _, Plan.Limit _ -> false;
      default ->
          (node instanceof Plan.Filter filter && !isRepeatable(filter.condition()))
              || Plans.children(node).stream().anyMatch(SourceConditions::reachesJoin);
    };
  }

  private void walk(Plan node, List<Expr> terms) {
    byNode.put(node, terms);
    switch (node) {
      case Plan.With with -> walk(with.input(), terms);
      case Plan.Filter(Plan input, Expr condition) ->
          walk(input, Stream.concat(Exprs.conjuncts(condition).stream(), terms.stream()).toList());
      case Plan.Project project -> walk(project.input(), under(project, terms));
      case Plan.Join join -> {
        walkSide(join.left(), OuterJoins.forSide(join.kind(), Plan.JoinKind.LEFT, terms, join));
        walkSide(join.right(), OuterJoins.forSide(join.kind(), Plan.JoinKind.RIGHT, terms, join));
      }
      default -> {}
    }
  }

  private void walkSide(Plan side, List<Expr> conditions) {
    List<Expr> terms = new ArrayList<>();
    conditions.forEach(condition -> terms.addAll(Exprs.conjuncts(condition)));
    if (!(side instanceof Plan.Join)) {
      addImplied(terms);
      terms.removeIf(term -> Exprs.freeColumns(term).isEmpty() || !isWithin(term, side));
    }
    walk(side, terms);
  }

  private static List<Expr> under(Plan.Project project, List<Expr> terms) {
    Map<Integer, Expr> renamed = new HashMap<>();
    project.assignments().stream()
        .filter(each -> each.value() instanceof Expr.Reference)
        .forEach(each -> renamed.put(each.column().id(), each.value()));
    return Exprs.map(terms, term -> Exprs.substitute(term, renamed));
  }

  /** From a = b and b = 5 follows a = 5. One value for each column is enough. */
  private static void addImplied(List<Expr> terms) {
    Map<Expr, Expr> values = new HashMap<>();
    for (int known = -1; known < values.size(); ) {
      known = values.size();
      for (Expr term : List.copyOf(terms)) {
        if (term instanceof Expr.Compare(var how, Expr left, Expr right)
            && how == Expr.Comparison.EQUAL) {
          imply(left, right, values, terms);
          imply(right, left, values, terms);
        }
      }
    }
  }

  private static void imply(Expr column, Expr equal, Map<Expr, Expr> values, List<Expr> terms) {
    if (!(column instanceof Expr.Reference)) {
      return;
    }
    if (Exprs.freeColumns(equal).isEmpty() && isRepeatable(equal)) {
      values.putIfAbsent(column, equal);
    } else if (equal instanceof Expr.Reference && !values.containsKey(column)) {
      Expr value = values.get(equal);
      if (value != null) {
        values.put(column, value);
        terms.add(new Expr.Compare(Expr.Comparison.EQUAL, column, value));
      }
    }
  }

  private static boolean isWithin(Expr term, Plan node) {
    return node.output().containsAll(Exprs.freeColumns(term));
  }

  private static boolean isRepeatable(Expr term) {
    return !Exprs.any(term, part -> Exprs.subquery(part) != null || SavedSources.isVolatile(part));
  }

  static boolean mayFail(Expr term) {
    return Exprs.any(
        term,
        part ->
            part instanceof Expr.Call call
                && !call.function().isTotal()
                && !Exprs.freeColumns(call).isEmpty());
  }
}
