package turntable.sql.bind;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import turntable.sql.SqlException;
import turntable.sql.function.ComparisonCast;
import turntable.sql.function.ScalarFunction;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.PlanningTime;
import turntable.sql.plan.Plans;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Relation;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;

/**
 * Views with {@code security_barrier}. Such a view is read under {@code OFFSET 0}, which no engine
 * moves a condition through. Conditions that can disclose nothing are copied below it here, so that
 * keys, indexes and pruning still serve them.
 */
final class Barriers {
  /** Known by its identity. Where that is lost, a condition merely stays outside. */
  private static final Expr FENCE = new Expr.Constant(0L, SqlType.INT8);

  private static final Pattern PLAIN_INSTANT = Pattern.compile("\\d{4}-\\d\\d-\\d\\d[-+:. TZ\\d]*");

  private Barriers() {}

  static boolean isOne(Relation relation) {
    return relation.definition() instanceof Definition.View view && view.isBarrier();
  }

  static Plan around(Plan view) {
    return new Plan.Limit(view, null, FENCE, List.of());
  }

  /** Whether no row can make it fail, or reach code that a user wrote. */
  static boolean isLeakproof(Expr term) {
    return !Exprs.any(
        term,
        node -> Exprs.subquery(node) != null || (node instanceof Expr.Call call && mayLeak(call)));
  }

  private static boolean mayLeak(Expr.Call call) {
    ScalarFunction function = call.function();
    return function.runsEveryTime()
        || function.body() instanceof ScalarFunction.ProxyBody
        || !(neverFails(call) || failsBeforeAnyRow(call));
  }

  /** Arithmetic is left out even on {@code numeric}, since a reader can make it overflow. */
  private static boolean neverFails(Expr.Call call) {
    ScalarFunction function = call.function();
    return switch (call.arguments().size()) {
      case 0 -> function.volatility() == ScalarFunction.Volatility.STABLE;
      case 1 ->
          function.isTotal() || function.name().equals(ComparisonCast.NAME) || isPlainInstant(call);
      default -> false;
    };
  }

  /** Binding has read such a literal already, and no time zone takes it out of range. */
  private static boolean isPlainInstant(Expr.Call call) {
    return call.function().parameters().equals(List.of(SqlType.UNKNOWN))
        && call.type().kind() == TypeKind.TIMESTAMPTZ
        && call.arguments().getFirst() instanceof Expr.Constant(String text, _)
        && PLAIN_INSTANT.matcher(text).matches();
  }

  /** Any other constant is worked out when a row needs it, so its failure would tell of the row. */
  private static boolean failsBeforeAnyRow(Expr constant) {
    return !Exprs.any(
        constant,
        node ->
            node instanceof Expr.Reference
                || (node instanceof Expr.Call call && !PlanningTime.computes(call.function())));
  }

  static SqlException writeThatMayLeak(Relation barrier) {
    return SqlException.unsupported(
            "a write through barrier view \""
                + barrier.name()
                + "\" that does more than compare its columns to find its rows")
        .with('H', "Find the rows' keys with a query, and write by those.");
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
