package turntable.sql.function;

import static turntable.sql.type.DateTimes.DAY;
import static turntable.sql.type.DateTimes.SECOND;

import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.Period;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.function.DoubleUnaryOperator;
import java.util.function.UnaryOperator;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.type.DateTimes;
import turntable.sql.type.Interval;

/** Arithmetic on intervals, and between them and timestamps. */
final class Intervals {
  static final Interval ZERO = new Interval(0, 0, 0);
  static final int DAYS_IN_MONTH = 30;
  private static final double SECONDS_IN_DAY = 86_400;

  /** PostgreSQL's {@code age} takes infinity for the last microsecond that it can count. */
  private static final Instant INFINITY_IN_AGE =
      Instant.parse("2000-01-01T00:00:00Z").plus(Long.MAX_VALUE, ChronoUnit.MICROS);

  private Intervals() {}

  static Interval of(long months, long days, long micros) {
    if (months != (int) months || days != (int) days) {
      throw outOfRange();
    }
    return new Interval((int) months, (int) days, micros);
  }

  static Interval add(Interval x, Interval y) {
    try {
      return of(
          (long) x.months() + y.months(),
          (long) x.days() + y.days(),
          Math.addExact(x.micros(), y.micros()));
    } catch (ArithmeticException e) {
      throw outOfRange();
    }
  }

  static Interval subtract(Interval x, Interval y) {
    try {
      return of(
          (long) x.months() - y.months(),
          (long) x.days() - y.days(),
          Math.subtractExact(x.micros(), y.micros()));
    } catch (ArithmeticException e) {
      throw outOfRange();
    }
  }

  static Interval negate(Interval x) {
    if (x.micros() == Long.MIN_VALUE) {
      throw outOfRange();
    }
    return of(-(long) x.months(), -(long) x.days(), -x.micros());
  }

  static Interval multiply(Interval x, double factor) {
    return scale(x, field -> field * factor);
  }

  static Interval divide(Interval x, double divisor) {
    if (divisor == 0) {
      throw Errors.divisionByZero();
    }
    return scale(x, field -> field / divisor);
  }

  /** Scales each field. Fractions of months become days, and fractions of days become time. */
  private static Interval scale(Interval x, DoubleUnaryOperator scale) {
    double months = scale.applyAsDouble(x.months());
    double days = scale.applyAsDouble(x.days());
    double spilledDays = toSixPlaces(months % 1 * DAYS_IN_MONTH);
    double spilledSeconds =
        toSixPlaces((days % 1 + spilledDays - (long) spilledDays) * SECONDS_IN_DAY);
    long carriedDays = (long) (spilledSeconds / SECONDS_IN_DAY);
    double micros =
        Math.rint(
            scale.applyAsDouble((double) x.micros())
                + (spilledSeconds - carriedDays * SECONDS_IN_DAY) * SECOND);
    if (!(Math.abs(micros) < 0x1p63) || Math.abs(days) > 0x1p31) {
      throw outOfRange();
    }
    return of((long) months, (long) days + carriedDays + (long) spilledDays, (long) micros);
  }

  private static double toSixPlaces(double value) {
    return Math.rint(value * 1e6) / 1e6;
  }

  /** Adds months, then days, on the zone's clock, and then the time. */
  static long addTo(long timestamp, Interval interval, ZoneId zone) {
    if (!DateTimes.isFinite(timestamp)) {
      return timestamp;
    }
    long result = timestamp;
    if (interval.months() != 0) {
      result = moveDate(result, zone, date -> date.plusMonths(interval.months()));
    }
    if (interval.days() != 0) {
      result = moveDate(result, zone, date -> date.plusDays(interval.days()));
    }
    return DateTimes.checkTimestamp(DateTimes.add(result, interval.micros()));
  }

  private static long moveDate(long timestamp, ZoneId zone, UnaryOperator<LocalDate> move) {
    long local = DateTimes.toLocal(timestamp, zone);
    return DateTimes.toInstant(
        DateTimes.midnight(move.apply(DateTimes.calendarDate(local)).toEpochDay())
            + DateTimes.timeOfDay(local),
        zone);
  }

  static Interval between(long end, long start) {
    if (!DateTimes.isFinite(end) || !DateTimes.isFinite(start)) {
      throw new SqlException(
          SqlState.DATETIME_FIELD_OVERFLOW, "cannot subtract infinite timestamps");
    }
    return justifyHours(add(new Interval(0, 0, end), new Interval(0, 0, -start)));
  }

  /** Subtracts field by field. Borrowed days come from the earlier date's month. */
  static Interval age(long end, long start, ZoneId zone) {
    if (Math.min(end, start) == DateTimes.NEGATIVE_INFINITY) {
      throw DateTimes.outOfRange("timestamp");
    }
    if (end < start) {
      return negate(age(start, end, zone));
    }
    LocalDateTime to = onCalendar(end, zone);
    LocalDateTime from = onCalendar(start, zone);
    LocalDate last = to.toLocalDate();
    LocalDate first = from.toLocalDate();
    long micros = ChronoUnit.MICROS.between(from.toLocalTime(), to.toLocalTime());
    long days = last.getDayOfMonth() - first.getDayOfMonth() - (micros < 0 ? 1L : 0L);
    long months = Period.between(first.withDayOfMonth(1), last.withDayOfMonth(1)).toTotalMonths();
    return of(
        days < 0 ? months - 1 : months,
        days < 0 ? days + first.lengthOfMonth() : days,
        DateTimes.timeOfDay(micros));
  }

  private static LocalDateTime onCalendar(long moment, ZoneId zone) {
    return LocalDateTime.ofInstant(
        moment == DateTimes.INFINITY
            ? INFINITY_IN_AGE
            : Instant.EPOCH.plus(moment, ChronoUnit.MICROS),
        zone);
  }

  static Interval justifyHours(Interval x) {
    long days = x.days() + x.micros() / DAY;
    long micros = x.micros() % DAY;
    long borrowed = borrow(days, micros);
    return of(x.months(), days - borrowed, micros + borrowed * DAY);
  }

  static Interval justifyDays(Interval x) {
    long months = (long) x.months() + x.days() / DAYS_IN_MONTH;
    long days = x.days() % DAYS_IN_MONTH;
    long borrowed = borrow(months, days);
    return of(months - borrowed, days + borrowed * DAYS_IN_MONTH, x.micros());
  }

  static Interval justify(Interval x) {
    long days = (long) x.months() * DAYS_IN_MONTH + x.days() + x.micros() / DAY;
    long micros = x.micros() % DAY;
    long borrowed = borrow(days, micros);
    return of(
        (days - borrowed) / DAYS_IN_MONTH,
        (days - borrowed) % DAYS_IN_MONTH,
        micros + borrowed * DAY);
  }

  /** How many of the larger unit to break up, so that both fields have one sign. */
  private static long borrow(long larger, long smaller) {
    return Long.signum(larger) * Long.signum(smaller) < 0 ? Long.signum(larger) : 0;
  }

  static SqlException outOfRange() {
    return DateTimes.outOfRange("interval");
  }
}
