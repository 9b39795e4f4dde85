package turntable.sql.plan;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * A lateral subquery that only picks rows and computes from them is an ordinary join to PostgreSQL.
 * So a volatile term on its table is tested once for each row, and not again for each outer row.
 */
final class PlainLaterals {
  private PlainLaterals() {}

  static Plan asJoins(Plan query) {
    return Plans.rewrite(
        query,
        node ->
            node instanceof Plan.Join join && JoinTree.isCorrelated(join) ? asJoin(join) : node);
  }

  private static Plan asJoin(Plan.Join join) {
    Plan.Project items =
        join.right() instanceof Plan.Project project
            ? project
            : new Plan.Project(join.right(), Plans.passOn(join.right().output()));
    Plan rows = items.input();
    List<Expr> terms = new ArrayList<>();
    if (rows instanceof Plan.Filter(Plan input, Expr condition)) {
      rows = input;
      terms.addAll(Exprs.conjuncts(condition));
    }
    if (!Collections.disjoint(Plans.freeColumns(rows), join.left().output())
        || Plans.anyExpression(rows, PlanCutter::isVolatile)
        || !mayFollow(join.kind(), items)) {
      return join;
    }
    terms.addAll(Exprs.conjuncts(Exprs.substitute(join.condition(), CallOrder.valuesOf(items))));
    if (!volatileOnlyOn(rows, terms)) {
      return join;
    }
    List<Plan.Assignment> all = new ArrayList<>(Plans.passOn(join.left().output()));
    all.addAll(items.assignments());
    return new Plan.Project(
        new Plan.Join(join.kind(), join.left(), rows, Exprs.and(terms), false), all);
  }

  /** Any other volatile term would wait for further joins, and so be tested more often. */
  private static boolean volatileOnlyOn(Plan rows, List<Expr> terms) {
    return terms.stream()
        .filter(term -> Exprs.any(term, PlanCutter::isVolatile))
        .map(Exprs::freeColumns)
        .allMatch(read -> !read.isEmpty() && rows.output().containsAll(read));
  }

  /** Whether the select list has the same values above the join. A padded row's must be NULL. */
  private static boolean mayFollow(Plan.JoinKind kind, Plan.Project items) {
    List<Expr> values = Plans.expressions(items);
    return switch (kind) {
      case INNER -> values.stream().noneMatch(value -> Exprs.any(value, JoinedDraws::isUncopiable));
      case LEFT -> Exprs.references(items.input().output()).containsAll(values);
      default -> false;
    };
  }
}
