package turntable.sql.bind;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import turntable.sql.SqlException;
import turntable.sql.function.ComparisonCast;
import turntable.sql.function.ScalarFunction;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.plan.RoutineCall;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Relation;
import turntable.sql.type.SqlType;

/**
 * Views with {@code security_barrier}. Such a view is read under {@code OFFSET 0}, which no engine
 * moves a condition through. Conditions that can disclose nothing are copied below it here, so that
 * keys, indexes and pruning still serve them.
 */
final class Barriers {
  /** Known by its identity. Where that is lost, a condition merely stays outside. */
  private static final Expr FENCE = new Expr.Constant(0L, SqlType.INT8);

  private Barriers() {}

  static boolean isOne(Relation relation) {
    return relation.definition() instanceof Definition.View view && view.isBarrier();
  }

  static Plan around(Plan view) {
    return new Plan.Limit(view, null, FENCE, List.of());
  }

  /** Whether no value of a column can make it fail, or reach code that a user wrote. */
  static boolean isLeakproof(Expr term) {
    return !Exprs.any(
        term,
        node ->
            Exprs.subquery(node) != null
                || (node instanceof Expr.Call call && mayLeak(call.function(), call)));
  }

  private static boolean mayLeak(ScalarFunction function, Expr call) {
    return function.runsEveryTime()
        || function.body() instanceof ScalarFunction.ProxyBody
        || !(function.isTotal()
            || function.name().equals(ComparisonCast.NAME)
            || Exprs.freeColumns(call).isEmpty());
  }

  /** A write finds its rows in the table itself, with the view's conditions beside its own. */
  static void requireLeakproof(Expr condition, List<Column> row, Relation barrier) {
    for (Expr term : Exprs.conjuncts(condition)) {
      if (!isLeakproof(term)
          && (!Collections.disjoint(Exprs.freeColumns(term), row)
              || Exprs.any(term, Barriers::callsUsersCode))) {
        throw SqlException.unsupported(
                "a write through barrier view \""
                    + barrier.name()
                    + "\" whose condition does more than compare columns")
            .with('H', "Find the rows' keys with a query, and write by those.");
      }
    }
  }

  private static boolean callsUsersCode(Expr node) {
    return node instanceof Expr.Call call
        && (call.function().hasEffect() || call.function().body() instanceof RoutineCall);
  }

  static Plan withLeakproofInside(Plan query) {
    return Plans.rewrite(
        query,
        node -> {
          if (!(node instanceof Plan.Filter(Plan input, Expr condition))) {
            return node;
          }
          Plan below = input;
          for (Expr term : Exprs.conjuncts(condition)) {
            below = isLeakproof(term) ? passDown(term, below) : below;
          }
          return new Plan.Filter(below, condition);
        });
  }

  @SuppressWarnings("ReferenceEquality")
  private static Plan passDown(Expr term, Plan plan) {
    Set<Column> read = Exprs.freeColumns(term);
    if (read.isEmpty() || !plan.output().containsAll(read)) {
      return plan;
    }
    return switch (plan) {
      case Plan.Limit limit when limit.offset() == FENCE ->
          around(new Plan.Filter(passDown(term, limit.input()), term));
      case Plan.Filter(Plan input, Expr condition) when isLeakproof(condition) ->
          new Plan.Filter(passDown(term, input), condition);
      case Plan.Project project -> {
        Map<Integer, Expr> origins = new HashMap<>();
        for (Plan.Assignment assignment : project.assignments()) {
          if (read.contains(assignment.column()) && assignment.value() instanceof Expr.Reference) {
            origins.put(assignment.column().id(), assignment.value());
          }
        }
        yield origins.size() < read.size()
            ? plan
            : Plans.mapChildren(plan, input -> passDown(Exprs.substitute(term, origins), input));
      }
      case Plan.Join(var kind, var left, var right, var on, boolean lateral) ->
          new Plan.Join(
              kind,
              kind == Plan.JoinKind.INNER || kind == Plan.JoinKind.LEFT
                  ? passDown(term, left)
                  : left,
              kind == Plan.JoinKind.INNER || kind == Plan.JoinKind.RIGHT
                  ? passDown(term, right)
                  : right,
              on,
              lateral);
      default -> plan;
    };
  }
}
