package turntable.dialectb;

import java.util.List;
import java.util.Set;
import java.util.function.LongBinaryOperator;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import turntable.sql.function.ScalarFunction;
import turntable.sql.pack.SparkType;
import turntable.sql.pack.SparkType.Simple;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Expr.Comparison;
import turntable.sql.plan.Exprs;
import turntable.sql.type.Rising;
import turntable.sql.type.SqlType;

/**
 * A value computed from one long, and NULL exactly when that is. A time-zone conversion is spelled
 * as a dozen small functions of one column. Composed here they run as one call, as Spark's
 * generated code would.
 *
 * @param input null for a constant
 * @param name describes the whole computation
 * @param compute gives 1 or 0 for a condition
 * @param rises where it never falls
 */
record Formula(@Nullable Expr input, String name, LongUnaryOperator compute, Rising.Ranges rises) {
  private static final Set<SparkType> LONGS =
      Set.of(
          Simple.SMALLINT,
          Simple.INT,
          Simple.BIGINT,
          Simple.DATE,
          Simple.TIMESTAMP,
          Simple.TIMESTAMP_NTZ);

  /** Longer computations start a new formula, so that names and call depth stay small. */
  private static final int MAX_NAME_LENGTH = 4096;

  private static Formula of(Typed value) {
    if (value.formula() != null && value.formula().name.length() < MAX_NAME_LENGTH) {
      return value.formula();
    }
    return value.expr() instanceof Expr.Constant(Long constant, _)
        ? new Formula(null, constant.toString(), _ -> constant, Rising.Ranges.ALL)
        : new Formula(value.expr(), "x", x -> x, Rising.Ranges.ALL);
  }

  Typed typed(SparkType type) {
    // A constant is still computed by a call, so that it fails only if a row needs it.
    Expr argument = input == null ? new Expr.Constant(0L, SqlType.INT8) : input;
    return new Typed(
        Calls.onLong(name, argument, type, new Rising(compute, rises)).expr(), type, this);
  }

  private long at(long argument) {
    return compute.applyAsLong(argument);
  }

  private boolean isLevel(long low, long high) {
    return at(low) == at(high) && rises.include(low, high);
  }

  static Typed apply(String name, Typed operand, SparkType type, LongUnaryOperator function) {
    return apply(name, operand, type, function, Rising.Ranges.NONE);
  }

  /** {@code rises} tells where the function never falls. */
  static Typed apply(
      String name, Typed operand, SparkType type, LongUnaryOperator function, Rising.Ranges rises) {
    Formula inner = of(operand);
    return new Formula(
            inner.input,
            name + "(" + inner.name + ")",
            inner.name.equals("x") ? function : function.compose(inner.compute),
            (low, high) -> {
              long from = inner.at(low);
              long to = inner.at(high);
              return from <= to
                  && inner.rises.include(low, high)
                  && (from == to || rises.include(from, to));
            })
        .typed(type);
  }

  /** Tells where a function of two formulas never falls. */
  interface Trend {
    /** For a function of which nothing is known. */
    Trend UNKNOWN = (a, b, low, high) -> a.isLevel(low, high) && b.isLevel(low, high);

    /** For a function that never falls as either operand grows. */
    Trend WITH_BOTH = (a, b, low, high) -> a.rises.include(low, high) && b.rises.include(low, high);

    /** For a comparison, which cannot change while one side stays below the other. */
    Trend OF_COMPARISON =
        (a, b, low, high) ->
            UNKNOWN.rises(a, b, low, high)
                || ((a.at(high) < b.at(low) || b.at(high) < a.at(low))
                    && WITH_BOTH.rises(a, b, low, high));

    boolean rises(Formula a, Formula b, long low, long high);
  }

  /** Null unless both sides come from the same input. */
  static @Nullable Formula combine(
      String name, Typed left, Typed right, LongBinaryOperator function, Trend trend) {
    if (!LONGS.contains(left.type()) || !LONGS.contains(right.type())) {
      return null;
    }
    Formula first = of(left);
    Formula second = of(right);
    if (!first.joins(second)) {
      return null;
    }
    return new Formula(
        first.input == null ? second.input : first.input,
        name + "(" + first.name + "," + second.name + ")",
        x -> function.applyAsLong(first.compute.applyAsLong(x), second.compute.applyAsLong(x)),
        (low, high) -> trend.rises(first, second, low, high));
  }

  private boolean joins(Formula other) {
    return input == null
        || other.input == null
        || (input.equals(other.input) && !Exprs.any(input, Formula::isVolatile));
  }

  private static boolean isVolatile(Expr expr) {
    return expr instanceof Expr.Call call
        && call.function().volatility() == ScalarFunction.Volatility.VOLATILE;
  }

  static @Nullable Formula compare(Comparison comparison, Typed left, Typed right) {
    if (left.formula() == null && right.formula() == null) {
      return null;
    }
    return switch (comparison) {
      case EQUAL -> combine("=", left, right, (a, b) -> a == b ? 1 : 0, Trend.OF_COMPARISON);
      case LESS -> combine("<", left, right, (a, b) -> a < b ? 1 : 0, Trend.OF_COMPARISON);
      default -> null;
    };
  }

  /**
   * A comparison of a computed side as one call, which few rows need if it seldom changes. Null for
   * any other condition.
   */
  static @Nullable Expr asOneCall(Typed condition) {
    Formula test = condition.formula();
    return test != null
            && test.input != null
            && condition.expr() instanceof Expr.Compare(_, Expr.Call side, _)
            && side.arguments().equals(List.of(test.input))
        ? new Expr.Compare(
            Comparison.EQUAL, test.typed(Simple.BIGINT).expr(), new Expr.Constant(1L, SqlType.INT8))
        : null;
  }

  /** A CASE. Its last result must depend on the input, or else a NULL input would not give NULL. */
  static @Nullable Formula choose(List<Typed> conditions, List<Typed> results) {
    if (!LONGS.contains(results.getLast().type())) {
      return null;
    }
    Formula rest = of(results.getLast());
    for (int i = conditions.size() - 1; i >= 0; i--) {
      Formula test = conditions.get(i).formula();
      Formula then = of(results.get(i));
      Formula otherwise = rest;
      if (otherwise.input == null
          || test == null
          || test.input == null
          || !otherwise.joins(test)
          || !otherwise.joins(then)) {
        return null;
      }
      rest =
          new Formula(
              otherwise.input,
              "if(" + test.name + "," + then.name + "," + otherwise.name + ")",
              x ->
                  test.compute.applyAsLong(x) == 1
                      ? then.compute.applyAsLong(x)
                      : otherwise.compute.applyAsLong(x),
              (low, high) ->
                  test.isLevel(low, high)
                      && (test.at(low) == 1 ? then : otherwise).rises.include(low, high));
    }
    return rest;
  }
}
