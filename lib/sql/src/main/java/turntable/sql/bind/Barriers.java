package turntable.sql.bind;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.function.ComparisonCast;
import turntable.sql.function.ScalarFunction;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Folding;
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

  /**
   * Whether nothing can make it fail, or reach code that a user wrote. Even a call that reads no
   * column is worked out only when a row needs it, so its failure would tell of that row.
   */
  static boolean isLeakproof(Expr term) {
    if (term instanceof Expr.Call call && !neverFailsItself(call)) {
      return isSteady(call) && hasValue(call);
    }
    return neverFailsItself(term) && Exprs.children(term).stream().allMatch(Barriers::isLeakproof);
  }

  /** Whether it has a value whenever its operands have. A new kind of node must be judged here. */
  private static boolean neverFailsItself(Expr node) {
    return switch (node) {
      case Expr.Call call -> isBuiltIn(call) && neverFails(call);
      case Expr.Compare _, Expr.InList _, Expr.CompareArray _ ->
          Exprs.children(node).stream().allMatch(operand -> alwaysCompares(operand.type().kind()));
      case Expr.Reference _, Expr.Constant _, Expr.Parameter _ -> true;
      case Expr.And _, Expr.Or _, Expr.Not _, Expr.IsNull _, Expr.Case _, Expr.Coalesce _ -> true;
      case Expr.ScalarSubquery _, Expr.Exists _, Expr.CompareSubquery _ -> false;
    };
  }

  /** Two records may turn out to have unlike fields, or fields that have no order. */
  private static boolean alwaysCompares(TypeKind kind) {
    return switch (kind) {
      case BOOL, INT2, INT4, INT8, FLOAT4, FLOAT8, NUMERIC -> true;
      case TEXT, VARCHAR, BPCHAR, NAME, CHAR, BYTEA, BIT, VARBIT -> true;
      case DATE, TIME, TIMETZ, TIMESTAMP, TIMESTAMPTZ, INTERVAL -> true;
      case OID, REGCLASS, REGTYPE, REGPROC, REGPROCEDURE, REGNAMESPACE -> true;
      case UUID, JSONB, ENUM, INET -> true;
      case RECORD, JSON, VOID, UNKNOWN -> false;
    };
  }

  /**
   * A write's condition, in which a bound such as {@code $1 + 1} is worked out only for rows that
   * are {@code visible}. Null if anything else in it could fail.
   */
  static @Nullable Expr guarded(Expr term, Supplier<Expr> visible) {
    if (isLeakproof(term)) {
      return term;
    }
    if (!neverFailsItself(term)) {
      return term instanceof Expr.Call call && isSteady(call)
          ? new Expr.Case(
              List.of(new Expr.When(visible.get(), call)),
              new Expr.Constant(null, call.type()),
              call.type())
          : null;
    }
    List<Expr> operands = new ArrayList<>();
    for (Expr operand : Exprs.children(term)) {
      Expr safe = guarded(operand, visible);
      if (safe == null) {
        return null;
      }
      operands.add(safe);
    }
    return Exprs.withChildren(term, operands);
  }

  private static boolean isBuiltIn(Expr.Call call) {
    return !call.function().runsEveryTime()
        && !(call.function().body() instanceof ScalarFunction.ProxyBody);
  }

  /** Arithmetic is left out even on {@code numeric}, since a reader can make it overflow. */
  private static boolean neverFails(Expr.Call call) {
    ScalarFunction function = call.function();
    if (function.name().equals("array")) {
      return function.parameters().stream().noneMatch(SqlType::array);
    }
    return switch (call.arguments().size()) {
      case 0 -> function.volatility() == ScalarFunction.Volatility.STABLE;
      case 1 ->
          function.isTotal()
              || function.name().equals(ComparisonCast.NAME)
              || widensToDouble(call)
              || isPlainInstant(call);
      default -> false;
    };
  }

  private static boolean widensToDouble(Expr.Call call) {
    return call.function().intrinsic() == ScalarFunction.Intrinsic.CONVERT
        && call.type().equals(SqlType.FLOAT8)
        && call.arguments().getFirst().type().kind() != TypeKind.NUMERIC;
  }

  /** Binding has read such a literal already, and no time zone takes it out of range. */
  private static boolean isPlainInstant(Expr.Call call) {
    return call.function().parameters().equals(List.of(SqlType.UNKNOWN))
        && call.type().kind() == TypeKind.TIMESTAMPTZ
        && call.arguments().getFirst() instanceof Expr.Constant(String text, _)
        && PLAIN_INSTANT.matcher(text).matches();
  }

  /** Whether it is made of constants and parameters alone. */
  private static boolean isSteady(Expr value) {
    return !Exprs.any(
        value,
        node ->
            node instanceof Expr.Reference
                || Exprs.subquery(node) != null
                || (node instanceof Expr.Call call
                    && !(isBuiltIn(call) && PlanningTime.computes(call.function()))));
  }

  /** Whether it can be worked out here and now, without an error. */
  private static boolean hasValue(Expr value) {
    return Exprs.rewrite(value, node -> requireNonNullElse(Folding.overConstants(node), node))
        instanceof Expr.Constant;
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
