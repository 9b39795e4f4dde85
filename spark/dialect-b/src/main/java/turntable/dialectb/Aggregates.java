package turntable.dialectb;

import java.math.BigDecimal;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.function.AggregateFunction;
import turntable.sql.function.AggregateFunction.Accumulator;
import turntable.sql.function.AggregateFunction.Intrinsic;
import turntable.sql.function.AggregateFunction.Summary;
import turntable.sql.pack.SparkType;
import turntable.sql.pack.SparkType.Decimal;
import turntable.sql.pack.SparkType.Simple;
import turntable.sql.plan.Expr;
import turntable.sql.plan.SortKey;
import turntable.sql.type.Environment;
import turntable.sql.type.NonFinite;
import turntable.sql.type.TypeCodec;
import turntable.sql.type.Types;

/** Spark's aggregates. */
final class Aggregates {
  static final Set<String> NAMES =
      Set.of(
          "count", "sum", "min", "max", "bool_and", "bool_or", "every", "pg_agg", "pg_ordered_agg");

  /** A decimal sum's type has this many more digits than its input's. */
  private static final int SUM_DIGITS = 10;

  record Bound(
      AggregateFunction function, List<Expr> arguments, List<SortKey> order, SparkType type) {}

  private Aggregates() {}

  static Bound bind(String name, List<Typed> arguments) {
    if (name.startsWith("pg_")) {
      return Pack.aggregate(name.equals("pg_ordered_agg"), arguments);
    }
    if (name.equals("count") && arguments.size() <= 1) {
      return bound(name, Typed.exprs(arguments), Simple.BIGINT, Intrinsic.COUNT, Count::new);
    }
    if (arguments.size() != 1) {
      throw Coercions.unknownFunction(name, arguments);
    }
    Typed value = arguments.getFirst();
    if (name.equals("sum")) {
      return sum(value);
    }
    if (name.length() > "min".length() && value.type() != Simple.BOOLEAN) {
      throw Coercions.unknownFunction(name, arguments);
    }
    boolean greatest = name.equals("max") || name.equals("bool_or");
    TypeCodec codec = Types.codec(value.type().inMemory());
    return bound(
        name,
        List.of(value.expr()),
        value.type(),
        greatest ? Intrinsic.MAX : Intrinsic.MIN,
        () -> new Extreme(codec, greatest));
  }

  private static Bound sum(Typed value) {
    SparkType type;
    if (value.type() instanceof Decimal(int precision, int scale)) {
      type = new Decimal(Math.min(Decimal.MAX_PRECISION, precision + SUM_DIGITS), scale);
    } else if (value.type().isInteger()) {
      type = Simple.BIGINT;
    } else {
      throw Coercions.unknownFunction("sum", List.of(value));
    }
    return bound(
        "sum", List.of(Conversions.integerBehind(value)), type, Intrinsic.SUM, () -> new Sum(type));
  }

  private static Bound bound(
      String name,
      List<Expr> arguments,
      SparkType type,
      Intrinsic intrinsic,
      Supplier<Accumulator> start) {
    return new Bound(
        new AggregateFunction(
            name, arguments.stream().map(Expr::type).toList(), type.inMemory(), intrinsic, start),
        arguments,
        List.of(),
        type);
  }

  private static final class Count implements Accumulator {
    private long count;

    @Override
    public void add(@Nullable Object[] arguments, Environment environment) {
      count += arguments.length == 0 || arguments[0] != null ? 1 : 0;
    }

    @Override
    public Object result(Environment environment) {
      return count;
    }
  }

  private static final class Extreme implements Accumulator {
    private final TypeCodec codec;
    private final boolean greatest;
    private @Nullable Object best;

    Extreme(TypeCodec codec, boolean greatest) {
      this.codec = codec;
      this.greatest = greatest;
    }

    @Override
    public void add(@Nullable Object[] arguments, Environment environment) {
      Object value = arguments[0];
      if (value != null
          && (best == null || Integer.signum(codec.compare(value, best)) == (greatest ? 1 : -1))) {
        best = value;
      }
    }

    @Override
    public @Nullable Object result(Environment environment) {
      return best;
    }
  }

  private static final class Sum implements Summary {
    private final SparkType type;
    private @Nullable Object total;

    Sum(SparkType type) {
      this.type = type;
    }

    @Override
    public void add(@Nullable Object[] arguments, Environment environment) {
      if (arguments[0] != null) {
        include(arguments[0]);
      }
    }

    @Override
    public void addTotal(Number sum, long count) {
      if (count > 0) {
        include(sum);
      }
    }

    @Override
    public List<Object> save() {
      return total == null ? List.of() : List.of(total);
    }

    @Override
    public void merge(List<?> saved) {
      saved.forEach(this::include);
    }

    private void include(Object value) {
      total =
          value instanceof NonFinite || total instanceof NonFinite
              ? NonFinite.NAN
              : Conversions.exact(value).add(total == null ? BigDecimal.ZERO : (BigDecimal) total);
    }

    @Override
    public @Nullable Object result(Environment environment) {
      if (total instanceof BigDecimal sum
          && type instanceof Decimal decimal
          && sum.signum() != 0
          && sum.precision() - sum.scale() > decimal.wholeDigits()) {
        // PostgreSQL's sum has no such bound.
        throw new SqlException(SqlState.BEYOND_ENGINE, "engine B cannot hold so large a sum");
      }
      return total == null ? null : Conversions.fit(total, type);
    }
  }
}
