package turntable.sql.type;

import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/** Dates and timestamps as numbers: their ranges, and conversions between them and the calendar. */
public final class DateTimes {
  public static final long SECOND = 1_000_000;
  public static final long MINUTE = 60 * SECOND;
  public static final long HOUR = 60 * MINUTE;
  public static final long DAY = 24 * HOUR;
  public static final long INFINITY = Long.MAX_VALUE;
  public static final long NEGATIVE_INFINITY = Long.MIN_VALUE;

  /** The Julian day number of 1970-01-01. Day 0 is the first date. */
  public static final long JULIAN_EPOCH = 2_440_588;

  /** 2000-01-01, from which PostgreSQL counts. */
  public static final long POSTGRES_EPOCH_DAY = 10_957;

  private static final long LAST_DATE = LocalDate.of(5_874_897, 12, 31).toEpochDay();

  /** Counting from 1970, a long ends 30 years before PostgreSQL's last timestamp. */
  private static final long LAST_TIMESTAMP_DATE = LocalDate.of(294_246, 12, 31).toEpochDay();

  private static final long LAST_POSTGRES_TIMESTAMP_DATE =
      LocalDate.of(294_276, 12, 31).toEpochDay();

  /** After which the calendar repeats. */
  private static final long DAYS_IN_400_YEARS = 146_097;

  private DateTimes() {}

  public static boolean isFinite(long value) {
    return value != INFINITY && value != NEGATIVE_INFINITY;
  }

  public static long checkDate(long days) {
    if (days < -JULIAN_EPOCH || days > LAST_DATE) {
      throw outOfRange("date");
    }
    return days;
  }

  public static long checkTimestamp(long micros) {
    long days = date(micros);
    if (days < -JULIAN_EPOCH || days > LAST_TIMESTAMP_DATE) {
      throw noTimestampOn(days);
    }
    return micros;
  }

  /** The error for a date beyond the timestamps, which is a refusal if PostgreSQL has room. */
  public static SqlException noTimestampOn(long date) {
    return date > LAST_TIMESTAMP_DATE && date <= LAST_POSTGRES_TIMESTAMP_DATE
        ? SqlException.unsupported("a timestamp after the year 294246")
        : outOfRange("timestamp");
  }

  /** Fails only if the sum does not fit a long. */
  public static long add(long timestamp, long micros) {
    try {
      return Math.addExact(timestamp, micros);
    } catch (ArithmeticException _) {
      throw micros > 0
          ? noTimestampOn(Long.divideUnsigned(timestamp + micros, DAY))
          : outOfRange("timestamp");
    }
  }

  public static long checkUnlessInfinite(long micros) {
    return isFinite(micros) ? checkTimestamp(micros) : micros;
  }

  public static SqlException outOfRange(String what) {
    return new SqlException(SqlState.DATETIME_FIELD_OVERFLOW, what + " out of range");
  }

  public static long date(long timestamp) {
    return isFinite(timestamp) ? Math.floorDiv(timestamp, DAY) : timestamp;
  }

  public static long timeOfDay(long timestamp) {
    return Math.floorMod(timestamp, DAY);
  }

  public static long midnight(long date) {
    if (!isFinite(date)) {
      return date;
    }
    if (date < -JULIAN_EPOCH - 1 || date > LAST_TIMESTAMP_DATE) {
      throw noTimestampOn(date);
    }
    return date * DAY;
  }

  public static LocalDate calendarDate(long timestamp) {
    return LocalDate.ofEpochDay(date(timestamp));
  }

  public static long micros(Instant instant) {
    return instant.getEpochSecond() * SECOND + instant.getNano() / 1000;
  }

  /** Seconds east of Greenwich at an instant. */
  public static int offsetAt(long instant, ZoneId zone) {
    ZoneOffset offset =
        zone instanceof ZoneOffset fixed
            ? fixed
            : zone.getRules().getOffset(Instant.ofEpochSecond(Math.floorDiv(instant, SECOND)));
    return offset.getTotalSeconds();
  }

  /** What a clock in the zone shows at an instant. */
  public static long toLocal(long instant, ZoneId zone) {
    return isFinite(instant) ? instant + offsetAt(instant, zone) * SECOND : instant;
  }

  /**
   * The instant of a clock reading. A skipped one takes the offset before the change, and a
   * repeated one the offset after.
   */
  public static long toInstant(long local, ZoneId zone) {
    if (!isFinite(local)) {
      return local;
    }
    LocalDateTime reading =
        LocalDateTime.ofEpochSecond(Math.floorDiv(local, SECOND), 0, ZoneOffset.UTC);
    ZoneOffsetTransition change = zone.getRules().getTransition(reading);
    ZoneOffset offset =
        change == null
            ? zone.getRules().getOffset(reading)
            : change.isGap() && !Zones.isAbbreviation(zone)
                ? change.getOffsetBefore()
                : change.getOffsetAfter();
    return checkTimestamp(local - offset.getTotalSeconds() * SECOND);
  }

  /** East of Greenwich, the day after PostgreSQL's last starts before its timestamps end. */
  static long toInstant(long date, long clock, ZoneId zone) {
    if (date == LAST_POSTGRES_TIMESTAMP_DATE + 1) {
      long earlier = toInstant(midnight(date - DAYS_IN_400_YEARS) + clock, zone);
      throw noTimestampOn(date(earlier) + DAYS_IN_400_YEARS);
    }
    return toInstant(midnight(date) + clock, zone);
  }

  /** Rounds a time or a timestamp to the digits of a second that its type keeps. */
  public static long fit(long value, SqlType type) {
    if (!type.hasModifier() || !isFinite(value)) {
      return value;
    }
    long origin = type.kind() == TypeKind.TIME ? 0 : POSTGRES_EPOCH_DAY * DAY;
    return origin + roundSeconds(value - origin, type.typmod());
  }

  static long roundSeconds(long micros, int digits) {
    long step = Math.powExact(10L, 6 - digits);
    return (micros + (micros < 0 ? -step : step) / 2) / step * step;
  }

  /** Drops the fields and digits that the interval type does not keep. */
  public static Interval fit(Interval value, SqlType type) {
    if (!type.hasModifier()) {
      return value;
    }
    IntervalModifier modifier = IntervalModifier.of(type.typmod());
    return switch (modifier.lastField()) {
      case "year" -> new Interval(value.months() / 12 * 12, 0, 0);
      case "month" -> new Interval(value.months(), 0, 0);
      case "day" -> new Interval(value.months(), value.days(), 0);
      case "hour" -> new Interval(value.months(), value.days(), value.micros() / HOUR * HOUR);
      case "minute" -> new Interval(value.months(), value.days(), value.micros() / MINUTE * MINUTE);
      default ->
          modifier.digits() < 0
              ? value
              : new Interval(
                  value.months(), value.days(), roundSeconds(value.micros(), modifier.digits()));
    };
  }
}
