package turntable.dialectb;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.function.Function;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.function.ScalarFunction.Intrinsic;
import turntable.sql.pack.SparkType;
import turntable.sql.pack.SparkType.Decimal;
import turntable.sql.pack.SparkType.Simple;
import turntable.sql.plan.Expr;
import turntable.sql.type.NonFinite;
import turntable.sql.type.TypeCodec;
import turntable.sql.type.Types;

/** Spark's arithmetic on integers and decimals in ANSI mode, where overflow is an error. */
final class Arithmetic {
  /** A result of more than 38 digits loses its fraction down to this many. */
  private static final int MIN_ADJUSTED_SCALE = 6;

  private Arithmetic() {}

  static Typed bind(String operator, List<Typed> operands) {
    if (!operands.stream()
        .allMatch(operand -> operand.type().isInteger() || operand.type() instanceof Decimal)) {
      throw Coercions.unknownFunction(operator, operands);
    }
    SparkType common = Coercions.common(operands);
    if (operands.size() == 1) {
      return unary(operator, operands.getFirst());
    }
    if (common instanceof Decimal) {
      return decimals(operator, operands);
    }
    if (operator.equals("/")) {
      return Calls.strict(
          operator,
          Typed.exprs(Coercions.widen(operands, Simple.DOUBLE)),
          Simple.DOUBLE,
          Intrinsic.DIVIDE,
          a -> {
            checkDivisor((Double) a[1] == 0);
            return (Double) a[0] / (Double) a[1];
          });
    }
    SparkType type = operator.equals("div") ? Simple.BIGINT : common;
    boolean timeSpan =
        operator.equals("-") && type == Simple.BIGINT && operands.getFirst().formula() != null;
    Formula formula =
        timeSpan
            ? Formula.combine(
                operator,
                operands.getFirst(),
                operands.getLast(),
                Arithmetic::subtract,
                Formula.Trend.UNKNOWN)
            : null;
    return formula != null
        ? formula.typed(type)
        : binary(operator, operands, type, intrinsic(operator));
  }

  private static long subtract(long left, long right) {
    try {
      return Math.subtractExact(left, right);
    } catch (ArithmeticException _) {
      throw new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "bigint out of range");
    }
  }

  private static Typed unary(String operator, Typed operand) {
    SparkType type = operand.type();
    boolean abs = operator.equals("abs");
    if (abs && type == Simple.BIGINT) {
      return Formula.apply(
          operator,
          operand,
          type,
          value -> value < 0 ? subtract(0, value) : value,
          (low, _) -> low >= 0);
    }
    Function<Object[], Object> body =
        a ->
            a[0] instanceof NonFinite
                ? a[0]
                : Conversions.fit(
                    abs ? Conversions.exact(a[0]).abs() : Conversions.exact(a[0]).negate(), type);
    Intrinsic intrinsic = abs ? Intrinsic.NONE : Intrinsic.NEGATE;
    return type instanceof Decimal decimal
        ? Calls.exact(operator, List.of(operand.expr()), decimal, intrinsic, body)
        : Calls.strict(operator, List.of(operand.expr()), type, intrinsic, body);
  }

  private static Typed decimals(String operator, List<Typed> operands) {
    Decimal left = digits(operands.getFirst());
    Decimal right = digits(operands.getLast());
    int scale =
        switch (operator) {
          case "+", "-" -> Math.max(left.scale(), right.scale());
          case "*" -> left.scale() + right.scale();
          case "/" -> Math.max(MIN_ADJUSTED_SCALE, left.scale() + right.precision() + 1);
          default -> throw Coercions.unknownFunction(operator, operands);
        };
    int whole =
        switch (operator) {
          case "*" -> left.wholeDigits() + right.wholeDigits() + 1;
          case "/" -> left.wholeDigits() + right.scale();
          default -> Math.max(left.wholeDigits(), right.wholeDigits()) + 1;
        };
    boolean fits = whole + scale <= Decimal.MAX_PRECISION;
    Decimal type =
        fits
            ? new Decimal(whole + scale, scale)
            : new Decimal(
                Decimal.MAX_PRECISION,
                Math.max(Decimal.MAX_PRECISION - whole, Math.min(scale, MIN_ADJUSTED_SCALE)));
    return binary(
        operator,
        List.of(
            Conversions.cast(operands.getFirst(), left),
            Conversions.cast(operands.getLast(), right)),
        type,
        fits && !operator.equals("/") ? intrinsic(operator) : Intrinsic.NONE);
  }

  /** An integer literal counts only the digits that it has. */
  private static Decimal digits(Typed operand) {
    return operand.expr() instanceof Expr.Constant(Long value, _)
        ? new Decimal(BigDecimal.valueOf(value).precision(), 0)
        : Coercions.asDecimal(operand.type());
  }

  private static Intrinsic intrinsic(String operator) {
    return switch (operator) {
      case "+" -> Intrinsic.ADD;
      case "-" -> Intrinsic.SUBTRACT;
      case "*" -> Intrinsic.MULTIPLY;
      case "%" -> Intrinsic.MODULO;
      default -> Intrinsic.DIVIDE;
    };
  }

  private static Typed binary(
      String operator, List<Typed> operands, SparkType type, Intrinsic intrinsic) {
    Intrinsic meaning = intrinsic(operator);
    Function<Object[], Object> body =
        a ->
            a[0] instanceof NonFinite || a[1] instanceof NonFinite
                ? NonFinite.NAN
                : Conversions.fit(
                    compute(meaning, Conversions.exact(a[0]), Conversions.exact(a[1]), type), type);
    return type instanceof Decimal decimal && intrinsic != Intrinsic.NONE
        ? Calls.exact(operator, Typed.exprs(operands), decimal, intrinsic, body)
        : Calls.strict(operator, Typed.exprs(operands), type, intrinsic, body);
  }

  private static BigDecimal compute(
      Intrinsic operation, BigDecimal left, BigDecimal right, SparkType type) {
    checkDivisor(
        right.signum() == 0 && (operation == Intrinsic.DIVIDE || operation == Intrinsic.MODULO));
    return switch (operation) {
      case ADD -> left.add(right);
      case SUBTRACT -> left.subtract(right);
      case MULTIPLY -> left.multiply(right);
      case MODULO -> left.remainder(right);
      default ->
          type instanceof Decimal decimal
              ? left.divide(right, decimal.scale(), RoundingMode.HALF_UP)
              : left.divide(right, 0, RoundingMode.DOWN);
    };
  }

  private static void checkDivisor(boolean zero) {
    if (zero) {
      throw new SqlException(SqlState.DIVISION_BY_ZERO, "division by zero");
    }
  }

  /** GREATEST or LEAST, which skip NULLs. */
  static Typed extreme(String name, List<Typed> operands) {
    SparkType type = Coercions.common(operands);
    TypeCodec codec = Types.codec(type.inMemory());
    int better = name.equals("greatest") ? 1 : -1;
    return Calls.of(
        name,
        Typed.exprs(Coercions.widen(operands, type)),
        type,
        false,
        Intrinsic.NONE,
        (values, _) -> {
          Object best = null;
          for (Object value : values) {
            if (value != null
                && (best == null || Integer.signum(codec.compare(value, best)) == better)) {
              best = value;
            }
          }
          return best;
        });
  }
}
