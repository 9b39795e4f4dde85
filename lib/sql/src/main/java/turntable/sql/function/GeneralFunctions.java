package turntable.sql.function;

import static java.util.Objects.requireNonNullElseGet;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.sql.function.ScalarFunction.Volatility;
import turntable.sql.type.Chance;
import turntable.sql.type.Types;

/** Functions of any type, and the volatile ones. */
final class GeneralFunctions {
  private static final UUID FIXED_UUID = UUID.fromString("5c1d7e0a-93b4-4f68-a2d1-7b3e9c04f6a8");

  private GeneralFunctions() {}

  static void register(Registry r) {
    r.add(
        "pg_without_collation(anyelement): anyelement",
        _ -> {
          throw Errors.noCollation();
        });
    PutOffError.register(r);
    r.nullAware("greatest(anycompatible...): anycompatible", a -> extreme(a, 1));
    r.nullAware("pg_only_value(anycompatible...): anycompatible", GeneralFunctions::onlyValue);
    r.nullAware("least(anycompatible...): anycompatible", a -> extreme(a, -1));
    r.nullAware(
        "num_nulls(any...): int4", a -> IntStream.range(0, a.count()).filter(a::isNull).count());
    r.nullAware(
        "num_nonnulls(any...): int4",
        a -> IntStream.range(0, a.count()).filter(i -> !a.isNull(i)).count());
    r.nullAware("pg_typeof(any): regtype", a -> (long) Types.oid(a.type(0)));
    r.add(
        "random(): float8",
        Volatility.VOLATILE,
        a ->
            requireNonNullElseGet(
                a.environment().fixedDraw(), Chance.of(a.environment())::fraction));
    r.add(
        "gen_random_uuid(): uuid",
        Volatility.VOLATILE,
        a -> a.environment().fixedDraw() == null ? UuidFunctions.random(a) : FIXED_UUID);
    r.add("pg_sleep(float8): void", Volatility.VOLATILE, a -> sleep(a, a.float8(0)));
    r.add(
        "pg_sleep_for(interval): void",
        Volatility.VOLATILE,
        a -> sleep(a, Intervals.addTo(0, a.interval(0), ZoneOffset.UTC) / 1e6));

    r.add("pg_size_pretty(int8): text", a -> prettySize(BigDecimal.valueOf(a.int8(0))));
    r.add(
        "pg_size_pretty(numeric): text",
        a -> a.get(0) instanceof BigDecimal bytes ? prettySize(bytes) : a.shown(0) + " PB");
  }

  private static @Nullable Object extreme(Arguments a, int direction) {
    Object best = null;
    for (int i = 0; i < a.count(); i++) {
      if (!a.isNull(i) && (best == null || a.codec(0).compare(a.get(i), best) * direction > 0)) {
        best = a.get(i);
      }
    }
    return best;
  }

  private static @Nullable Object onlyValue(Arguments a) {
    if (IntStream.range(0, a.count()).filter(i -> !a.isNull(i)).count() > 1) {
      throw Errors.noCollation();
    }
    return extreme(a, 1);
  }

  private static String sleep(Arguments a, double seconds) {
    a.environment().sleep(Duration.ofNanos((long) (seconds * 1e9)));
    return "";
  }

  /** Uses the smallest unit that keeps the number under 10,240. */
  private static String prettySize(BigDecimal bytes) {
    if (bytes.abs().compareTo(BigDecimal.valueOf(10_240)) < 0) {
      return bytes.toPlainString() + " bytes";
    }
    BigInteger halves = bytes.toBigInteger().abs().shiftRight(9);
    int unit = 0;
    for (; unit < 4 && halves.compareTo(BigInteger.valueOf(20_479)) >= 0; unit++) {
      halves = halves.shiftRight(10);
    }
    return (bytes.signum() < 0 ? "-" : "")
        + halves.add(BigInteger.ONE).shiftRight(1)
        + " "
        + "kMGTP".charAt(unit)
        + "B";
  }
}
