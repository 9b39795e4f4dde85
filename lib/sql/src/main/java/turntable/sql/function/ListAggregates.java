package turntable.sql.function;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.type.Floats;
import turntable.sql.type.Interval;
import turntable.sql.type.SqlArrays;
import turntable.sql.type.TypeCodec;
import turntable.sql.type.TypeKind;

/** Aggregates over a list of values: string_agg, array_agg, percentiles and mode. */
final class ListAggregates {
  private ListAggregates() {}

  static void register(Registry r) {
    r.aggregate(
        "string_agg(text, text): text",
        types ->
            new Collecting(
                types,
                false,
                rows -> TextFunctions.join("", separated(rows).map(String.class::cast).toList())));
    r.aggregate(
        "string_agg(bytea, bytea): bytea",
        types ->
            new Collecting(
                types,
                false,
                rows -> BinaryFunctions.concat(separated(rows).map(byte[].class::cast).toList())));
    r.aggregate(
        "array_agg(anynonarray): anyarray",
        types -> new Collecting(types, true, rows -> column(rows, row -> row.nullable(0))));
    r.aggregate(
        "array_agg(anyarray): anyarray",
        types ->
            new Collecting(
                types, true, rows -> SqlArrays.stack(column(rows, ListAggregates::subArray))));
    r.nullAware("pg_percentile(anyelement, float8): anyelement", ListAggregates::ifFractionsFit);

    orderedSet(r, "mode(anyelement): anyelement", ListAggregates::mode);
    orderedSet(
        r,
        "percentile_disc(anyelement, float8): anyelement",
        rows -> percentiles(rows, ListAggregates::discrete));
    orderedSet(
        r,
        "percentile_disc(anyelement, float8[]): anyarray",
        rows -> percentiles(rows, ListAggregates::discrete));
    for (String type : List.of("float8", "interval")) {
      orderedSet(
          r,
          "percentile_cont(T, float8): T".replace("T", type),
          rows -> percentiles(rows, ListAggregates::continuous));
      orderedSet(
          r,
          "percentile_cont(T, float8[]): T[]".replace("T", type),
          rows -> percentiles(rows, ListAggregates::continuous));
    }
  }

  private static void orderedSet(
      Registry r, String signature, Function<List<Arguments>, @Nullable Object> finish) {
    r.put(
        signature,
        new Registry.Aggregate(
            true, AggregateFunction.Intrinsic.NONE, types -> new Collecting(types, false, finish)));
  }

  /** Each value, after its own row's separator unless it is the first. */
  private static Stream<Object> separated(List<Arguments> rows) {
    return Stream.concat(
        Stream.of(rows.getFirst().get(0)),
        rows.stream()
            .skip(1)
            .flatMap(
                row -> row.isNull(1) ? Stream.of(row.get(0)) : Stream.of(row.get(1), row.get(0))));
  }

  private static List<?> column(List<Arguments> rows, Function<Arguments, @Nullable Object> value) {
    List<@Nullable Object> values = new ArrayList<>(rows.size());
    rows.forEach(row -> values.add(value.apply(row)));
    return SqlArrays.of(values);
  }

  private static Object subArray(Arguments row) {
    if (row.isNull(0)) {
      throw new SqlException(SqlState.NULL_VALUE_NOT_ALLOWED, "cannot accumulate null arrays");
    }
    if (row.array(0).isEmpty()) {
      throw new SqlException(SqlState.ARRAY_SUBSCRIPT_ERROR, "cannot accumulate empty arrays");
    }
    return row.get(0);
  }

  private static Object mode(List<Arguments> sorted) {
    TypeCodec order = sorted.getFirst().codec(0);
    int bestStart = 0;
    int bestLength = 0;
    int start = 0;
    for (int i = 0; i < sorted.size(); i++) {
      if (order.compare(sorted.get(start).get(0), sorted.get(i).get(0)) != 0) {
        start = i;
      }
      if (i - start + 1 > bestLength) {
        bestStart = start;
        bestLength = i - start + 1;
      }
    }
    return sorted.get(bestStart).get(0);
  }

  private static @Nullable Object percentiles(
      List<Arguments> sorted, BiFunction<List<Arguments>, Double, Object> pick) {
    Function<@Nullable Object, @Nullable Object> one =
        fraction -> fraction == null ? null : pick.apply(sorted, checked((Double) fraction));
    Object wanted = sorted.getFirst().nullable(1);
    return wanted instanceof List<?> fractions ? SqlArrays.map(fractions, one) : one.apply(wanted);
  }

  /**
   * Passes a percentile on. Its aggregate never sees the fraction of a group without rows, where
   * PostgreSQL still checks a single one.
   */
  private static @Nullable Object ifFractionsFit(Arguments a) {
    if (!a.isNull(1)) {
      checked(a.float8(1));
    }
    return a.nullable(0);
  }

  private static double checked(double fraction) {
    if (!(fraction >= 0 && fraction <= 1)) {
      throw new SqlException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "percentile value "
              + Floats.toText(fraction, TypeKind.FLOAT8)
              + " is not between 0 and 1");
    }
    return fraction;
  }

  private static Object discrete(List<Arguments> sorted, double fraction) {
    return sorted.get(Math.max(0, (int) Math.ceil(fraction * sorted.size()) - 1)).get(0);
  }

  private static Object continuous(List<Arguments> sorted, double fraction) {
    double position = fraction * (sorted.size() - 1);
    Arguments low = sorted.get((int) position);
    Arguments high = sorted.get((int) Math.ceil(position));
    double share = position % 1;
    if (share == 0) {
      return low.get(0);
    }
    if (low.get(0) instanceof Interval start) {
      return Intervals.add(
          start,
          Intervals.multiply(Intervals.add(high.interval(0), Intervals.negate(start)), share));
    }
    return low.float8(0) + share * (high.float8(0) - low.float8(0));
  }
}
