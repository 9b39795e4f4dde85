package turntable.dialectb;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.List;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.function.ScalarFunction.Intrinsic;
import turntable.sql.pack.SparkType;
import turntable.sql.pack.SparkType.Decimal;
import turntable.sql.pack.SparkType.Simple;
import turntable.sql.plan.Expr;
import turntable.sql.type.NonFinite;
import turntable.sql.type.Rising;
import turntable.sql.type.SqlType;
import turntable.sql.type.Types;

/**
 * Spark's casts in ANSI mode. A stored numeric(p,s) can hold NaN, which no real DECIMAL can. Here
 * it passes through decimal operations as NaN.
 */
final class Conversions {
  private static final int BIGINT_DIGITS = 19;

  private Conversions() {}

  static Typed cast(Typed value, SparkType to) {
    SparkType from = value.type();
    if (from.equals(to)) {
      return value;
    }
    if (from == Simple.VOID) {
      return new Typed(new Expr.Constant(null, to.inMemory()), to);
    }
    if (Times.isTimestamp(from) && Times.isTimestamp(to)) {
      // It changes nothing in UTC. As a call it takes the place in the plan that it has on engine
      // A.
      return Formula.apply("relabel", value, to, micros -> micros, Rising.Ranges.ALL);
    }
    if (keepsForm(from, to)) {
      return value.as(to);
    }
    if (from == Simple.DATE && Times.isTimestamp(to)) {
      return Formula.apply("midnight", value, to, Times::midnight, Rising.Ranges.ALL);
    }
    if (Times.isTimestamp(from) && to == Simple.DATE) {
      return Formula.apply("date", value, to, Times::day, Rising.Ranges.ALL);
    }
    List<Expr> operand = List.of(value.expr());
    if (from.isInteger() && to == Simple.STRING) {
      return Calls.strict("cast", operand, to, Intrinsic.NONE, a -> a[0].toString());
    }
    if (!Coercions.isNumber(from)
        || Coercions.isFloating(from)
        || !Coercions.isNumber(to)
        || to == Simple.FLOAT) {
      throw SqlException.unsupported(
          "a cast from " + from.sql() + " to " + to.sql() + " on engine B");
    }
    if (from.isInteger()
        && to instanceof Decimal wide
        && wide.scale() == 0
        && wide.precision() >= Math.min(BIGINT_DIGITS, Coercions.asDecimal(from).precision())) {
      return Calls.exact("cast", operand, wide, Intrinsic.CONVERT, a -> exact(a[0]));
    }
    // The kernel's own loop rounds, and Spark cuts the fraction off an integer.
    boolean truncates = from instanceof Decimal decimal && decimal.scale() > 0 && to.isInteger();
    return Calls.strict(
        "cast", operand, to, truncates ? Intrinsic.NONE : Intrinsic.CONVERT, a -> fit(a[0], to));
  }

  private static boolean keepsForm(SparkType from, SparkType to) {
    if (from instanceof Decimal narrow && to instanceof Decimal wide) {
      return narrow.scale() == wide.scale() && narrow.precision() <= wide.precision();
    }
    boolean widens =
        (from.isInteger() && to.isInteger())
            || (Coercions.isFloating(from) && Coercions.isFloating(to));
    return widens && ((Simple) from).compareTo((Simple) to) < 0;
  }

  /** The integer that was cast to this decimal without any risk of overflow, or else the value. */
  static Expr integerBehind(Typed value) {
    return value.expr().type().equals(SqlType.NUMERIC)
            && value.expr() instanceof Expr.Call(var function, var arguments)
            && function.intrinsic() == Intrinsic.CONVERT
            && SparkType.computed(arguments.getFirst().type()).isInteger()
        ? arguments.getFirst()
        : value.expr();
  }

  static BigDecimal exact(Object number) {
    return number instanceof Long integer ? BigDecimal.valueOf(integer) : (BigDecimal) number;
  }

  /** Converts an integer or a decimal to a number type, or fails if it does not fit. */
  static Object fit(Object number, SparkType type) {
    if (number instanceof NonFinite) {
      if (type.isInteger()) {
        throw new SqlException(
            SqlState.FEATURE_NOT_SUPPORTED,
            "cannot convert NaN to " + Types.displayName(type.inMemory()));
      }
      return type == Simple.DOUBLE ? (Object) Double.NaN : number;
    }
    if (type == Simple.DOUBLE) {
      return ((Number) number).doubleValue();
    }
    if (type instanceof Decimal decimal) {
      BigDecimal rounded = exact(number).setScale(decimal.scale(), RoundingMode.HALF_UP);
      if (rounded.precision() > decimal.precision()) {
        throw new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "numeric field overflow");
      }
      return rounded;
    }
    BigInteger whole = exact(number).toBigInteger();
    if (whole.bitLength()
        >= (type == Simple.BIGINT ? Long.SIZE : type == Simple.INT ? Integer.SIZE : Short.SIZE)) {
      throw new SqlException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          Types.displayName(type.inMemory()) + " out of range");
    }
    return whole.longValue();
  }
}
