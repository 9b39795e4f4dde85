package turntable.sql.function;

import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import java.time.ZoneId;
import java.util.Iterator;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.type.DateTimes;
import turntable.sql.type.NonFinite;
import turntable.sql.type.TypeCodec;

/** Generate_series. */
final class Series {
  private Series() {}

  static void register(Registry r) {
    r.table("generate_series(int4, int4; int4): int4", Series::integers);
    r.table("generate_series(int8, int8; int8): int8", Series::integers);
    r.table("generate_series(numeric, numeric; numeric): numeric", Series::numerics);
    r.table("generate_series(timestamp, timestamp, interval): timestamp", Series::timestamps);
    r.table("generate_series(timestamptz, timestamptz, interval): timestamptz", Series::timestamps);
  }

  private static Iterator<?> integers(Arguments a) {
    long step = a.int8Or(2, 1);
    return series(
        a,
        Long.signum(step),
        value -> {
          long current = (Long) value;
          return (current + step > current) == (step > 0) ? Long.valueOf(current + step) : null;
        });
  }

  private static Iterator<?> numerics(Arguments a) {
    if (IntStream.range(0, a.count()).anyMatch(i -> a.get(i) instanceof NonFinite)) {
      throw Errors.invalid("the start, stop and step of a series must be finite");
    }
    BigDecimal step = a.count() > 2 ? (BigDecimal) a.get(2) : BigDecimal.ONE;
    return series(a, step.signum(), value -> step.add((BigDecimal) value));
  }

  private static Iterator<?> timestamps(Arguments a) {
    ZoneId zone = DateTimeFunctions.zoneFor(a, 0);
    return series(
        a,
        Integer.signum(a.codec(2).compare(a.get(2), Intervals.ZERO)),
        value -> {
          try {
            return Intervals.addTo((Long) value, a.interval(2), zone);
          } catch (SqlException e) {
            // A step into the years that only PostgreSQL has is past any finite end.
            if (e.state() == SqlState.FEATURE_NOT_SUPPORTED && DateTimes.isFinite(a.int8(1))) {
              return null;
            }
            throw e;
          }
        });
  }

  /** {@code next} gives null when the type has no further value. */
  private static Iterator<?> series(
      Arguments a, int direction, Function<Object, @Nullable Object> next) {
    if (direction == 0) {
      throw Errors.invalid("step size cannot equal zero");
    }
    TypeCodec order = a.codec(0);
    Object stop = a.get(1);
    return new Iterator<Object>() {
      private @Nullable Object value = a.get(0);

      @Override
      public boolean hasNext() {
        return value != null && order.compare(value, stop) * direction <= 0;
      }

      @Override
      public Object next() {
        Object current = requireNonNull(value);
        value = next.apply(current);
        return current;
      }
    };
  }
}
