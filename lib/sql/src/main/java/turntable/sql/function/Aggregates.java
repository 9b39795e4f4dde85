package turntable.sql.function;

import java.util.List;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;
import turntable.sql.function.AggregateFunction.Accumulator;
import turntable.sql.function.AggregateFunction.Intrinsic;
import turntable.sql.function.AggregateFunction.Summary;
import turntable.sql.type.Environment;
import turntable.sql.type.Interval;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeCodec;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;

/** Counts, sums, averages, extremes and the logical aggregates. They skip NULLs. */
final class Aggregates {
  private static final class Count implements Summary {
    private final boolean everyRow;
    private long count;

    Count(List<SqlType> types) {
      everyRow = types.isEmpty();
    }

    @Override
    public void add(@Nullable Object[] arguments, Environment environment) {
      count += everyRow || arguments[0] != null ? 1 : 0;
    }

    @Override
    public List<Object> save() {
      return List.of(count);
    }

    @Override
    public void merge(List<?> saved) {
      count += (Long) saved.getFirst();
    }

    @Override
    public Object result(Environment environment) {
      return count;
    }
  }

  /** The value in the first row, even if that is NULL. */
  private static final class First implements Summary {
    private @Nullable Object value;
    private boolean seen;

    @Override
    public void add(@Nullable Object[] arguments, Environment environment) {
      take(arguments[0]);
    }

    private void take(@Nullable Object offered) {
      value = seen ? value : offered;
      seen = true;
    }

    @Override
    public List<Object> save() {
      return value == null ? List.of(seen) : List.of(seen, value);
    }

    @Override
    public void merge(List<?> saved) {
      if ((Boolean) saved.getFirst()) {
        take(saved.size() > 1 ? saved.getLast() : null);
      }
    }

    @Override
    public @Nullable Object result(Environment environment) {
      return value;
    }
  }

  /** Combines values in turn, then finishes with their count. */
  private static final class Fold implements Summary {
    private final BinaryOperator<Object> combine;
    private final BiFunction<Object, Long, Object> finish;
    private @Nullable Object total;
    private long count;

    Fold(BinaryOperator<Object> combine, BiFunction<Object, Long, Object> finish) {
      this.combine = combine;
      this.finish = finish;
    }

    Fold(BinaryOperator<Object> combine) {
      this(combine, (total, _) -> total);
    }

    @Override
    public void add(@Nullable Object[] arguments, Environment environment) {
      if (arguments[0] != null) {
        include(arguments[0], 1);
      }
    }

    @Override
    public void addTotal(Number partial, long values) {
      if (values > 0) {
        include(partial, values);
      }
    }

    @Override
    public List<Object> save() {
      return total == null ? List.of() : List.of(total, count);
    }

    @Override
    public void merge(List<?> saved) {
      if (!saved.isEmpty()) {
        include(saved.get(0), (Long) saved.get(1));
      }
    }

    private void include(Object value, long values) {
      total = total == null ? value : combine.apply(total, value);
      count += values;
    }

    @Override
    public @Nullable Object result(Environment environment) {
      return total == null ? null : finish.apply(total, count);
    }
  }

  private static final String ORDERED_TYPES =
      "int2 int4 int8 float4 float8 numeric text bpchar date time timestamp timestamptz interval oid anyarray anyenum timetz inet";

  private Aggregates() {}

  static void register(Registry r) {
    r.aggregate("count(; any): int8", Intrinsic.COUNT, Count::new);
    r.aggregate("pg_first_row(anyelement): anyelement", _ -> new First());
    for (String type : ORDERED_TYPES.split(" ", -1)) {
      r.aggregate(
          "min(T): T".replace("T", type), Intrinsic.MIN, types -> extreme(types.getFirst(), -1));
      r.aggregate(
          "max(T): T".replace("T", type), Intrinsic.MAX, types -> extreme(types.getFirst(), 1));
    }
    for (String type : List.of("text", "bpchar", "anyarray")) {
      r.aggregate(
          "pg_only_row(T): T".replace("T", type),
          _ ->
              new Fold((_, _) -> {
                throw Errors.noCollation();
              }));
    }
    for (String type : List.of("int2", "int4", "int8", "numeric")) {
      boolean small = type.equals("int2") || type.equals("int4");
      r.aggregate(
          "sum(" + type + "): " + (small ? "int8" : "numeric"),
          Intrinsic.SUM,
          _ ->
              new Fold(
                  Aggregates::addExactly,
                  (sum, _) -> small ? Conversions.toInteger(sum, TypeKind.INT8) : numeric(sum)));
      r.aggregate(
          "avg(" + type + "): numeric",
          Intrinsic.AVG,
          _ ->
              new Fold(
                  Aggregates::addExactly,
                  (sum, count) -> NumericFunctions.divide(numeric(sum), numeric(count))));
    }
    r.aggregate(
        "sum(float4): float4",
        _ -> new Fold((x, y) -> FloatFunctions.add((Double) x, (Double) y, true)));
    r.aggregate("sum(float8): float8", Intrinsic.SUM, _ -> new Fold(Aggregates::addFloats));
    for (String type : List.of("float4", "float8")) {
      r.aggregate(
          "avg(" + type + "): float8",
          Intrinsic.AVG,
          _ ->
              new Fold(
                  Aggregates::addFloats,
                  (sum, count) -> ((Double) sum + 0.0) / count.doubleValue()));
    }
    r.aggregate("sum(interval): interval", _ -> new Fold(Aggregates::addIntervals));
    r.aggregate(
        "avg(interval): interval",
        _ ->
            new Fold(
                Aggregates::addIntervals,
                (sum, count) -> Intervals.divide((Interval) sum, count.doubleValue())));
    r.aggregate(
        "bool_and or every(bool): bool", _ -> new Fold((x, y) -> (Boolean) x && (Boolean) y));
    r.aggregate("bool_or(bool): bool", _ -> new Fold((x, y) -> (Boolean) x || (Boolean) y));
    for (String types : List.of("(int2): int2", "(int4): int4", "(int8): int8")) {
      r.aggregate("bit_and" + types, _ -> new Fold((x, y) -> (Long) x & (Long) y));
      r.aggregate("bit_or" + types, _ -> new Fold((x, y) -> (Long) x | (Long) y));
      r.aggregate("bit_xor" + types, _ -> new Fold((x, y) -> (Long) x ^ (Long) y));
    }
  }

  /** Of equal values, such as 1.0 and 1.00, PostgreSQL keeps the last. */
  private static Accumulator extreme(SqlType type, int direction) {
    TypeCodec order = Types.codec(type);
    return new Fold((best, next) -> order.compare(best, next) * direction > 0 ? best : next);
  }

  /** Stays with longs until they would overflow. */
  private static Object addExactly(Object x, Object y) {
    if (x instanceof Long a && y instanceof Long b && (a + b >= a) == (b >= 0)) {
      return a + b;
    }
    return NumericFunctions.add(numeric(x), numeric(y));
  }

  private static Object addFloats(Object x, Object y) {
    return FloatFunctions.add((Double) x, (Double) y, false);
  }

  private static Object addIntervals(Object x, Object y) {
    return Intervals.add((Interval) x, (Interval) y);
  }

  private static Object numeric(Object value) {
    return Conversions.toNumeric(value, TypeKind.INT8);
  }
}
