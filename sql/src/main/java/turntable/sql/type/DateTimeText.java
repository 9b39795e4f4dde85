package turntable.sql.type;

import java.time.LocalDate;
import java.time.ZoneId;
import java.util.List;
import java.util.StringJoiner;

/** Prints dates, times and intervals in PostgreSQL's default styles. */
public final class DateTimeText {
  private DateTimeText() {}

  /** A date, time or timestamp. {@code xml} asks for the form that JSON uses. */
  public static String of(long value, TypeKind kind, ZoneId zone, boolean xml) {
    if (!DateTimes.isFinite(value)) {
      return value > 0 ? "infinity" : "-infinity";
    }
    StringBuilder out = new StringBuilder(32);
    if (kind == TypeKind.TIME) {
      return clock(out, value).toString();
    }
    int offset = kind == TypeKind.TIMESTAMPTZ ? DateTimes.offsetAt(value, zone) : 0;
    long local = value + offset * DateTimes.SECOND;
    LocalDate date = LocalDate.ofEpochDay(kind == TypeKind.DATE ? value : DateTimes.date(local));
    int year = date.getYear();
    pad(out, year > 0 ? year : 1 - year, 4).append('-');
    pad(out, date.getMonthValue(), 2).append('-');
    pad(out, date.getDayOfMonth(), 2);
    if (kind != TypeKind.DATE) {
      clock(out.append(xml ? 'T' : ' '), DateTimes.timeOfDay(local));
    }
    if (kind == TypeKind.TIMESTAMPTZ) {
      out.append(offset(offset)).append(xml && offset % 3600 == 0 ? ":00" : "");
    }
    return out.append(year > 0 ? "" : " BC").toString();
  }

  /** An offset from UTC, with minutes and seconds only where needed. */
  public static String offset(int secondsEast) {
    int seconds = Math.abs(secondsEast);
    StringBuilder out = pad(new StringBuilder(secondsEast < 0 ? "-" : "+"), seconds / 3600, 2);
    if (seconds % 3600 != 0) {
      pad(out.append(':'), seconds / 60 % 60, 2);
    }
    if (seconds % 60 != 0) {
      pad(out.append(':'), seconds % 60, 2);
    }
    return out.toString();
  }

  /** A positive field after a negative one shows its sign. */
  static String of(Interval interval) {
    StringJoiner out = new StringJoiner(" ");
    List<String> units = List.of(" year", " mon", " day");
    int[] counts = {interval.months() / 12, interval.months() % 12, interval.days()};
    boolean afterNegative = false;
    for (int i = 0; i < counts.length; i++) {
      if (counts[i] != 0) {
        out.add(
            (afterNegative && counts[i] > 0 ? "+" : "")
                + counts[i]
                + units.get(i)
                + (counts[i] == 1 ? "" : "s"));
        afterNegative = counts[i] < 0;
      }
    }
    if (interval.micros() != 0 || out.length() == 0) {
      out.add(
          clock(
              new StringBuilder(interval.micros() < 0 ? "-" : afterNegative ? "+" : ""),
              interval.micros()));
    }
    return out.toString();
  }

  private static StringBuilder clock(StringBuilder out, long micros) {
    long seconds = Math.abs(micros / DateTimes.SECOND);
    pad(out, seconds / 3600, 2).append(':');
    pad(out, seconds / 60 % 60, 2).append(':');
    pad(out, seconds % 60, 2);
    long fraction = Math.abs(micros % DateTimes.SECOND);
    if (fraction != 0) {
      int digits = 6;
      for (; fraction % 10 == 0; digits--) {
        fraction /= 10;
      }
      pad(out.append('.'), fraction, digits);
    }
    return out;
  }

  private static StringBuilder pad(StringBuilder out, long value, int width) {
    long bound = 10;
    for (int i = 1; i < width; i++, bound *= 10) {
      if (value < bound) {
        out.append('0');
      }
    }
    return out.append(value);
  }
}
