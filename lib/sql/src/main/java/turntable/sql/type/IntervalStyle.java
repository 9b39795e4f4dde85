package turntable.sql.type;

import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** How a session shows intervals. All of these read them alike, which sql_standard would not. */
public enum IntervalStyle {
  POSTGRES,
  POSTGRES_VERBOSE,
  ISO_8601;

  public static IntervalStyle named(String setting) {
    return valueOf(setting.toUpperCase(Locale.ROOT));
  }

  public String show(Interval interval) {
    return switch (this) {
      case POSTGRES -> DateTimeText.of(interval);
      case POSTGRES_VERBOSE -> verbose(fields(interval));
      case ISO_8601 -> iso(fields(interval));
    };
  }

  /** Years, months, days, hours, minutes and seconds. */
  private static List<BigDecimal> fields(Interval interval) {
    long minute = 60 * DateTimes.SECOND;
    long minutes = interval.micros() / minute;
    return List.of(
        BigDecimal.valueOf(interval.months() / 12),
        BigDecimal.valueOf(interval.months() % 12),
        BigDecimal.valueOf(interval.days()),
        BigDecimal.valueOf(minutes / 60),
        BigDecimal.valueOf(minutes % 60),
        BigDecimal.valueOf(interval.micros() % minute, 6).stripTrailingZeros());
  }

  private static String iso(List<BigDecimal> fields) {
    String date = lettered(fields.subList(0, 3), "YMD");
    String time = lettered(fields.subList(3, 6), "HMS");
    return date.isEmpty() && time.isEmpty()
        ? "PT0S"
        : "P" + date + (time.isEmpty() ? "" : "T" + time);
  }

  private static String lettered(List<BigDecimal> fields, String letters) {
    return IntStream.range(0, fields.size())
        .filter(i -> fields.get(i).signum() != 0)
        .mapToObj(i -> fields.get(i).toPlainString() + letters.charAt(i))
        .collect(Collectors.joining());
  }

  /** If the first field is negative, all are negated, and "ago" follows. */
  private static String verbose(List<BigDecimal> fields) {
    List<String> units = List.of("year", "mon", "day", "hour", "min", "sec");
    int sign =
        fields.stream().mapToInt(BigDecimal::signum).filter(it -> it != 0).findFirst().orElse(0);
    StringJoiner out = new StringJoiner(" ", "@ ", sign < 0 ? " ago" : "").setEmptyValue("@ 0");
    for (int i = 0; i < fields.size(); i++) {
      BigDecimal count = sign < 0 ? fields.get(i).negate() : fields.get(i);
      boolean one = (i == fields.size() - 1 ? count.abs() : count).compareTo(BigDecimal.ONE) == 0;
      if (count.signum() != 0) {
        out.add(count.toPlainString() + " " + units.get(i) + (one ? "" : "s"));
      }
    }
    return out.toString();
  }
}
