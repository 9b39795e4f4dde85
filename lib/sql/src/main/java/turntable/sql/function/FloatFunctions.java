package turntable.sql.function;

import java.util.List;
import java.util.function.DoubleBinaryOperator;
import java.util.function.DoubleUnaryOperator;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.function.ScalarFunction.Intrinsic;
import turntable.sql.type.Floats;

/** Float arithmetic, in which finite operands never quietly give an infinity or a false zero. */
final class FloatFunctions {
  private static final double RADIANS_PER_DEGREE = Math.PI / 180;
  private static final Libm EXP = new Libm("exp");
  private static final Libm LN = new Libm("log");
  private static final Libm LOG10 = new Libm("log10");
  private static final Libm POW = new Libm("pow");
  private static final Libm TAN = new Libm("tan");

  private FloatFunctions() {}

  static void register(Registry r) {
    for (String types :
        List.of(
            "(float4, float4): float4",
            "(float4, float8): float8",
            "(float8, float4): float8",
            "(float8, float8): float8")) {
      boolean single = types.endsWith("4");
      r.add("+" + types, Intrinsic.ADD, a -> add(a.float8(0), a.float8(1), single));
      r.add("-" + types, Intrinsic.SUBTRACT, a -> add(a.float8(0), -a.float8(1), single));
      r.add("*" + types, Intrinsic.MULTIPLY, a -> multiply(a.float8(0), a.float8(1), single));
      r.add("/" + types, Intrinsic.DIVIDE, a -> divide(a.float8(0), a.float8(1), single));
    }
    for (String types : List.of("(float4): float4", "(float8): float8")) {
      r.add("-" + types, Intrinsic.NEGATE, a -> -a.float8(0));
      r.add("+" + types, a -> a.get(0));
      r.add("abs or @" + types, a -> Math.abs(a.float8(0)));
    }
    unary(r, "round", Math::rint);
    unary(r, "ceil or ceiling", Math::ceil);
    unary(r, "floor", Math::floor);
    unary(r, "trunc", x -> x < 0 ? Math.ceil(x) : Math.floor(x));
    unary(r, "sign", x -> x > 0 ? 1 : x < 0 ? -1 : 0);
    unary(
        r,
        "sqrt or |/",
        x -> {
          Errors.checkRoot(x);
          return Math.sqrt(x);
        });
    unary(r, "cbrt or ||/", new Libm("cbrt")::apply);
    unary(r, "exp", x -> checked(EXP.apply(x), Double.isFinite(x), Double.isFinite(x)));
    unary(
        r,
        "ln",
        x -> {
          Errors.checkLogarithm(x);
          return LN.apply(x);
        });
    unary(
        r,
        "log or log10",
        x -> {
          Errors.checkLogarithm(x);
          return LOG10.apply(x);
        });
    binary(r, "^ or power or pow", FloatFunctions::power);
    registerAngles(r);
  }

  private static void registerAngles(Registry r) {
    r.add("pi(): float8", _ -> Math.PI);
    unary(r, "degrees", x -> divide(x, RADIANS_PER_DEGREE, false));
    unary(r, "radians", x -> multiply(x, RADIANS_PER_DEGREE, false));
    unary(r, "sin", inDomain(new Libm("sin")::apply));
    unary(r, "cos", inDomain(new Libm("cos")::apply));
    unary(r, "tan", inDomain(TAN::apply));
    unary(r, "cot", inDomain(x -> 1 / TAN.apply(x)));
    unary(r, "asin", inDomain(new Libm("asin")::apply));
    unary(r, "acos", inDomain(new Libm("acos")::apply));
    unary(r, "acosh", inDomain(new Libm("acosh")::apply));
    unary(r, "atanh", inDomain(new Libm("atanh")::apply));
    unary(r, "asinh", new Libm("asinh")::apply);
    unary(r, "atan", new Libm("atan")::apply);
    binary(r, "atan2", new Libm("atan2")::apply);
    unary(r, "sinh", new Libm("sinh")::apply);
    unary(r, "cosh", new Libm("cosh")::apply);
    unary(r, "tanh", new Libm("tanh")::apply);
  }

  private static void unary(Registry r, String name, DoubleUnaryOperator function) {
    r.add(name + "(float8): float8", a -> function.applyAsDouble(a.float8(0)));
  }

  private static void binary(Registry r, String name, DoubleBinaryOperator function) {
    r.add(name + "(float8, float8): float8", a -> function.applyAsDouble(a.float8(0), a.float8(1)));
  }

  private static DoubleUnaryOperator inDomain(DoubleUnaryOperator function) {
    return x -> {
      double result = function.applyAsDouble(x);
      if (Double.isNaN(result) && !Double.isNaN(x)) {
        throw new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "input is out of range");
      }
      return result;
    };
  }

  static double add(double x, double y, boolean single) {
    return checked(narrow(x + y, single), Double.isFinite(x) && Double.isFinite(y), false);
  }

  private static double multiply(double x, double y, boolean single) {
    return checked(
        narrow(x * y, single), Double.isFinite(x) && Double.isFinite(y), x != 0 && y != 0);
  }

  private static double divide(double x, double y, boolean single) {
    if (y == 0 && !Double.isNaN(x)) {
      throw Errors.divisionByZero();
    }
    return checked(narrow(x / y, single), Double.isFinite(x), x != 0 && Double.isFinite(y));
  }

  static double power(double x, double y) {
    if (x == 1 || y == 0 || (x == -1 && Double.isInfinite(y))) {
      return 1;
    }
    if (Double.isNaN(x) || Double.isNaN(y)) {
      return Double.NaN;
    }
    Errors.checkPower(x, y, Math.floor(y) != y);
    boolean finite = Double.isFinite(x) && Double.isFinite(y);
    return checked(POW.apply(x, y), finite, finite && x != 0);
  }

  private static double narrow(double value, boolean single) {
    return single ? (float) value : value;
  }

  private static double checked(double result, boolean mustBeFinite, boolean mustBeNonZero) {
    if (mustBeFinite && Double.isInfinite(result)) {
      throw Floats.overflow();
    }
    if (mustBeNonZero && result == 0) {
      throw Floats.underflow();
    }
    return result;
  }
}
