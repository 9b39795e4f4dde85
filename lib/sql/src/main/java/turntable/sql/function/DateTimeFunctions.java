package turntable.sql.function;

import static turntable.sql.type.DateTimes.DAY;
import static turntable.sql.type.DateTimes.HOUR;
import static turntable.sql.type.DateTimes.MINUTE;
import static turntable.sql.type.DateTimes.SECOND;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.function.ScalarFunction.Volatility;
import turntable.sql.type.Chance;
import turntable.sql.type.DateTimes;
import turntable.sql.type.Interval;
import turntable.sql.type.LocalClock;
import turntable.sql.type.SqlType;
import turntable.sql.type.Texts;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;
import turntable.sql.type.Zones;

/** The clock, date arithmetic, time zones and constructors. */
final class DateTimeFunctions {
  private static final ZoneId UTC = ZoneOffset.UTC;

  private DateTimeFunctions() {}

  static void register(Registry r) {
    registerClock(r);
    registerArithmetic(r);
    registerIntervals(r);
    r.add(
        "timezone(text, timestamptz): timestamp",
        Registry.Looping.of(a -> {
          LocalClock clock = new LocalClock(Zones.parse(a.text(0)));
          return moment -> DateTimes.checkUnlessInfinite(clock.toLocal(moment));
        }));
    r.add(
        "timezone(text, timestamp): timestamptz",
        Registry.Looping.of(a -> {
          ZoneId zone = Zones.parse(a.text(0));
          return moment -> DateTimes.toInstant(moment, zone);
        }));
    r.add(
        "timezone(interval, timestamptz): timestamp",
        a -> DateTimes.checkUnlessInfinite(DateTimes.toLocal(a.int8(1), zoneOf(a.interval(0)))));
    r.add(
        "timezone(interval, timestamp): timestamptz",
        a -> DateTimes.toInstant(a.int8(1), zoneOf(a.interval(0))));
    r.add("make_date(int4, int4, int4): date", a -> DateTimes.checkDate(makeDate(a)));
    r.add("make_time(int4, int4, float8): time", a -> makeTime(a, 0));
    r.add(
        "make_timestamp(int4, int4, int4, int4, int4, float8): timestamp",
        a -> makeTimestamp(a, UTC));
    r.zoned(
        "make_timestamptz(int4, int4, int4, int4, int4, float8): timestamptz",
        a -> makeTimestamp(a, a.zone()));
    r.add(
        "make_timestamptz(int4, int4, int4, int4, int4, float8, text): timestamptz",
        DateTimeFunctions::makeTimestampInZone);
    r.add(
        "make_interval(; int4, int4, int4, int4, int4, int4, float8): interval",
        DateTimeFunctions::makeInterval);
    r.add("to_timestamp(float8): timestamptz", a -> fromEpoch(a.float8(0)));
    for (String type : List.of("date", "timestamp", "timestamptz", "interval")) {
      r.add(
          "isfinite(" + type + "): bool",
          a -> !(a.get(0) instanceof Long moment) || DateTimes.isFinite(moment));
    }
    for (String type : List.of("timestamp", "timestamptz")) {
      r.add("date_bin(interval, T, T): T".replace("T", type), DateTimeFunctions::bin);
    }
    for (String type : List.of("time", "timestamp", "timestamptz")) {
      Volatility volatility = Casts.outputVolatility(Types.named(type, List.of()));
      for (String ends :
          List.of(
              "T, T, T, T", "T, interval, T, T", "T, T, T, interval", "T, interval, T, interval")) {
        r.put(
            "overlaps(" + ends.replace("T", type) + "): bool",
            new Registry.Scalar(
                volatility,
                false,
                false,
                ScalarFunction.Intrinsic.NONE,
                DateTimeFunctions::overlaps));
      }
    }
  }

  private static void registerClock(Registry r) {
    r.add(
        "now or transaction_timestamp or current_timestamp(): timestamptz",
        Volatility.STABLE,
        a -> a.environment().transactionTime());
    r.add(
        "statement_timestamp(): timestamptz",
        Volatility.STABLE,
        a -> a.environment().statementTime());
    r.add(
        "clock_timestamp(): timestamptz",
        Volatility.VOLATILE,
        a -> {
          a.environment().noteClock();
          return a.environment().fixedDraw() == null
              ? Chance.of(a.environment()).clock()
              : a.environment().statementTime();
        });
    r.add("localtimestamp(): timestamp", Volatility.STABLE, DateTimeFunctions::localNow);
    r.add("current_date(): date", Volatility.STABLE, a -> DateTimes.date(localNow(a)));
    r.add("localtime(): time", Volatility.STABLE, a -> DateTimes.timeOfDay(localNow(a)));
    r.add(
        "age(timestamp): interval",
        Volatility.STABLE,
        a -> Intervals.age(localMidnight(a), a.int8(0), UTC));
    r.add(
        "age(timestamptz): interval",
        Volatility.STABLE,
        a -> Intervals.age(DateTimes.toInstant(localMidnight(a), a.zone()), a.int8(0), a.zone()));
  }

  private static void registerArithmetic(Registry r) {
    commutative(r, "date, int4", "date", a -> addDays(a.int8(0), a.int8(1)));
    commutative(
        r,
        "date, time",
        "timestamp",
        a -> Intervals.addTo(DateTimes.midnight(a.int8(0)), new Interval(0, 0, a.int8(1)), UTC));
    r.add("-(date, int4): date", a -> addDays(a.int8(0), -a.int8(1)));
    r.add("-(date, date): int4", a -> daysBetween(a.int8(0), a.int8(1)));
    r.add("-(time, time): interval", a -> new Interval(0, 0, a.int8(0) - a.int8(1)));
    for (String type : List.of("date", "time", "timestamp", "timestamptz")) {
      String result = type.equals("date") ? "timestamp" : type;
      Volatility volatility = Casts.outputVolatility(Types.named(type, List.of()));
      r.add("+(" + type + ", interval): " + result, volatility, a -> shift(a, 0, a.interval(1)));
      r.add("+(interval, " + type + "): " + result, volatility, a -> shift(a, 1, a.interval(0)));
      r.add(
          "-(" + type + ", interval): " + result,
          volatility,
          a -> shift(a, 0, Intervals.negate(a.interval(1))));
    }
    r.add("-(timestamp, timestamp): interval", a -> Intervals.between(a.int8(0), a.int8(1)));
    r.add("-(timestamptz, timestamptz): interval", a -> Intervals.between(a.int8(0), a.int8(1)));
    r.add("age(timestamp, timestamp): interval", a -> Intervals.age(a.int8(0), a.int8(1), UTC));
    r.zoned(
        "age(timestamptz, timestamptz): interval",
        a -> Intervals.age(a.int8(0), a.int8(1), a.zone()));
  }

  private static void registerIntervals(Registry r) {
    r.add("+(interval, interval): interval", a -> Intervals.add(a.interval(0), a.interval(1)));
    r.add("-(interval, interval): interval", a -> Intervals.subtract(a.interval(0), a.interval(1)));
    r.add("-(interval): interval", a -> Intervals.negate(a.interval(0)));
    r.add("*(interval, float8): interval", a -> Intervals.multiply(a.interval(0), a.float8(1)));
    r.add("*(float8, interval): interval", a -> Intervals.multiply(a.interval(1), a.float8(0)));
    r.add("/(interval, float8): interval", a -> Intervals.divide(a.interval(0), a.float8(1)));
    r.add("justify_hours(interval): interval", a -> Intervals.justifyHours(a.interval(0)));
    r.add("justify_days(interval): interval", a -> Intervals.justifyDays(a.interval(0)));
    r.add("justify_interval(interval): interval", a -> Intervals.justify(a.interval(0)));
  }

  /** Adds "+" with its operands in either order. */
  private static void commutative(
      Registry r, String operands, String result, Registry.Implementation sum) {
    r.add("+(" + operands + "): " + result, sum);
    r.add(
        "+(" + String.join(", ", List.of(operands.split(", ", -1)).reversed()) + "): " + result,
        a ->
            sum.apply(
                new Arguments(
                    new Object[] {a.get(1), a.get(0)}, a.types().reversed(), a.environment())));
  }

  /** The argument at {@code index}, moved by an interval. */
  static long shift(Arguments a, int index, Interval interval) {
    long moment = a.int8(index);
    return switch (a.type(index).kind()) {
      case TIME -> DateTimes.timeOfDay(moment + interval.micros() % DAY);
      case DATE -> Intervals.addTo(DateTimes.midnight(moment), interval, UTC);
      default -> Intervals.addTo(moment, interval, zoneFor(a, index));
    };
  }

  /** The zone whose calendar applies to an argument. */
  static ZoneId zoneFor(Arguments a, int index) {
    return a.type(index).kind() == TypeKind.TIMESTAMPTZ ? a.zone() : UTC;
  }

  private static long localNow(Arguments a) {
    return DateTimes.toLocal(a.environment().transactionTime(), a.zone());
  }

  private static long localMidnight(Arguments a) {
    return DateTimes.midnight(DateTimes.date(localNow(a)));
  }

  private static long addDays(long date, long days) {
    return DateTimes.isFinite(date) ? DateTimes.checkDate(date + days) : date;
  }

  private static long daysBetween(long end, long start) {
    if (!DateTimes.isFinite(end) || !DateTimes.isFinite(start)) {
      throw new SqlException(SqlState.DATETIME_FIELD_OVERFLOW, "cannot subtract infinite dates");
    }
    return end - start;
  }

  private static ZoneId zoneOf(Interval offset) {
    if (offset.months() != 0 || offset.days() != 0) {
      throw Errors.invalid("interval time zone must not include months or days");
    }
    return Zones.fixed(offset.micros() / SECOND);
  }

  private static long makeDate(Arguments a) {
    int year = a.int4(0);
    try {
      if (year != 0) {
        return LocalDate.of(year < 0 ? year + 1 : year, a.int4(1), a.int4(2)).toEpochDay();
      }
      throw DateTimes.outOfRange("date field value");
    } catch (DateTimeException e) {
      throw DateTimes.outOfRange("date field value");
    }
  }

  private static long makeTime(Arguments a, int first) {
    long hour = a.int8(first);
    long minute = a.int8(first + 1);
    double micros = Math.rint(a.float8(first + 2) * SECOND);
    long time = hour * HOUR + minute * MINUTE + (long) micros;
    if (hour < 0
        || hour > 24
        || minute < 0
        || minute > 59
        || !(micros >= 0 && micros <= MINUTE)
        || time > DAY) {
      throw DateTimes.outOfRange("time field value");
    }
    return time;
  }

  private static long makeTimestamp(Arguments a, ZoneId zone) {
    return DateTimes.toInstant(DateTimes.midnight(makeDate(a)) + makeTime(a, 3), zone);
  }

  /** Here a signed offset has the ISO meaning, east of Greenwich. */
  private static long makeTimestampInZone(Arguments a) {
    String zone = a.text(6);
    if (!zone.matches("[+-]?[0-9:]+")) {
      return makeTimestamp(a, Zones.parse(zone));
    }
    if (Texts.isDigit(zone.charAt(0))) {
      throw Errors.invalid("invalid input syntax for type numeric time zone: \"" + zone + "\"");
    }
    return makeTimestamp(a, UTC)
        + (Long)
            Types.codec(SqlType.TIMESTAMPTZ).fromText("1970-01-01 00:00" + zone, a.environment());
  }

  private static Interval makeInterval(Arguments a) {
    double seconds = a.count() > 6 ? a.float8(6) : 0;
    long minutes = a.int8Or(4, 0) * 60 + a.int8Or(5, 0);
    if (!(Math.abs(seconds * SECOND) + Math.abs(minutes * (double) MINUTE) < 0x1p63)) {
      throw Intervals.outOfRange();
    }
    return Intervals.of(
        a.int8Or(0, 0) * 12 + a.int8Or(1, 0),
        a.int8Or(2, 0) * 7 + a.int8Or(3, 0),
        minutes * MINUTE + (long) Math.rint(seconds * SECOND));
  }

  /** Rounds as PostgreSQL does, after moving the origin to the year 2000. */
  private static long fromEpoch(double seconds) {
    if (Double.isInfinite(seconds)) {
      return (long) seconds;
    }
    long origin = DateTimes.POSTGRES_EPOCH_DAY * DAY;
    double micros = Math.rint((seconds - origin / 1e6) * SECOND);
    if (!(Math.abs(micros) < 0x1p63)) {
      throw DateTimes.outOfRange("timestamp");
    }
    return DateTimes.checkTimestamp(DateTimes.add((long) micros, origin));
  }

  private static long bin(Arguments a) {
    Interval stride = a.interval(0);
    long moment = a.int8(1);
    if (!DateTimes.isFinite(moment)) {
      return moment;
    }
    if (!DateTimes.isFinite(a.int8(2))) {
      throw DateTimes.outOfRange("origin");
    }
    if (stride.months() != 0) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "timestamps cannot be binned into intervals containing months or years");
    }
    try {
      long width = Math.addExact(Math.multiplyExact(DAY, stride.days()), stride.micros());
      if (width <= 0) {
        throw new SqlException(
            SqlState.DATETIME_FIELD_OVERFLOW, "stride must be greater than zero");
      }
      return DateTimes.checkTimestamp(
          moment - Math.floorMod(Math.subtractExact(moment, a.int8(2)), width));
    } catch (ArithmeticException e) {
      throw Intervals.outOfRange();
    }
  }

  /** A period with its known end first; null if neither is known. */
  private record Period(long start, @Nullable Long end) {
    static @Nullable Period of(Arguments a, int index) {
      Long first = (Long) a.nullable(index);
      Object other = a.nullable(index + 1);
      Long second =
          other instanceof Interval length
              ? (first == null ? null : Long.valueOf(shift(a, index, length)))
              : (Long) other;
      if (first == null || second == null) {
        return first != null
            ? new Period(first, null)
            : second != null ? new Period(second, null) : null;
      }
      return new Period(Math.min(first, second), Math.max(first, second));
    }
  }

  private static @Nullable Boolean overlaps(Arguments a) {
    Period x = Period.of(a, 0);
    Period y = Period.of(a, 2);
    if (x == null || y == null) {
      return null;
    }
    Long earlierEnd = (x.start() < y.start() ? x : y).end();
    if (x.start() != y.start()
        && earlierEnd != null
        && Math.max(x.start(), y.start()) < earlierEnd) {
      return true;
    }
    return (x.end() == null || y.end() == null) ? null : (x.start() == y.start());
  }
}
