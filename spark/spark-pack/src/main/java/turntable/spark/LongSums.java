package turntable.spark;

import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.spark.SparkContext;
import org.apache.spark.sql.catalyst.expressions.Add;
import org.apache.spark.sql.catalyst.expressions.Cast;
import org.apache.spark.sql.catalyst.expressions.Collate;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.expressions.Multiply;
import org.apache.spark.sql.catalyst.expressions.Subtract;
import org.apache.spark.sql.catalyst.expressions.aggregate.AggregateExpression;
import org.apache.spark.sql.catalyst.expressions.aggregate.AggregateFunction;
import org.apache.spark.sql.catalyst.expressions.aggregate.Count;
import org.apache.spark.sql.catalyst.expressions.aggregate.Sum;
import org.apache.spark.sql.catalyst.expressions.aggregate.V2Aggregator;
import org.apache.spark.sql.catalyst.expressions.objects.StaticInvoke;
import org.apache.spark.sql.catalyst.plans.logical.Aggregate;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.Decimal;
import org.apache.spark.sql.types.DecimalType;
import org.apache.spark.sql.types.IntegralType;
import org.jspecify.annotations.Nullable;
import scala.Option;
import turntable.sql.pack.Signature;
import turntable.sql.plan.Expr;
import turntable.sql.type.SqlType;

/**
 * Computes sums and averages of decimals in 64-bit integers. Each value is cut into three limbs,
 * whose totals have room for 2^42 rows. Spark's own sums of wide decimals, and the pack's, make
 * several objects for each row. A value that does not fit ends this {@link Shortcut}.
 */
public final class LongSums extends Rule<LogicalPlan> {
  private static final int LIMBS = 3;
  private static final int LIMB_BITS = 21;

  /** With more places, ordinary values would not fit. */
  private static final int MAX_SCALE = 8;

  private static final Set<String> AVERAGES =
      Set.of("avg(numeric) numeric", "avg(int2) numeric", "avg(int4) numeric", "avg(int8) numeric");

  /** A number as an integer, and its digits after the point. */
  private record Scaled(Expression digits, int scale) {
    Expression at(int wider) {
      return wider == scale
          ? digits
          : invoke("times", digits, constant(Math.powExact(10L, wider - scale)));
    }
  }

  private final SparkContext context;

  public LongSums(SparkContext context) {
    this.context = context;
  }

  @Override
  public LogicalPlan apply(LogicalPlan plan) {
    if (!Shortcut.LONG_SUMS.isAllowed(context::getLocalProperty)) {
      return plan;
    }
    LogicalPlan below = plan.mapChildren(this::apply);
    return below instanceof Aggregate ? below.mapExpressions(LongSums::inside) : below;
  }

  private static Expression inside(Expression expression) {
    if (!(expression instanceof AggregateExpression call)) {
      return expression.mapChildren(LongSums::inside);
    }
    String signature =
        call.aggregateFunction() instanceof V2Aggregator<?, ?> pack
                && pack.aggrFunc() instanceof SummaryAggregate summary
            ? summary.name()
            : "";
    boolean averages = AVERAGES.contains(signature);
    boolean sums =
        signature.equals("sum(numeric) numeric")
            || (call.aggregateFunction() instanceof Sum && call.dataType() instanceof DecimalType);
    Scaled value =
        (sums || averages) && !call.isDistinct() && call.deterministic()
            ? scaled(call.aggregateFunction().children().head())
            : null;
    if (value == null) {
      return call;
    }
    List<AggregateFunction> parts =
        new ArrayList<>(List.of(new Count(SparkValues.seq(List.of(value.digits())))));
    for (int limb = 0; limb < LIMBS; limb++) {
      parts.add(new Sum(invoke("limb", value.digits(), constant(limb))));
    }
    return new PackScalar(
        total(value.scale(), averages, call.dataType()),
        SparkValues.seq(
            parts.stream()
                .<Expression>map(part -> part.toAggregateExpression(false, call.filter()))
                .toList()));
  }

  /** Makes the result from the count and the limbs' totals. */
  private static Routine<List<Expr.Constant>> total(int scale, boolean averages, DataType type) {
    return new Routine<>(
        "total of limbs" + List.of(scale, averages, type),
        type,
        true,
        () -> {
          var divide = Signature.parse("/(numeric, numeric) numeric").scalar().body();
          return parts -> {
            long count = (Long) requireNonNull(parts.getFirst().value());
            if (count == 0) {
              return null;
            }
            BigInteger digits = BigInteger.ZERO;
            for (Expr.Constant limb : parts.subList(1, parts.size()).reversed()) {
              digits =
                  digits
                      .shiftLeft(LIMB_BITS)
                      .add(BigInteger.valueOf((Long) requireNonNull(limb.value())));
            }
            BigDecimal sum = new BigDecimal(digits, scale);
            if (type instanceof DecimalType decimal) {
              return Decimal.apply(sum, decimal.precision(), decimal.scale());
            }
            return Bodies.toSpark(
                averages
                    ? divide.apply(
                        new Object[] {sum, BigDecimal.valueOf(count)}, new SparkPack.Clock(0, 0))
                    : sum,
                SqlType.NUMERIC);
          };
        });
  }

  /** Null unless every value of the expression has the same, small scale. */
  private static @Nullable Scaled scaled(Expression number) {
    String operator = operatorOf(number);
    if (operator != null) {
      Scaled left = scaled(number.children().head());
      Scaled right = scaled(number.children().last());
      Scaled result = left == null || right == null ? null : combine(operator, left, right);
      return result != null
              && result.scale() <= MAX_SCALE
              && !(number.dataType() instanceof DecimalType own && own.scale() != result.scale())
          ? result
          : null;
    }
    if (number instanceof Collate collate) {
      return scaled(collate.child());
    }
    if (number.dataType() instanceof IntegralType) {
      return new Scaled(new Cast(number, DataTypes.LongType, Option.empty()), 0);
    }
    return number.dataType() instanceof DecimalType decimal && decimal.scale() <= MAX_SCALE
        ? new Scaled(invoke("digits", number, constant(decimal.scale())), decimal.scale())
        : null;
  }

  private static @Nullable String operatorOf(Expression number) {
    boolean decimal = number.dataType() instanceof DecimalType;
    return switch (number) {
      case Add _ when decimal -> "+";
      case Subtract _ when decimal -> "-";
      case Multiply _ when decimal -> "*";
      case PackScalar call ->
          Stream.of("+", "-", "*")
              .filter(sign -> call.calls(sign + "(numeric, numeric) numeric"))
              .findFirst()
              .orElse(null);
      default -> null;
    };
  }

  private static Scaled combine(String operator, Scaled left, Scaled right) {
    if (operator.equals("*")) {
      return new Scaled(
          invoke("times", left.digits(), right.digits()), left.scale() + right.scale());
    }
    int scale = Math.max(left.scale(), right.scale());
    Expression term =
        operator.equals("+") ? right.at(scale) : invoke("times", right.at(scale), constant(-1));
    return new Scaled(invoke("plus", left.at(scale), term), scale);
  }

  private static Literal constant(long value) {
    return new Literal(value, DataTypes.LongType);
  }

  private static Expression invoke(String step, Expression first, Expression second) {
    return new StaticInvoke(
        Steps.class,
        DataTypes.LongType,
        step,
        SparkValues.seq(List.of(first, second)),
        SparkValues.seq(List.of()),
        /* propagateNull= */ true,
        /* returnNullable= */ false,
        /* isDeterministic= */ true,
        Option.empty());
  }

  /** What the generated code calls. */
  public static final class Steps {
    private Steps() {}

    public static long digits(Decimal number, long scale) {
      if (number.precision() <= Decimal.MAX_LONG_DIGITS() && number.scale() == scale) {
        return number.toUnscaledLong();
      }
      try {
        return number.toJavaBigDecimal().movePointRight((int) scale).longValueExact();
      } catch (ArithmeticException _) {
        throw new Shortcut.UnfitException(Shortcut.LONG_SUMS);
      }
    }

    public static long plus(long left, long right) {
      try {
        return Math.addExact(left, right);
      } catch (ArithmeticException _) {
        throw new Shortcut.UnfitException(Shortcut.LONG_SUMS);
      }
    }

    public static long times(long left, long right) {
      try {
        return Math.multiplyExact(left, right);
      } catch (ArithmeticException _) {
        throw new Shortcut.UnfitException(Shortcut.LONG_SUMS);
      }
    }

    /** Only the highest has a sign. */
    public static long limb(long value, long place) {
      long shifted = value >> (LIMB_BITS * place);
      return place == LIMBS - 1 ? shifted : shifted & ((1 << LIMB_BITS) - 1);
    }
  }
}
