package turntable.kernel.planning;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import turntable.kernel.eval.Compiler;
import turntable.kernel.join.JoinMode;
import turntable.sql.function.AggregateFunction;
import turntable.sql.plan.AggregateCall;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Expr.Comparison;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plan.Assignment;
import turntable.sql.plan.Plans;
import turntable.sql.type.SqlType;

/** Turns subqueries that depend on the outer row only through their WHERE clause into joins. */
final class Decorrelator {
  private static final Set<SqlType> TIMES =
      Set.of(SqlType.DATE, SqlType.TIMESTAMP, SqlType.TIMESTAMPTZ);

  private Decorrelator() {}

  /**
   * A join that keeps or drops each outer row by whether {@code inner} has a row that meets the
   * terms.
   */
  record SemiJoin(JoinMode mode, Plan inner, List<Expr> terms) {}

  /** A subquery's rows without the terms that read the outer row, and those terms. */
  private record Split(Plan inner, List<Expr> correlated) {}

  static @Nullable SemiJoin toSemiJoin(Expr term, BitSet outer) {
    return switch (term) {
      case Expr.Exists(Plan.Project query) ->
          semiJoin(JoinMode.PROBE_SEMI, query, List.of(), outer);
      case Expr.Not(Expr.Exists(Plan.Project query)) ->
          semiJoin(JoinMode.PROBE_ANTI, query, List.of(), outer);
      case Expr.CompareSubquery(var comparison, boolean all, var values, Plan.Project query)
          when comparison == Comparison.EQUAL && !all ->
          semiJoin(JoinMode.PROBE_SEMI, query, values, outer);
      default -> null;
    };
  }

  private static @Nullable SemiJoin semiJoin(
      JoinMode mode, Plan.Project query, List<Expr> values, BitSet outer) {
    Split split = split(query.input(), outer);
    if (split == null || Plans.anyExpression(query, Compiler::isVolatile)) {
      return null;
    }
    // As a join's key, the value would be computed for rows that no outer row reaches.
    if (!values.isEmpty()
        && Terms.reads(query, outer)
        && Plans.expressions(query).stream().anyMatch(Terms::mayFail)) {
      return null;
    }
    List<Expr> terms = new ArrayList<>(split.correlated);
    for (int i = 0; i < values.size(); i++) {
      terms.add(
          new Expr.Compare(Comparison.EQUAL, values.get(i), query.assignments().get(i).value()));
    }
    BitSet inner = Terms.ids(split.inner.output());
    boolean keyed =
        terms.stream().anyMatch(term -> Terms.across(term, Comparison.EQUAL, outer, inner) != null);
    return keyed && terms.stream().noneMatch(Terms::isVolatile)
        ? new SemiJoin(mode, split.inner, terms)
        : null;
  }

  /**
   * An EXISTS that one equality ties to the outer row, as an IN that is true for the same rows.
   * That reads all of the subquery, so nothing there may fail.
   */
  static Expr.@Nullable CompareSubquery toMembership(Expr term, BitSet outer) {
    if (!(term instanceof Expr.Exists(Plan.Project query))
        || Plans.anyExpression(
            query,
            node ->
                Terms.canFailItself(node)
                    || Compiler.isVolatile(node)
                    || Exprs.subquery(node) != null)) {
      return null;
    }
    Split split = split(query.input(), outer);
    if (split == null || split.correlated.size() != 1) {
      return null;
    }
    Expr.Compare key =
        Terms.across(
            split.correlated.getFirst(), Comparison.EQUAL, outer, Terms.ids(split.inner.output()));
    return key != null && key.right() instanceof Expr.Reference(var column)
        ? new Expr.CompareSubquery(
            Comparison.EQUAL,
            false,
            List.of(key.left()),
            new Plan.Project(split.inner, Plans.passOn(List.of(column))))
        : null;
  }

  private static @Nullable Split split(Plan plan, BitSet outer) {
    List<Expr> terms = new ArrayList<>();
    Plan rest = plan;
    for (; rest instanceof Plan.Filter filter; rest = filter.input()) {
      terms.addAll(0, Exprs.conjuncts(filter.condition()));
    }
    if (Terms.reads(rest, outer)) {
      return null;
    }
    List<Expr> correlated = Terms.take(terms, term -> Terms.reads(term).intersects(outer));
    return new Split(terms.isEmpty() ? rest : new Plan.Filter(rest, Exprs.and(terms)), correlated);
  }

  /**
   * Replaces a filter's or a projection's correlated aggregates by left joins with the aggregate
   * grouped by the correlated columns. Returns null if there is none to replace.
   */
  static @Nullable Plan aggregatesToJoins(Plan node, Catalogue catalogue) {
    Plan input = Plans.children(node).getFirst();
    if (Plans.expressions(node).stream().noneMatch(Terms::hasSubquery) || Terms.isOrdered(input)) {
      return null;
    }
    BitSet outer = Terms.ids(input.output());
    List<UnaryOperator<Plan>> joins = new ArrayList<>();
    Plan rewritten =
        Plans.mapExpressions(
            node, expr -> replace(expr, node instanceof Plan.Project, outer, joins, catalogue));
    Plan joined = input;
    for (UnaryOperator<Plan> join : joins) {
      joined = join.apply(joined);
    }
    Plan newInput = joined;
    return joins.isEmpty() ? null : Plans.mapChildren(rewritten, _ -> newInput);
  }

  /** {@code risky} says that something which may fail can get to read the value. */
  private static Expr replace(
      Expr expr,
      boolean risky,
      BitSet outer,
      List<UnaryOperator<Plan>> joins,
      Catalogue catalogue) {
    if (expr instanceof Expr.Case) {
      // Few rows may reach it. Engine B also spells ANY and ALL so, which must keep their place.
      return expr;
    }
    if (!(expr
        instanceof Expr.ScalarSubquery(Plan.Project(Plan.Aggregate aggregate, var results), _))) {
      boolean mayFail = risky || (expr instanceof Expr.Call call && !call.function().isTotal());
      return Exprs.mapChildren(expr, child -> replace(child, mayFail, outer, joins, catalogue));
    }
    Split split = split(aggregate.input(), outer);
    if (split == null
        || split.correlated.isEmpty()
        || !isSafeForAnyGroup(aggregate, outer)
        || Terms.isVolatile(expr)) {
      return expr;
    }
    BitSet inner = Terms.ids(split.inner.output());
    List<Assignment> keys = new ArrayList<>();
    List<Expr> on = new ArrayList<>();
    for (Expr term : split.correlated) {
      Expr.Compare key = Terms.across(term, Comparison.EQUAL, outer, inner);
      if (key == null || Terms.mayFail(key)) {
        return expr;
      }
      keys.add(new Assignment(catalogue.newColumn(key.right().type()), key.right()));
      on.add(
          new Expr.Compare(
              Comparison.EQUAL, key.left(), new Expr.Reference(keys.getLast().column())));
    }
    joins.add(left ->
        new Plan.Join(
            Plan.JoinKind.LEFT,
            left,
            new Plan.Aggregate(split.inner, keys, List.of(), aggregate.calls(), null),
            Exprs.and(on),
            false));
    // An outer row without a group gets NULLs, but the count of no rows is zero.
    // Behind a COALESCE a value also stays above the join, away from the groups that no outer row
    // asks for.
    boolean shielded = risky || Terms.mayFail(results.getFirst().value());
    Map<Integer, Expr> values = new HashMap<>();
    for (AggregateCall call : aggregate.calls()) {
      boolean counts = call.function().intrinsic() == AggregateFunction.Intrinsic.COUNT;
      SqlType type = call.output().type();
      if (counts || shielded) {
        values.put(
            call.output().id(),
            new Expr.Coalesce(
                List.of(
                    new Expr.Reference(call.output()), new Expr.Constant(counts ? 0L : null, type)),
                type));
      }
    }
    return Exprs.substitute(results.getFirst().value(), values);
  }

  /** The join may compute groups that no outer row asks for, so nothing in them may fail. */
  private static boolean isSafeForAnyGroup(Plan.Aggregate aggregate, BitSet outer) {
    return aggregate.keys().isEmpty()
        && aggregate.sets().isEmpty()
        && aggregate.calls().stream()
            .noneMatch(call -> call.function().intrinsic() == AggregateFunction.Intrinsic.NONE)
        && Plans.expressions(aggregate).stream()
            .noneMatch(argument -> Terms.reads(argument).intersects(outer))
        && !Plans.anyExpression(aggregate, node -> Terms.canFailItself(node) && !isOnTimes(node));
  }

  /** Such a call fails only for every row, or hundreds of thousands of years from now. */
  private static boolean isOnTimes(Expr node) {
    return node instanceof Expr.Call call
        && !Compiler.isVolatile(call)
        && call.arguments().stream()
            .allMatch(argument ->
                Terms.reads(argument).isEmpty() || TIMES.contains(argument.type().unmodified()));
  }
}
