package turntable.sql.type;

import java.time.LocalDate;
import java.time.ZoneId;
import java.util.List;
import java.util.StringJoiner;

/** Prints dates, times and intervals in PostgreSQL's default styles. */
public final class DateTimeText {
  private static final int USUAL_BYTES = 32;

  private DateTimeText() {}

  /** A date, time or timestamp. {@code xml} asks for the form that JSON uses. */
  public static String of(long value, TypeKind kind, ZoneId zone, boolean xml) {
    return write(value, kind, zone, xml, new WireBuffer(USUAL_BYTES)).toString();
  }

  static WireBuffer write(long value, TypeKind kind, ZoneId zone, boolean xml, WireBuffer out) {
    if (!DateTimes.isFinite(value)) {
      return out.add(value > 0 ? "infinity" : "-infinity");
    }
    if (kind == TypeKind.TIME) {
      return clock(out, value);
    }
    int offset = kind == TypeKind.TIMESTAMPTZ ? DateTimes.offsetAt(value, zone) : 0;
    long local = value + offset * DateTimes.SECOND;
    LocalDate date = LocalDate.ofEpochDay(kind == TypeKind.DATE ? value : DateTimes.date(local));
    int year = date.getYear();
    out.addDigits(year > 0 ? year : 1 - year, 4)
        .add('-')
        .addTwoDigits(date.getMonthValue())
        .add('-')
        .addTwoDigits(date.getDayOfMonth());
    if (kind != TypeKind.DATE) {
      clock(out.add(xml ? 'T' : ' '), DateTimes.timeOfDay(local));
    }
    if (kind == TypeKind.TIMESTAMPTZ) {
      offset(out, offset, xml);
    }
    return year > 0 ? out : out.add(" BC");
  }

  /** An offset from UTC, with minutes and seconds only where needed. */
  public static String offset(int secondsEast) {
    return offset(new WireBuffer(USUAL_BYTES), secondsEast, false).toString();
  }

  private static WireBuffer offset(WireBuffer out, int secondsEast, boolean withMinutes) {
    int seconds = Math.abs(secondsEast);
    out.add(secondsEast < 0 ? '-' : '+').addDigits(seconds / 3600, 2);
    if (withMinutes || seconds % 3600 != 0) {
      out.add(':').addTwoDigits(seconds / 60 % 60);
    }
    return seconds % 60 == 0 ? out : out.add(':').addTwoDigits(seconds % 60);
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
                  new WireBuffer(USUAL_BYTES)
                      .add(interval.micros() < 0 ? "-" : afterNegative ? "+" : ""),
                  interval.micros())
              .toString());
    }
    return out.toString();
  }

  private static WireBuffer clock(WireBuffer out, long micros) {
    long seconds = Math.abs(micros / DateTimes.SECOND);
    out.addDigits(seconds / 3600, 2)
        .add(':')
        .addTwoDigits((int) (seconds / 60 % 60))
        .add(':')
        .addTwoDigits((int) (seconds % 60));
    long fraction = Math.abs(micros % DateTimes.SECOND);
    if (fraction != 0) {
      int digits = 6;
      for (; fraction % 10 == 0; digits--) {
        fraction /= 10;
      }
      out.add('.').addDigits(fraction, digits);
    }
    return out;
  }
}
