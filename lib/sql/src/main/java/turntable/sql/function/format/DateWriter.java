package turntable.sql.function.format;

import static turntable.sql.type.DateTimes.HOUR;
import static turntable.sql.type.DateTimes.MINUTE;
import static turntable.sql.type.DateTimes.SECOND;

import java.time.LocalDate;
import java.time.ZoneId;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.function.format.Template.Item;
import turntable.sql.type.CalendarNames;
import turntable.sql.type.DateTimes;
import turntable.sql.type.Interval;
import turntable.sql.type.Zones;

/** To_char for timestamps and intervals. An interval has no {@code date}. */
public record DateWriter(
    @Nullable LocalDate date,
    int year,
    int month,
    int day,
    long time,
    long instant,
    @Nullable ZoneId zone) {
  private static final int NAME_WIDTH = 9;
  private static final int ROMAN_WIDTH = 4;

  /** {@code zone} is null for a timestamp without one. */
  public static DateWriter of(long moment, @Nullable ZoneId zone) {
    long local = zone == null ? moment : DateTimes.toLocal(moment, zone);
    LocalDate date = DateTimes.calendarDate(local);
    return new DateWriter(
        date,
        date.getYear(),
        date.getMonthValue(),
        date.getDayOfMonth(),
        DateTimes.timeOfDay(local),
        moment,
        zone);
  }

  public static DateWriter of(Interval interval) {
    return new DateWriter(
        null,
        interval.months() / 12,
        interval.months() % 12,
        interval.days(),
        interval.micros(),
        0,
        null);
  }

  public String write(String template) {
    return Template.forDates(template).stream().map(this::write).collect(Collectors.joining());
  }

  private String write(Item item) {
    String keyword = item.keyword();
    return switch (keyword) {
      case "" -> item.text();
      case "FX" -> "";
      case "AM", "PM", "A.M.", "P.M." ->
          name(item, (time / HOUR % 24 >= 12 ? "P" : "A") + keyword.substring(1), 0);
      case "AD", "BC" -> name(item, calendar().getYear() > 0 ? "AD" : "BC", 0);
      case "A.D.", "B.C." -> name(item, calendar().getYear() > 0 ? "A.D." : "B.C.", 0);
      case "MONTH" -> name(item, monthName(), NAME_WIDTH);
      case "MON" -> name(item, monthName().substring(0, 3), 0);
      case "DAY" -> name(item, CalendarNames.WEEKDAYS.get(weekday()), NAME_WIDTH);
      case "DY" -> name(item, CalendarNames.WEEKDAYS.get(weekday()).substring(0, 3), 0);
      case "RM" ->
          year == 0 && month == 0
              ? ""
              : name(
                  item,
                  Template.roman(month > 0 ? month : month < 0 ? 13 + month : year > 0 ? 12 : 1),
                  ROMAN_WIDTH);
      case "TZ", "TZH", "TZM", "OF" -> zone(item);
      default -> {
        String digits = number(item);
        yield item.ordinal().isEmpty() || digits.isEmpty()
            ? digits
            : digits + Template.ordinalSuffix(digits, item.ordinal());
      }
    };
  }

  private String number(Item item) {
    String keyword = item.keyword();
    IsoWeeks iso = new IsoWeeks(year, month, day);
    return switch (keyword) {
      case "HH", "HH12" ->
          time / HOUR % 12 == 0
              ? digits(item, 12, time / HOUR < 0 ? 3 : 2)
              : digits(item, time / HOUR % 12, 2);
      case "HH24" -> digits(item, time / HOUR, 2);
      case "MI" -> digits(item, time / MINUTE % 60, 2);
      case "SS" -> digits(item, time / SECOND % 60, 2);
      case "SSSS", "SSSSS" -> digits(item, time / SECOND, 1);
      case "MM" -> digits(item, month, 2);
      case "DD" -> within(item, day, 2);
      case "DDD" -> within(item, dayOfYear(), 3);
      case "IDDD" -> within(item, iso.dayOfWeekYear(), 3);
      case "D" -> digits(item, weekday() + 1L, 1);
      case "ID" -> digits(item, calendar().getDayOfWeek().getValue(), 1);
      case "W" -> digits(item, (day - 1) / 7 + 1, 1);
      case "WW" -> within(item, (dayOfYear() - 1) / 7 + 1, 2);
      case "IW" -> within(item, iso.week(), 2);
      case "Q" -> month == 0 ? "" : digits(item, (month - 1L) / 3 + 1, 1);
      case "CC" ->
          digits(item, date == null ? year / 100 : Math.ceilDiv(year, 100) - (year > 0 ? 0 : 1), 2);
      case "J" -> digits(item, iso.julianDay(), 1);
      case "Y,YYY" -> shown(year) / 1000 + "," + within(shown(year) % 1000, 3);
      case "YYYY", "YYY", "YY", "Y" -> yearDigits(item, year);
      case "IYYY", "IYY", "IY", "I" -> yearDigits(item, iso.weekYear());
      default -> {
        int places = fractionDigits(keyword);
        yield within(time % SECOND / Math.powExact(10L, 6 - places), places);
      }
    };
  }

  /** For MS, US and FF1 to FF6. */
  static int fractionDigits(String keyword) {
    return keyword.equals("MS") ? 3 : keyword.equals("US") ? 6 : keyword.charAt(2) - '0';
  }

  private String yearDigits(Item item, int value) {
    int width = item.keyword().length();
    int kept = width == 4 ? shown(value) : shown(value) % Math.powExact(10, width);
    // Room for a sign is made by the calendar year's, though a week's year may have another.
    return within(item, kept, width == 1 ? 1 : width + (shown(year) < 0 ? 1 : 0));
  }

  private int shown(int value) {
    return date == null || value > 0 ? value : 1 - value;
  }

  private String zone(Item item) {
    calendar();
    int offset = zone == null ? 0 : DateTimes.offsetAt(instant, zone);
    String sign = offset < 0 ? "-" : "+";
    String minutes = padded(Math.abs(offset) / 60 % 60, 2);
    return switch (item.keyword()) {
      case "TZ" ->
          zone == null
              ? ""
              : item.text().equals("TZ")
                  ? Zones.abbreviationAt(instant, zone)
                  : name(item, Zones.abbreviationAt(instant, zone), 0);
      case "TZH" -> sign + padded(Math.abs(offset) / 3600, 2);
      case "TZM" -> minutes;
      default ->
          sign
              + digits(item, Math.abs(offset) / 3600, 2)
              + (offset % 3600 == 0 ? "" : ":" + minutes);
    };
  }

  private LocalDate calendar() {
    if (date == null) {
      throw new SqlException(
          SqlState.INVALID_DATETIME_FORMAT, "invalid format specification for an interval value");
    }
    return date;
  }

  private String monthName() {
    return CalendarNames.MONTHS.get(calendar().getMonthValue() - 1);
  }

  private int weekday() {
    return calendar().getDayOfWeek().getValue() % 7;
  }

  /** That of a very long interval wraps round, as in PostgreSQL. */
  private int dayOfYear() {
    return date == null ? (year * 12 + month) * 30 + day : date.getDayOfYear();
  }

  private static String name(Item item, String word, int width) {
    return Template.inCaseOf(item.text(), word)
        + " ".repeat(item.fill() ? 0 : Math.max(0, width - word.length()));
  }

  private static String digits(Item item, long value, int width) {
    return padded(value, item.fill() ? 1 : width);
  }

  private static String within(Item item, long value, int width) {
    return within(value, item.fill() ? 1 : width);
  }

  /** Here a sign takes one of the places, whereas in {@link #padded} it comes on top. */
  private static String within(long value, int width) {
    return padded(value, value < 0 ? width - 1 : width);
  }

  private static String padded(long value, int width) {
    String digits = Long.toString(Math.abs(value));
    return (value < 0 ? "-" : "") + "0".repeat(Math.max(0, width - digits.length())) + digits;
  }
}
