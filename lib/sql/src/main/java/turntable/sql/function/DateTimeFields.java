package turntable.sql.function;

import static turntable.sql.type.DateTimes.DAY;
import static turntable.sql.type.DateTimes.HOUR;
import static turntable.sql.type.DateTimes.MINUTE;
import static turntable.sql.type.DateTimes.SECOND;

import java.math.BigDecimal;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.IsoFields;
import java.util.List;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.type.DateTimes;
import turntable.sql.type.Interval;
import turntable.sql.type.LocalClock;
import turntable.sql.type.NonFinite;
import turntable.sql.type.Rising;
import turntable.sql.type.Texts;
import turntable.sql.type.TimeField;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;
import turntable.sql.type.Zones;

/** Extract, date_part and date_trunc. */
final class DateTimeFields {
  /** The fields that grow without limit, and so are infinite for an infinite date. */
  private static final Set<TimeField> UNBOUNDED =
      Set.of(
          TimeField.YEAR,
          TimeField.DECADE,
          TimeField.CENTURY,
          TimeField.MILLENNIUM,
          TimeField.JULIAN,
          TimeField.ISOYEAR,
          TimeField.EPOCH);

  private DateTimeFields() {}

  static void register(Registry r) {
    for (String type : List.of("date", "time", "timestamp", "timestamptz", "interval")) {
      ScalarFunction.Volatility volatility =
          type.equals("timestamptz")
              ? ScalarFunction.Volatility.ZONED
              : ScalarFunction.Volatility.IMMUTABLE;
      r.add(
          "extract(text, " + type + "): numeric",
          volatility,
          new Registry.Looping(
              a -> extract(a, a.type(1).kind(), a.get(1)), DateTimeFields::extraction));
      r.add("date_part(text, " + type + "): float8", volatility, DateTimeFields::datePart);
    }
    r.add(
        "date_trunc(text, timestamp): timestamp",
        Registry.Looping.of(a -> truncation(a, ZoneOffset.UTC)));
    r.zoned(
        "date_trunc(text, timestamptz): timestamptz",
        Registry.Looping.of(a -> truncation(a, a.zone())));
    r.add(
        "date_trunc(text, timestamptz, text): timestamptz",
        Registry.Looping.of(a -> truncation(a, Zones.parse(a.text(2)))));
    r.add("date_trunc(text, interval): interval", DateTimeFields::truncateInterval);
  }

  private static @Nullable Object datePart(Arguments a) {
    Object part =
        a.type(1).kind() == TypeKind.DATE
            ? extract(a, TypeKind.TIMESTAMP, DateTimes.midnight(a.int8(1)))
            : extract(a, a.type(1).kind(), a.get(1));
    if (!(part instanceof BigDecimal exact)) {
      return part == null ? null : Conversions.toFloat(part, TypeKind.FLOAT8);
    }
    // PostgreSQL adds these up in floats, which can differ from the nearest float in the last bit.
    return switch (field(a)) {
      case SECOND, MILLISECOND ->
          floatSum(
              exact.unscaledValue().longValue(),
              BigDecimal.ONE.scaleByPowerOfTen(exact.scale()).doubleValue());
      case EPOCH ->
          a.get(1) instanceof Interval x
              ? x.micros() / 1e6
                  + 365.25 * 86_400 * (int) (x.months() / 12.0)
                  + 30.0 * 86_400 * (x.months() % 12)
                  + 86_400.0 * x.days()
              : exact.doubleValue();
      case JULIAN ->
          exact.toBigInteger().doubleValue()
              + floatSum(
                      Conversions.toInteger(
                          exact.remainder(BigDecimal.ONE).multiply(whole(DAY)), TypeKind.INT8),
                      SECOND)
                  / 86_400;
      default -> exact.doubleValue();
    };
  }

  /** Whole seconds plus their fraction, each converted to the unit on its own. */
  private static double floatSum(long micros, double microsInUnit) {
    return (micros - micros % SECOND) / microsInUnit + micros % SECOND / microsInUnit;
  }

  private static @Nullable Object extract(Arguments a, TypeKind kind, Object value) {
    TimeField field = field(a);
    if (value instanceof Interval interval) {
      return supported(ofInterval(field, interval), a);
    }
    long moment = (Long) value;
    if (!DateTimes.isFinite(moment)
        && (kind != TypeKind.DATE || ofDate(field, LocalDate.EPOCH) != null)) {
      return UNBOUNDED.contains(field) ? NonFinite.of((double) moment) : null;
    }
    return supported(
        switch (kind) {
          case DATE ->
              DateTimes.isFinite(moment) ? ofDate(field, LocalDate.ofEpochDay(moment)) : null;
          case TIME -> ofTime(field, moment);
          default -> ofTimestamp(field, moment, kind == TypeKind.TIMESTAMPTZ ? a.zone() : null);
        },
        a);
  }

  private static @Nullable BigDecimal ofTimestamp(
      TimeField field, long moment, @Nullable ZoneId zone) {
    long offset = zone == null ? 0 : DateTimes.offsetAt(moment, zone);
    long local = moment + offset * SECOND;
    return switch (field) {
      case EPOCH -> BigDecimal.valueOf(moment, 6);
      case MICROSECOND, MILLISECOND, SECOND, MINUTE, HOUR ->
          ofTime(field, DateTimes.timeOfDay(local));
      case JULIAN ->
          whole(DateTimes.date(local) + DateTimes.JULIAN_EPOCH)
              .add(Decimals.divide(whole(DateTimes.timeOfDay(local)), whole(DAY)));
      case TIMEZONE, TIMEZONE_HOUR, TIMEZONE_MINUTE ->
          zone == null
              ? null
              : whole(
                  field == TimeField.TIMEZONE
                      ? offset
                      : field == TimeField.TIMEZONE_HOUR ? offset / 3600 : offset / 60 % 60);
      default -> ofDate(field, DateTimes.calendarDate(local));
    };
  }

  private static @Nullable BigDecimal ofTime(TimeField field, long micros) {
    return switch (field) {
      case MICROSECOND -> whole(micros % MINUTE);
      case MILLISECOND -> BigDecimal.valueOf(micros % MINUTE, 3);
      case SECOND -> BigDecimal.valueOf(micros % MINUTE, 6);
      case MINUTE -> whole(micros / MINUTE % 60);
      case HOUR -> whole(micros / HOUR);
      case EPOCH -> BigDecimal.valueOf(micros, 6);
      default -> null;
    };
  }

  private static @Nullable BigDecimal ofDate(TimeField field, LocalDate date) {
    int year = date.getYear();
    return switch (field) {
      case DAY -> whole(date.getDayOfMonth());
      case WEEK -> whole(date.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR));
      case MONTH -> whole(date.getMonthValue());
      case QUARTER -> whole(Math.ceilDiv(date.getMonthValue(), 3));
      case YEAR -> whole(skipZero(year));
      case DECADE -> whole(Math.floorDiv(year, 10));
      case CENTURY -> whole(skipZero(Math.ceilDiv(year, 100)));
      case MILLENNIUM -> whole(skipZero(Math.ceilDiv(year, 1000)));
      case DOW -> whole(date.getDayOfWeek().getValue() % 7);
      case ISODOW -> whole(date.getDayOfWeek().getValue());
      case DOY -> whole(date.getDayOfYear());
      case ISOYEAR -> whole(skipZero(date.get(IsoFields.WEEK_BASED_YEAR)));
      case JULIAN -> whole(date.toEpochDay() + DateTimes.JULIAN_EPOCH);
      case EPOCH -> whole(date.toEpochDay() * (DAY / SECOND));
      default -> null;
    };
  }

  /** The calendar goes from 1 BC to AD 1. */
  static int skipZero(int number) {
    return number > 0 ? number : number - 1;
  }

  private static @Nullable BigDecimal ofInterval(TimeField field, Interval interval) {
    int months = interval.months();
    return switch (field) {
      case DAY -> whole(interval.days());
      case MONTH -> whole(months % 12);
      case QUARTER -> whole(months % 12 / 3 + 1L);
      case YEAR, DECADE, CENTURY, MILLENNIUM -> whole(months / monthsIn(field));
      case EPOCH -> {
        long quarterDays =
            months / 12 * 1461L
                + 4 * ((long) (months % 12) * Intervals.DAYS_IN_MONTH + interval.days());
        yield whole(quarterDays * (DAY / SECOND / 4)).add(BigDecimal.valueOf(interval.micros(), 6));
      }
      default -> ofTime(field, interval.micros());
    };
  }

  /** Units up to an hour keep the offset from UTC; longer ones find it again. */
  private static LongUnaryOperator truncation(Arguments a, ZoneId zone) {
    if (!DateTimes.isFinite(a.int8(1))) {
      return LongUnaryOperator.identity();
    }
    TimeField unit = unit(a);
    if (unit.compareTo(TimeField.DAY) < 0) {
      long micros = microsIn(unit);
      LocalClock clock = new LocalClock(zone);
      return new Rising(
          moment -> DateTimes.checkTimestamp(moment - Math.floorMod(clock.toLocal(moment), micros)),
          clock::runsEvenly);
    }
    return byLocalDate(zone, date -> startOf(unit, LocalDate.ofEpochDay(date), zone));
  }

  /** A function of the local date, which is computed again only when that changes. */
  private static LongUnaryOperator byLocalDate(ZoneId zone, LongUnaryOperator function) {
    LocalClock clock = new LocalClock(zone);
    LongUnaryOperator remembering =
        new LongUnaryOperator() {
          private long lastDate = DateTimes.INFINITY;
          private long lastResult;

          @Override
          public long applyAsLong(long moment) {
            long date = DateTimes.date(clock.toLocal(moment));
            if (date != lastDate) {
              lastResult = function.applyAsLong(date);
              lastDate = date;
            }
            return lastResult;
          }
        };
    return new Rising(remembering, clock::staysInOneDay);
  }

  /** The extraction of a field that is a whole number, or null for any other. */
  private static @Nullable LongUnaryOperator extraction(Arguments a) {
    TimeField field = field(a);
    TypeKind kind = a.type(1).kind();
    ZoneId zone = kind == TypeKind.TIMESTAMPTZ ? a.zone() : ZoneOffset.UTC;
    LongUnaryOperator ofDate =
        date -> supported(ofDate(field, LocalDate.ofEpochDay(date)), a).longValue();
    if (kind == TypeKind.DATE || kind == TypeKind.TIME) {
      return kind == TypeKind.DATE ? ofDate : null;
    }
    return switch (field) {
      case HOUR -> {
        LocalClock clock = new LocalClock(zone);
        yield new Rising(
            moment -> DateTimes.timeOfDay(clock.toLocal(moment)) / HOUR, clock::staysInOneDay);
      }
      case DAY, WEEK, MONTH, QUARTER, YEAR, DOW, ISODOW, DOY -> byLocalDate(zone, ofDate);
      default -> null;
    };
  }

  private static long startOf(TimeField unit, LocalDate date, ZoneId zone) {
    int years = monthsIn(unit) / 12;
    LocalDate first =
        switch (unit) {
          case DAY -> date;
          case WEEK -> date.with(DayOfWeek.MONDAY);
          case MONTH -> date.withDayOfMonth(1);
          case QUARTER -> date.with(IsoFields.DAY_OF_QUARTER, 1);
          case YEAR, DECADE -> LocalDate.of(Math.floorDiv(date.getYear(), years) * years, 1, 1);
          default -> LocalDate.of(Math.floorDiv(date.getYear() - 1, years) * years + 1, 1, 1);
        };
    return DateTimes.toInstant(DateTimes.midnight(first.toEpochDay()), zone);
  }

  private static Interval truncateInterval(Arguments a) {
    Interval x = a.interval(1);
    TimeField unit = unit(a);
    if (unit == TimeField.WEEK) {
      throw unsupported(a);
    }
    if (unit.compareTo(TimeField.DAY) < 0) {
      return new Interval(x.months(), x.days(), x.micros() - x.micros() % microsIn(unit));
    }
    return new Interval(
        x.months() - x.months() % monthsIn(unit), unit == TimeField.DAY ? x.days() : 0, 0);
  }

  private static long microsIn(TimeField unit) {
    return switch (unit) {
      case MILLISECOND -> 1000;
      case SECOND -> SECOND;
      case MINUTE -> MINUTE;
      case HOUR -> HOUR;
      default -> 1;
    };
  }

  private static int monthsIn(TimeField unit) {
    return switch (unit) {
      case QUARTER -> 3;
      case YEAR -> 12;
      case DECADE -> 120;
      case CENTURY -> 1200;
      case MILLENNIUM -> 12_000;
      default -> 1;
    };
  }

  private static TimeField unit(Arguments a) {
    TimeField unit = field(a);
    if (unit.compareTo(TimeField.MILLENNIUM) > 0) {
      throw unit.compareTo(TimeField.DOW) < 0 ? unsupported(a) : unrecognized(a);
    }
    return unit;
  }

  private static TimeField field(Arguments a) {
    TimeField field = TimeField.named(a.text(0));
    if (field == null) {
      throw unrecognized(a);
    }
    return field;
  }

  private static BigDecimal supported(@Nullable BigDecimal value, Arguments a) {
    if (value == null) {
      throw unsupported(a);
    }
    return value;
  }

  private static BigDecimal whole(long value) {
    return BigDecimal.valueOf(value);
  }

  private static SqlException unsupported(Arguments a) {
    return new SqlException(SqlState.FEATURE_NOT_SUPPORTED, complaint(a, "supported"));
  }

  private static SqlException unrecognized(Arguments a) {
    return Errors.invalid(complaint(a, "recognized"));
  }

  private static String complaint(Arguments a, String verb) {
    return "unit \""
        + Texts.lower(a.text(0))
        + "\" not "
        + verb
        + " for type "
        + Types.displayName(a.type(1));
  }
}
