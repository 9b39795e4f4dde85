package turntable.rewrite;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.sql.pack.SparkType;
import turntable.sql.pack.SparkType.Decimal;
import turntable.sql.pack.SparkType.Simple;
import turntable.sql.plan.Expr;
import turntable.sql.type.SqlType;

/**
 * Integer and decimal arithmetic in Spark's own syntax. Each method returns null where that would
 * not be exact. Float arithmetic never is: Spark overflows to infinity where PostgreSQL fails.
 */
record Numbers(Context context) {
  /** Spark rounds a decimal to this many digits when it changes its sign. */
  private static final int MAX_NEGATED_DIGITS = 34;

  @Nullable Sql compute(Expr.Call call, List<Sql> arguments) {
    String name = call.function().name();
    SparkType result = SparkType.computed(call.type());
    Sql first = arguments.getFirst();
    if (result.isInteger()
        && arguments.stream().allMatch(argument -> argument.type().isInteger())) {
      return arguments.size() == 1
          ? unary(name, first)
          : arguments.size() == 2
              ? integers(name, first.cast(result), arguments.get(1).cast(result))
              : null;
    }
    if (!result.equals(SparkType.Packed.NUMERIC) || !(first.type() instanceof Decimal left)) {
      return null;
    }
    if (name.equals("round")) {
      if (arguments.size() == 1) {
        return round(first, left, 0);
      }
      return call.arguments().get(1) instanceof Expr.Constant(Long scale, _)
          ? round(first, left, scale.intValue())
          : null;
    }
    if (arguments.size() == 1) {
      return left.precision() <= MAX_NEGATED_DIGITS ? unary(name, first) : null;
    }
    Decimal type =
        arguments.size() == 2 && arguments.get(1).type() instanceof Decimal right
            ? exactResult(name, left, right)
            : null;
    if (type == null) {
      return null;
    }
    context.use(Rule.BOUNDED_NUMERIC);
    return Sql.infix(first, name, arguments.get(1), type);
  }

  private static @Nullable Sql unary(String name, Sql operand) {
    return switch (name) {
      case "-" -> new Sql("-" + operand.operand(), operand.type(), Sql.Precedence.OPERATOR);
      case "+" -> operand;
      case "abs", "@" -> Sql.call("abs", List.of(operand), operand.type());
      default -> null;
    };
  }

  private @Nullable Sql integers(String name, Sql left, Sql right) {
    return switch (name) {
      case "+", "-", "*" -> Sql.infix(left, name, right, left.type());
      case "%", "mod" -> Sql.infix(left, "%", right, left.type());
      case "/" -> {
        context.use(Rule.INTEGER_DIVISION);
        yield Sql.infix(left, "div", right, Simple.BIGINT).cast(left.type());
      }
      default -> null;
    };
  }

  /** Spark's result type, if it is narrow enough that Spark keeps every digit. */
  private static @Nullable Decimal exactResult(String operator, Decimal left, Decimal right) {
    return switch (operator) {
      case "+", "-" ->
          Decimal.ofDigits(
              Math.max(left.wholeDigits(), right.wholeDigits()) + 1,
              Math.max(left.scale(), right.scale()));
      case "*" ->
          Decimal.ofDigits(
              left.wholeDigits() + right.wholeDigits() + 1, left.scale() + right.scale());
      default -> null;
    };
  }

  private @Nullable Sql round(Sql value, Decimal type, int scale) {
    if (scale == type.scale()) {
      return value;
    }
    Decimal rounded = Decimal.ofDigits(type.wholeDigits() + 1, scale);
    if (rounded == null) {
      return null;
    }
    context.use(Rule.ROUNDING_CAST);
    return value.cast(rounded);
  }

  @Nullable Sql cast(Sql value, SqlType type) {
    SparkType from = value.type();
    SparkType to = SparkType.stored(type);
    if (from.isInteger() && to.equals(SparkType.Packed.NUMERIC) && !type.hasModifier()) {
      return toDecimal(value);
    }
    if (from instanceof Decimal decimal && to.isInteger()) {
      Sql whole = round(value, decimal, 0);
      return whole == null ? null : whole.cast(to);
    }
    boolean exact =
        ((from.isInteger() || from instanceof Decimal) && to instanceof Decimal)
            || (from.isInteger()
                && (to.isInteger()
                    || to == Simple.DOUBLE
                    || (to == Simple.STRING && !type.hasModifier())));
    return exact ? value.cast(to) : null;
  }

  static Sql toDecimal(Sql integer) {
    return integer.cast(
        new Decimal(
            integer.type() == Simple.BIGINT ? 19 : integer.type() == Simple.INT ? 10 : 5, 0));
  }
}
