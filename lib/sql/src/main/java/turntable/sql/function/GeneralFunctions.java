package turntable.sql.function;

import java.time.Duration;
import java.time.ZoneOffset;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.sql.function.ScalarFunction.Volatility;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;

/** Functions of any type, and the volatile ones. */
final class GeneralFunctions {
  private GeneralFunctions() {}

  static void register(Registry r) {
    r.nullAware("greatest(anycompatible...): anycompatible", a -> extreme(a, 1));
    r.nullAware("least(anycompatible...): anycompatible", a -> extreme(a, -1));
    r.nullAware(
        "num_nulls(any...): int4", a -> IntStream.range(0, a.count()).filter(a::isNull).count());
    r.nullAware(
        "num_nonnulls(any...): int4",
        a -> IntStream.range(0, a.count()).filter(i -> !a.isNull(i)).count());
    r.nullAware("pg_typeof(any): regtype", a -> (long) Types.oid(a.type(0)));
    r.add("random(): float8", Volatility.VOLATILE, _ -> ThreadLocalRandom.current().nextDouble());
    r.add("gen_random_uuid(): uuid", Volatility.VOLATILE, _ -> UUID.randomUUID());
    r.add("pg_sleep(float8): void", Volatility.VOLATILE, a -> sleep(a, a.float8(0)));
    r.add(
        "pg_sleep_for(interval): void",
        Volatility.VOLATILE,
        a -> sleep(a, Intervals.addTo(0, a.interval(0), ZoneOffset.UTC) / 1e6));

    r.add("pg_size_pretty(int8): text", a -> prettySize(a.int8(0)));
    r.add(
        "pg_size_pretty(numeric): text",
        a -> prettySize(Conversions.toInteger(a.get(0), TypeKind.INT8)));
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

  private static String sleep(Arguments a, double seconds) {
    a.environment().sleep(Duration.ofNanos((long) (seconds * 1e9)));
    return "";
  }

  /** Uses the smallest unit that keeps the number under 10,240. */
  private static String prettySize(long bytes) {
    if (bytes > -10_240 && bytes < 10_240) {
      return bytes + " bytes";
    }
    long halves = bytes / 512;
    int unit = 0;
    for (; unit < 4 && Math.abs(halves) >= 20_479; unit++) {
      halves /= 1024;
    }
    return (halves + Long.signum(halves)) / 2 + " " + "kMGTP".charAt(unit) + "B";
  }
}
