package turntable.rewrite;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.type.SqlType;

/**
 * Spark takes few subqueries in ON, and no outer column on the nullable side of a join. The
 * condition of such a join moves to a WHERE clause, or its subqueries to a select list.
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
      case FULL -> {
        Plan plain = nullableSideIsCorrelated ? null : subqueriesAsColumns(join, context);
        yield plain != null
            ? plain
            : context.readingAgain(
                join.left(),
                left ->
                    context.readingAgain(
                        join.right(),
                        right ->
                            full(
                                new Plan.Join(join.kind(), left, right, join.condition(), false),
                                context)));
      }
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

  /**
   * The same join with each subquery a column of the side that it reads, or null if one reads more.
   */
  private static @Nullable Plan subqueriesAsColumns(Plan.Join join, Context context) {
    List<Plan.Assignment> left = new ArrayList<>();
    List<Plan.Assignment> right = new ArrayList<>();
    Expr condition =
        replaceSubqueries(
            join.condition(),
            subquery -> {
              Set<Column> read = Exprs.freeColumns(subquery);
              boolean onLeft = join.left().output().containsAll(read);
              if (!onLeft && !join.right().output().containsAll(read)) {
                return subquery;
              }
              Column column = context.newColumn(subquery.type());
              (onLeft ? left : right).add(new Plan.Assignment(column, subquery));
              return new Expr.Reference(column);
            });
    return PlanPrinter.subqueries(List.of(condition)).isEmpty()
        ? new Plan.Join(
            join.kind(),
            extend(join.left(), left, context),
            extend(join.right(), right, context),
            condition,
            false)
        : null;
  }

  private static Expr replaceSubqueries(Expr expr, UnaryOperator<Expr> change) {
    return Exprs.subquery(expr) != null
        ? change.apply(expr)
        : Exprs.mapChildren(expr, child -> replaceSubqueries(child, change));
  }

  private static Plan extend(Plan side, List<Plan.Assignment> more, Context context) {
    List<Plan.Assignment> all =
        new ArrayList<>(Plans.passOn(side.output().stream().filter(context::isInUse).toList()));
    all.addAll(more);
    return more.isEmpty() ? side : new Plan.Project(side, all);
  }

  /**
   * A full join tests its other terms only where the keys match. In a WHERE clause a term on one
   * side would be tested on all of its rows, so a CASE holds them together.
   */
  private static Expr keysFirst(Plan.Join join) {
    Map<Boolean, List<Expr>> terms =
        Exprs.conjuncts(join.condition()).stream()
            .collect(Collectors.partitioningBy(term -> isKey(term, join)));
    List<Expr> keys = terms.getOrDefault(true, List.of());
    List<Expr> all = new ArrayList<>(keys);
    all.addAll(terms.getOrDefault(false, List.of()));
    List<Expr> guarded = new ArrayList<>(keys);
    guarded.add(
        new Expr.Case(
            List.of(new Expr.When(Exprs.and(all), Exprs.TRUE)), Exprs.FALSE, SqlType.BOOL));
    return Exprs.and(guarded);
  }

  private static boolean isKey(Expr term, Plan.Join join) {
    return term instanceof Expr.Compare(var comparison, Expr one, Expr other)
        && comparison == Expr.Comparison.EQUAL
        && ((readsOnly(one, join.left()) && readsOnly(other, join.right()))
            || (readsOnly(other, join.left()) && readsOnly(one, join.right())));
  }

  private static boolean readsOnly(Expr expr, Plan side) {
    Set<Column> read = Exprs.freeColumns(expr);
    return !read.isEmpty() && side.output().containsAll(read);
  }

  private static Plan full(Plan.Join join, Context context) {
    Expr condition = keysFirst(join);
    List<Column> output = join.output().stream().filter(context::isInUse).toList();
    Plan unmatched =
        new Plan.Filter(
            join.right(),
            new Expr.Not(
                new Expr.Exists(
                    new Plan.Project(new Plan.Filter(join.left(), condition), List.of()))));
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
        new Plan.Project(keepingAll(join.left(), join.right(), condition), Plans.passOn(output)),
        new Plan.Project(unmatched, padded),
        output);
  }
}
