package turntable.parquet;

import java.time.LocalDate;
import java.util.concurrent.TimeUnit;
import turntable.parquet.Decoding.Longs;
import turntable.parquet.page.Bytes;
import turntable.parquet.page.Slices;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.type.DateTimes;

/**
 * Decodes dates and times. DuckDB writes its infinities as the greatest number and its negation.
 */
public final class FileTimes {
  private static final int JULIAN_DAY_OF_1970 = 2_440_588;
  private static final long FIRST_GREGORIAN_DAY = LocalDate.of(1582, 10, 15).toEpochDay();
  private static final long DAY_OF_1900 = LocalDate.of(1900, 1, 1).toEpochDay();

  /** Days between these two need no closer look. */
  private static final long EARLY_DAY = LocalDate.of(1, 1, 1).toEpochDay();

  private static final long LATE_DAY = LocalDate.of(10_000, 1, 1).toEpochDay();

  static final Longs DATES = new Longs(EARLY_DAY, LATE_DAY, (days, _) -> date(days));

  /** Spark's and Hive's timestamps. */
  static final Longs INT96 =
      Longs.converted((slice, bytes) -> {
        int at = Slices.start(slice);
        return DateTimes.checkTimestamp(
            int96(Bytes.longAt(bytes, at), Bytes.intAt(bytes, at + Long.BYTES)));
      });

  private FileTimes() {}

  /** A stored number of days as a date. */
  public static long date(long days) {
    if (days <= Integer.MIN_VALUE) {
      throw overflow(
          "a date is the least 32-bit integer, which some writers use for a missing one");
    }
    return Math.abs(days) == Integer.MAX_VALUE ? infinity(days) : DateTimes.checkDate(days);
  }

  /** A stored count of some unit as a timestamp. */
  public static long timestamp(long count, TimeUnit unit) {
    if (count == Long.MIN_VALUE) {
      throw overflow(
          "a time is the least 64-bit integer, which some writers use for a missing one");
    }
    return Math.abs(count) == Long.MAX_VALUE
        ? infinity(count)
        : DateTimes.checkTimestamp(micros(count, unit));
  }

  static Longs timestamps(TimeUnit unit) {
    Decoding.ToLong exact = (count, _) -> timestamp(count, unit);
    return unit == TimeUnit.MICROSECONDS
        ? new Longs(EARLY_DAY * DateTimes.DAY, LATE_DAY * DateTimes.DAY, exact)
        : Longs.converted(exact);
  }

  static Longs timesOfDay(TimeUnit unit) {
    return timestamps(unit).within(0, DateTimes.DAY, () -> DateTimes.outOfRange("time"));
  }

  private static long infinity(long sign) {
    return sign > 0 ? DateTimes.INFINITY : DateTimes.NEGATIVE_INFINITY;
  }

  /**
   * Microseconds since 1970. Spark counts from the first Julian day in 64 bits, so its latest 6,700
   * years wrap around to days that are far too early to be meant.
   */
  static long int96(long nanosOfDay, int julianDay) {
    long micros = micros(nanosOfDay, TimeUnit.NANOSECONDS);
    return julianDay < 0
        ? Math.addExact(scaled(julianDay, DateTimes.DAY), micros)
            - JULIAN_DAY_OF_1970 * DateTimes.DAY
        : Math.addExact(scaled(julianDay - (long) JULIAN_DAY_OF_1970, DateTimes.DAY), micros);
  }

  private static long micros(long count, TimeUnit unit) {
    if (unit != TimeUnit.NANOSECONDS) {
      return scaled(count, unit.toMicros(1));
    }
    if (count % 1_000 != 0) {
      throw overflow("a time has nanoseconds, and a column holds only microseconds");
    }
    return count / 1_000;
  }

  private static long scaled(long count, long factor) {
    if (Math.abs(count) >= Long.MAX_VALUE / factor) {
      throw overflow("timestamp out of range");
    }
    return count * factor;
  }

  private static SqlException overflow(String message) {
    return new SqlException(SqlState.DATETIME_FIELD_OVERFLOW, message);
  }

  /** Refuses the values that a writer with the {@link OldCalendar} may have shifted. */
  static Longs whereCalendarsAgree(Longs decoding, boolean dates) {
    String early = dates ? "a date before 1582-10-15" : "a timestamp before 1900";
    return decoding.within(
        dates ? FIRST_GREGORIAN_DAY : DAY_OF_1900 * DateTimes.DAY,
        Long.MAX_VALUE,
        () ->
            SqlException.unsupported(early + " from a writer that may use the legacy calendar")
                .with(
                    'H',
                    "Write the file again with Spark 3.1 or later, with its rebase modes for writing set to CORRECTED."));
  }
}
