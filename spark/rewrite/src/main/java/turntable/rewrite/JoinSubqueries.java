package turntable.rewrite;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;

/**
 * Spark takes few subqueries in ON, and no outer column on the nullable side of a join. The
 * condition of such a join moves to a WHERE clause.
 */
final class JoinSubqueries {
  private JoinSubqueries() {}

  /** The same rows by joins that Spark can plan, or null if this one needs no change. */
  static @Nullable Plan outOfCondition(Plan.Join join, Context context) {
    List<Plan> subqueries = PlanPrinter.subqueries(List.of(join.condition()));
    boolean nullableSideIsCorrelated =
        !join.lateral() && nullableSides(join).anyMatch(side -> !Plans.freeColumns(side).isEmpty());
    if (subqueries.isEmpty() && !nullableSideIsCorrelated) {
      return null;
    }
    if (join.kind() == Plan.JoinKind.INNER) {
      return new Plan.Filter(
          new Plan.Join(join.kind(), join.left(), join.right(), Exprs.TRUE, join.lateral()),
          join.condition());
    }
    boolean correlated =
        nullableSideIsCorrelated
            || join.lateral()
            || Exprs.any(join.condition(), term -> becomesCorrelated(term, join))
            || subqueries.stream().anyMatch(query -> !Plans.freeColumns(query).isEmpty());
    // Each form below may compute an input more than once.
    if (!correlated || Plans.anyExpression(join, ExprPrinter::isVolatile)) {
      return null;
    }
    context.use(Rule.SUBQUERY_IN_JOIN);
    return switch (join.kind()) {
      case INNER, LEFT -> keepingAll(join.left(), join.right(), join.condition());
      case RIGHT -> keepingAll(join.right(), join.left(), join.condition());
      case FULL -> full(join, context);
    };
  }

  /**
   * Spark joins the subquery of an IN to one side only, and a row's IN is printed with a correlated
   * subquery.
   */
  private static boolean becomesCorrelated(Expr term, Plan.Join join) {
    return term instanceof Expr.CompareSubquery compare
        && (compare.values().size() > 1
            || Stream.of(join.left(), join.right())
                .noneMatch(side -> side.output().containsAll(Exprs.freeColumns(compare))));
  }

  private static Stream<Plan> nullableSides(Plan.Join join) {
    return switch (join.kind()) {
      case INNER -> Stream.empty();
      case LEFT -> Stream.of(join.right());
      case RIGHT -> Stream.of(join.left());
      case FULL -> Stream.of(join.left(), join.right());
    };
  }

  private static Plan keepingAll(Plan kept, Plan matched, Expr condition) {
    return new Plan.Join(
        Plan.JoinKind.LEFT, kept, new Plan.Filter(matched, condition), Exprs.TRUE, true);
  }

  private static Plan full(Plan.Join join, Context context) {
    List<Column> output = join.output().stream().filter(context::isInUse).toList();
    Plan unmatched =
        new Plan.Filter(
            join.right(),
            new Expr.Not(
                new Expr.Exists(
                    new Plan.Project(new Plan.Filter(join.left(), join.condition()), List.of()))));
    List<Plan.Assignment> padded =
        output.stream()
            .map(column ->
                new Plan.Assignment(
                    column,
                    join.left().output().contains(column)
                        ? new Expr.Constant(null, column.type())
                        : new Expr.Reference(column)))
            .toList();
    return new Plan.SetOperation(
        Plan.SetKind.UNION,
        true,
        new Plan.Project(
            keepingAll(join.left(), join.right(), join.condition()), Plans.passOn(output)),
        new Plan.Project(unmatched, padded),
        output);
  }
}
