package turntable.sql.function;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.DoubleBinaryOperator;
import java.util.function.DoubleUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.function.ScalarFunction.Intrinsic;
import turntable.sql.memory.Effort;
import turntable.sql.type.Integers;
import turntable.sql.type.NonFinite;
import turntable.sql.type.Numerics;
import turntable.sql.type.TypeCodec;
import turntable.sql.type.TypeKind;

/** Arithmetic on numerics. NaN and the infinities behave as their floats do. */
final class NumericFunctions {
  private static final int MAX_FACTORIAL = 32_177;
  private static final int QUICK_GCD_BITS = 4096;

  private NumericFunctions() {}

  static void register(Registry r) {
    String binary = "(numeric, numeric): numeric";
    r.add("+" + binary, Intrinsic.ADD, a -> add(a.get(0), a.get(1)));
    r.add("-" + binary, Intrinsic.SUBTRACT, binary(BigDecimal::subtract, (x, y) -> x - y));
    r.add("*" + binary, Intrinsic.MULTIPLY, binary(NumericFunctions::multiply, (x, y) -> x * y));
    r.add("/" + binary, a -> divide(a.get(0), a.get(1)));
    r.add(
        "div" + binary,
        binary(
            (x, y) -> x.divide(divisor(y), 0, RoundingMode.DOWN),
            NumericFunctions::specialQuotient));
    r.add("% or mod" + binary, a -> remainder(a.get(0), a.get(1)));
    r.add("^ or power or pow" + binary, a -> power(a.get(0), a.get(1)));
    r.add(
        "log" + binary,
        binary(
            Decimals::log,
            (base, x) ->
                Double.isNaN(base + x) && base != -x
                    ? Double.NaN
                    : Math.abs(specialLog(x) / specialLog(base))));
    r.add("gcd" + binary, binary(NumericFunctions::gcd, (_, _) -> Double.NaN));
    r.add("lcm" + binary, binary(NumericFunctions::lcm, (_, _) -> Double.NaN));
    r.add("-(numeric): numeric", Intrinsic.NEGATE, unary(BigDecimal::negate, x -> -x));
    r.add("+(numeric): numeric", a -> a.get(0));
    r.add("abs or @(numeric): numeric", unary(BigDecimal::abs, Math::abs));
    r.add("sign(numeric): numeric", unary(x -> BigDecimal.valueOf(x.signum()), Math::signum));
    r.add(
        "sqrt(numeric): numeric",
        unary(
            Decimals::sqrt,
            x -> {
              Errors.checkRoot(x);
              return x;
            }));
    r.add("exp(numeric): numeric", unary(Decimals::exp, Math::exp));
    r.add("ln(numeric): numeric", unary(Decimals::ln, NumericFunctions::specialLog));
    r.add(
        "log or log10(numeric): numeric",
        unary(x -> Decimals.log(BigDecimal.TEN, x), NumericFunctions::specialLog));
    r.add("ceil or ceiling(numeric): numeric", rounding(RoundingMode.CEILING));
    r.add("floor(numeric): numeric", rounding(RoundingMode.FLOOR));
    r.add("round(numeric; int4): numeric", rounding(RoundingMode.HALF_UP));
    r.add("trunc(numeric; int4): numeric", rounding(RoundingMode.DOWN));
    r.add("trim_scale(numeric): numeric", unary(BigDecimal::stripTrailingZeros, x -> x));
    r.add(
        "scale(numeric): int4",
        a -> a.get(0) instanceof BigDecimal x ? Long.valueOf(x.scale()) : null);
    r.add(
        "min_scale(numeric): int4",
        a ->
            a.get(0) instanceof BigDecimal x
                ? Long.valueOf(Math.max(0, x.stripTrailingZeros().scale()))
                : null);
    r.add("factorial(int8): numeric", a -> factorial(a.int8(0)));
    r.add("width_bucket(numeric, numeric, numeric, int4): int4", NumericFunctions::widthBucket);
    r.add("width_bucket(float8, float8, float8, int4): int4", NumericFunctions::widthBucket);
  }

  static Object add(Object x, Object y) {
    return apply(x, y, BigDecimal::add, Double::sum);
  }

  static Object divide(Object x, Object y) {
    return apply(x, y, Decimals::divide, NumericFunctions::specialQuotient);
  }

  private static Object apply(
      Object x, Object y, BinaryOperator<BigDecimal> finite, DoubleBinaryOperator special) {
    if (x instanceof BigDecimal left && y instanceof BigDecimal right) {
      return Numerics.checked(finite.apply(left, right));
    }
    return Conversions.toNumeric(special.applyAsDouble(standIn(x), standIn(y)), TypeKind.FLOAT8);
  }

  /** A float with the value's sign, on the same side of 1. */
  private static double standIn(Object value) {
    return value instanceof BigDecimal x
        ? Math.scalb((double) x.signum(), x.abs().compareTo(BigDecimal.ONE))
        : Numerics.signOrSpecial(value);
  }

  private static Registry.Implementation binary(
      BinaryOperator<BigDecimal> finite, DoubleBinaryOperator special) {
    return a -> apply(a.get(0), a.get(1), finite, special);
  }

  private static Registry.Implementation unary(
      UnaryOperator<BigDecimal> finite, DoubleUnaryOperator special) {
    return a ->
        a.get(0) instanceof BigDecimal x
            ? Numerics.checked(finite.apply(x))
            : Conversions.toNumeric(special.applyAsDouble(standIn(a.get(0))), TypeKind.FLOAT8);
  }

  private static Registry.Implementation rounding(RoundingMode mode) {
    return a ->
        a.get(0) instanceof BigDecimal x
            ? Numerics.checked(
                x.setScale(
                    Math.clamp(
                        a.int8Or(1, 0), -Numerics.MAX_INTEGER_DIGITS - 1, Numerics.MAX_SCALE),
                    mode))
            : a.get(0);
  }

  private static BigDecimal multiply(BigDecimal x, BigDecimal y) {
    BigDecimal product = x.multiply(y);
    return product.scale() > Numerics.MAX_SCALE
        ? product.setScale(Numerics.MAX_SCALE, RoundingMode.HALF_UP)
        : product;
  }

  private static BigDecimal divisor(BigDecimal value) {
    if (value.signum() == 0) {
      throw Errors.divisionByZero();
    }
    return value;
  }

  private static double specialQuotient(double x, double y) {
    if (y == 0 && !Double.isNaN(x)) {
      throw Errors.divisionByZero();
    }
    return x / y;
  }

  private static double specialLog(double x) {
    Errors.checkLogarithm(x);
    return Math.log(x);
  }

  private static Object remainder(Object x, Object y) {
    if (x instanceof BigDecimal && y instanceof NonFinite && y != NonFinite.NAN) {
      return x;
    }
    return apply(
        x,
        y,
        (left, right) ->
            left.subtract(right.multiply(left.divide(divisor(right), 0, RoundingMode.DOWN))),
        (left, right) -> specialQuotient(left, right) * Double.NaN);
  }

  private static Object power(Object base, Object exponent) {
    // Whether the exponent is whole, and odd, matters for a base of minus infinity.
    return apply(
        base,
        exponent,
        Decimals::power,
        (x, y) ->
            FloatFunctions.power(
                x,
                exponent instanceof BigDecimal exact
                    ? exact.remainder(BigDecimal.TWO).doubleValue() + 2 * exact.signum()
                    : y));
  }

  private static BigDecimal gcd(BigDecimal x, BigDecimal y) {
    int scale = Math.max(x.scale(), y.scale());
    BigInteger larger = x.setScale(scale).unscaledValue().abs();
    BigInteger smaller = y.setScale(scale).unscaledValue().abs();
    // The library's own takes seconds over large numbers, with no pause.
    for (Effort effort = new Effort(); smaller.bitLength() > QUICK_GCD_BITS; ) {
      effort.add(larger.bitLength());
      BigInteger rest = larger.mod(smaller);
      larger = smaller;
      smaller = rest;
    }
    return new BigDecimal(larger.gcd(smaller), scale);
  }

  private static BigDecimal lcm(BigDecimal x, BigDecimal y) {
    BigDecimal gcd = gcd(x, y);
    return gcd.signum() == 0
        ? gcd
        : x.multiply(y).abs().divide(gcd, gcd.scale(), RoundingMode.UNNECESSARY);
  }

  private static BigDecimal factorial(long n) {
    if (n < 0) {
      throw new SqlException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "factorial of a negative number is undefined");
    }
    if (n > MAX_FACTORIAL) {
      throw Numerics.overflow();
    }
    BigInteger product = BigInteger.ONE;
    Effort effort = new Effort();
    for (long factor = 2; factor <= n; factor++) {
      effort.add(factor);
      product = product.multiply(BigInteger.valueOf(factor));
    }
    return new BigDecimal(product);
  }

  private static Object widthBucket(Arguments a) {
    List<Object> numbers =
        Stream.of(0, 1, 2).map(i -> Conversions.toNumeric(a.get(i), TypeKind.FLOAT8)).toList();
    long count = a.int8(3);
    TypeCodec order = a.codec(0);
    int direction = Integer.signum(order.compare(a.get(2), a.get(1)));
    if (count <= 0) {
      throw badBuckets("count must be greater than zero");
    }
    if (numbers.contains(NonFinite.NAN)) {
      throw badBuckets("operand, lower bound, and upper bound cannot be NaN");
    }
    if (!(numbers.get(1) instanceof BigDecimal first
        && numbers.get(2) instanceof BigDecimal last)) {
      throw badBuckets("lower and upper bounds must be finite");
    }
    if (direction == 0) {
      throw badBuckets("lower bound cannot equal upper bound");
    }
    if (order.compare(a.get(0), a.get(1)) * direction < 0) {
      return 0L;
    }
    if (order.compare(a.get(0), a.get(2)) * direction >= 0) {
      return Integers.check(count + 1, TypeKind.INT4);
    }
    if (a.get(0) instanceof BigDecimal x) {
      return x.subtract(first)
              .multiply(BigDecimal.valueOf(count))
              .divide(last.subtract(first), 0, RoundingMode.DOWN)
              .longValue()
          + 1;
    }
    return Math.min(
        count, (long) (count * ((a.float8(0) - a.float8(1)) / (a.float8(2) - a.float8(1)))) + 1);
  }

  private static SqlException badBuckets(String message) {
    return new SqlException(SqlState.INVALID_ARGUMENT_FOR_WIDTH_BUCKET_FUNCTION, message);
  }
}
