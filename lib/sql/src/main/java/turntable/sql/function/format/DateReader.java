package turntable.sql.function.format;

import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.function.format.Template.Item;
import turntable.sql.type.CalendarNames;
import turntable.sql.type.DateTimes;
import turntable.sql.type.SqlType;
import turntable.sql.type.Texts;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Zones;

/**
 * To_date and to_timestamp with a template. Unless FX is given, spaces and separators need not
 * match.
 */
public final class DateReader {
  private enum Part {
    YEAR,
    CENTURY,
    MONTH,
    DAY,
    DAY_OF_YEAR,
    WEEKDAY,
    WEEK,
    WEEK_OF_MONTH,
    JULIAN,
    BEFORE_CHRIST,
    HOUR,
    AFTERNOON,
    MINUTE,
    SECOND,
    SECOND_OF_DAY,
    MILLIS,
    MICROS,
    ZONE_HOUR,
    ZONE_MINUTE,
    IGNORED
  }

  private static final Set<String> WORDS =
      Set.of(
          "", "FX", "AM", "PM", "A.M.", "P.M.", "AD", "BC", "A.D.", "B.C.", "MONTH", "MON", "DAY",
          "DY", "RM", "TZH");
  private static final Set<String> GREGORIAN =
      Set.of(
          "YYYY", "YYY", "YY", "Y", "Y,YYY", "MONTH", "MON", "MM", "RM", "DDD", "DD", "D", "WW",
          "W");

  private final String text;
  private final Map<Part, Integer> parts = new EnumMap<>(Part.class);
  private final boolean isoWeeks;
  private int at;
  private boolean exact;
  private boolean twelveHour;
  private boolean shortYear;
  private int zoneSign;
  private int fractionDigits = -1;

  /** Characters skipped that no separator in the template has accounted for. */
  private int spare;

  public DateReader(String text, String template) {
    this.text = text;
    List<Item> items = Template.forDates(template);
    isoWeeks = items.stream().anyMatch(item -> item.keyword().startsWith("I"));
    for (int i = 0; i < items.size() && at < text.length(); i++) {
      Item item = items.get(i);
      if (isoWeeks && GREGORIAN.contains(item.keyword())) {
        throw badFormat("invalid combination of date conventions");
      }
      exact |= item.keyword().equals("FX");
      if (!item.isLiteral() || i == 0) {
        skipSpaces();
      }
      if (item.isLiteral()) {
        literal(item);
        continue;
      }
      boolean fixedWidth =
          !item.fill()
              && item.ordinal().isEmpty()
              && i + 1 < items.size()
              && startsWithDigit(items.get(i + 1));
      field(item, fixedWidth);
      at = Math.min(text.length(), at + item.ordinal().length());
      spare = 0;
      skipSpaces();
    }
  }

  private static boolean startsWithDigit(Item item) {
    return item.isLiteral()
        ? Texts.isDigit(item.text().charAt(0))
        : !WORDS.contains(item.keyword());
  }

  private void skipSpaces() {
    for (; !exact && at < text.length() && Texts.isSpace(text.charAt(at)); at++) {
      spare++;
    }
  }

  private void literal(Item item) {
    if (at == text.length()) {
      return;
    }
    boolean separator = !item.quoted() && isSeparator(item.text().charAt(0));
    if (exact || (separator ? isSeparator(text.charAt(at)) : spare <= 0)) {
      at = text.offsetByCodePoints(at, 1);
    } else {
      spare--;
    }
  }

  private static boolean isSeparator(char c) {
    return c < 0x7f && !Texts.isLetter(c) && !Texts.isDigit(c);
  }

  private void field(Item item, boolean fixedWidth) {
    String keyword = item.keyword();
    switch (keyword) {
      case "FX" -> {}
      case "TZ", "OF" ->
          throw SqlException.unsupported(
              "formatting field \"" + item.text() + "\" outside to_char");
      case "AM", "PM", "A.M.", "P.M." -> {
        set(
            Part.AFTERNOON,
            word(item, List.of("A" + keyword.substring(1), "P" + keyword.substring(1))));
        twelveHour = true;
      }
      case "AD", "BC" -> set(Part.BEFORE_CHRIST, word(item, List.of("AD", "BC")));
      case "A.D.", "B.C." -> set(Part.BEFORE_CHRIST, word(item, List.of("A.D.", "B.C.")));
      case "MONTH", "MON" ->
          set(Part.MONTH, 1 + word(item, spelled(CalendarNames.MONTHS, keyword.equals("MON"))));
      case "DAY", "DY" ->
          set(Part.WEEKDAY, 1 + word(item, spelled(CalendarNames.WEEKDAYS, keyword.equals("DY"))));
      case "RM" ->
          set(
              Part.MONTH,
              12
                  - word(
                      item, IntStream.range(0, 12).mapToObj(i -> Template.roman(12 - i)).toList()));
      case "TZH" -> {
        boolean signed = at < text.length() && "+- ".indexOf(text.charAt(at)) >= 0;
        // A minus sign may already have been skipped as a separator.
        zoneSign =
            (signed ? text.charAt(at++) == '-' : at > 0 && spare > 0 && text.charAt(at - 1) == '-')
                ? -1
                : 1;
        set(Part.ZONE_HOUR, number(item, 2, fixedWidth));
      }
      case "Y,YYY" -> {
        int thousands = number(item, 1, false);
        if (!text.startsWith(",", at++)) {
          throw badValue(item);
        }
        long year = thousands * 1000L + number(item, 3, true);
        if (year != (int) year) {
          throw overflow();
        }
        set(Part.YEAR, (int) year);
      }
      default -> numberField(item, fixedWidth);
    }
  }

  private void numberField(Item item, boolean fixedWidth) {
    String keyword = item.keyword();
    int start = at;
    int value = number(item, width(keyword), fixedWidth);
    switch (keyword) {
      case "YYYY", "IYYY" -> set(Part.YEAR, value);
      case "YYY", "YY", "Y", "IYY", "IY", "I" -> {
        shortYear = keyword.length() <= 2;
        set(
            Part.YEAR,
            at - start >= 4
                ? value
                : value + (value < 70 ? 2000 : value < 100 ? 1900 : value < 520 ? 2000 : 1000));
      }
      case "HH", "HH12" -> {
        set(Part.HOUR, value);
        twelveHour = true;
      }
      case "ID" -> set(Part.WEEKDAY, value >= 7 ? 1 : value + 1);
      case "MS", "US", "FF1", "FF2", "FF3", "FF4", "FF5", "FF6" -> {
        fractionDigits =
            keyword.startsWith("F") ? DateWriter.fractionDigits(keyword) : fractionDigits;
        boolean millis = keyword.equals("MS");
        set(
            millis ? Part.MILLIS : Part.MICROS,
            value * Math.powExact(10, Math.max(0, (millis ? 3 : 6) - (at - start))));
      }
      default -> set(plainPart(keyword), value);
    }
  }

  private static int width(String keyword) {
    return switch (keyword) {
      case "HH12", "HH24", "TZM" -> 2;
      case "IDDD" -> 3;
      case "ID" -> 1;
      case "MS", "US", "FF1", "FF2", "FF3", "FF4", "FF5", "FF6" ->
          DateWriter.fractionDigits(keyword);
      default -> keyword.length();
    };
  }

  private static Part plainPart(String keyword) {
    return switch (keyword) {
      case "CC" -> Part.CENTURY;
      case "MM" -> Part.MONTH;
      case "DD" -> Part.DAY;
      case "DDD", "IDDD" -> Part.DAY_OF_YEAR;
      case "D" -> Part.WEEKDAY;
      case "WW", "IW" -> Part.WEEK;
      case "W" -> Part.WEEK_OF_MONTH;
      case "J" -> Part.JULIAN;
      case "HH24" -> Part.HOUR;
      case "MI" -> Part.MINUTE;
      case "SS" -> Part.SECOND;
      case "SSSS", "SSSSS" -> Part.SECOND_OF_DAY;
      case "TZM" -> Part.ZONE_MINUTE;
      default -> Part.IGNORED;
    };
  }

  private static List<String> spelled(List<String> names, boolean shortened) {
    return shortened ? names.stream().map(name -> name.substring(0, 3)).toList() : names;
  }

  private int word(Item item, List<String> choices) {
    int best = -1;
    for (int i = 0; i < choices.size(); i++) {
      String choice = choices.get(i);
      if (text.regionMatches(true, at, choice, 0, choice.length())
          && (best < 0 || choice.length() > choices.get(best).length())) {
        best = i;
      }
    }
    if (best < 0) {
      throw badValue(item);
    }
    at += choices.get(best).length();
    return best;
  }

  private int number(Item item, int width, boolean fixedWidth) {
    while (at < text.length() && Texts.isSpace(text.charAt(at))) {
      at++;
    }
    int limit = fixedWidth ? at + width : text.length();
    if (limit > text.length()) {
      throw badFormat("source string too short for \"" + item.text() + "\" formatting field");
    }
    int firstDigit = text.startsWith("-", at) || text.startsWith("+", at) ? at + 1 : at;
    int end = firstDigit;
    while (end < limit && Texts.isDigit(text.charAt(end))) {
      end++;
    }
    if (end == firstDigit || (fixedWidth && end < limit)) {
      throw badValue(item);
    }
    try {
      int value = Integer.parseInt(text, at, end, 10);
      at = end;
      return value;
    } catch (NumberFormatException e) {
      throw overflow();
    }
  }

  private void set(Part part, int value) {
    Integer earlier = parts.put(part, value);
    if (earlier != null && earlier != 0 && earlier != value) {
      throw badFormat("conflicting values for a field in formatting string");
    }
  }

  private int get(Part part) {
    return parts.getOrDefault(part, 0);
  }

  /** Days since 1970. */
  public long date() {
    checkZone();
    time();
    try {
      return calendarDate().toEpochDay();
    } catch (DateTimeException e) {
      throw overflow();
    }
  }

  private void checkZone() {
    if (get(Part.ZONE_HOUR) < 0
        || get(Part.ZONE_MINUTE) < 0
        || get(Part.ZONE_HOUR) > 15
        || get(Part.ZONE_MINUTE) > 59) {
      throw new SqlException(
          SqlState.INVALID_TIME_ZONE_DISPLACEMENT_VALUE,
          "time zone displacement out of range: \"" + text + "\"");
    }
  }

  public long instant(ZoneId sessionZone) {
    checkZone();
    ZoneId zone =
        zoneSign == 0 && !parts.containsKey(Part.ZONE_MINUTE)
            ? sessionZone
            : Zones.fixed(
                (zoneSign < 0 ? -1 : 1)
                    * (get(Part.ZONE_HOUR) * 3600L + get(Part.ZONE_MINUTE) * 60L));
    return DateTimes.fit(
        DateTimes.toInstant(DateTimes.midnight(date()) + time(), zone),
        new SqlType(TypeKind.TIMESTAMPTZ, fractionDigits, false));
  }

  private LocalDate calendarDate() {
    if (get(Part.JULIAN) != 0) {
      return LocalDate.ofEpochDay(get(Part.JULIAN) - DateTimes.JULIAN_EPOCH);
    }
    int year = year();
    int week = get(Part.WEEK);
    if (isoWeeks && (week != 0 || get(Part.DAY_OF_YEAR) != 0)) {
      int intoWeek = get(Part.WEEKDAY) == 0 ? 0 : (get(Part.WEEKDAY) + 5) % 7;
      return LocalDate.of(year, 1, 4)
          .with(DayOfWeek.MONDAY)
          .plusDays(week != 0 ? 7 * (week - 1L) + intoWeek : get(Part.DAY_OF_YEAR) - 1L);
    }
    int dayOfYear = week != 0 ? 7 * week - 6 : get(Part.DAY_OF_YEAR);
    int month = get(Part.MONTH) == 0 ? 1 : get(Part.MONTH);
    int day =
        get(Part.WEEK_OF_MONTH) != 0
            ? 7 * get(Part.WEEK_OF_MONTH) - 6
            : get(Part.DAY) == 0 ? 1 : get(Part.DAY);
    if (dayOfYear == 0) {
      return LocalDate.of(year, month, day);
    }
    if (!parts.containsKey(Part.YEAR)) {
      throw badFormat("cannot calculate day of year without year information");
    }
    LocalDate counted = LocalDate.ofYearDay(year, dayOfYear);
    return LocalDate.of(
        year,
        month == 1 ? counted.getMonthValue() : month,
        day == 1 ? counted.getDayOfMonth() : day);
  }

  /** With 0 for 1 BC. */
  private int year() {
    int year = get(Part.YEAR);
    int century = get(Part.CENTURY);
    int era = get(Part.BEFORE_CHRIST) == 1 ? -1 : 1;
    int signed = era * year;
    if (century != 0 && (year == 0 || shortYear)) {
      era *= Integer.signum(century);
      // A century alone means its earliest year, which before Christ is its hundredth.
      int within = year == 0 && era > 0 ? 1 : year % 100 == 0 ? 100 : year % 100;
      signed = era * ((Math.abs(century) - 1) * 100 + within);
    }
    return signed < 0 ? signed + 1 : signed;
  }

  private long time() {
    int hour = get(Part.HOUR) != 0 ? get(Part.HOUR) : get(Part.SECOND_OF_DAY) / 3600;
    int minute = get(Part.MINUTE) != 0 ? get(Part.MINUTE) : get(Part.SECOND_OF_DAY) / 60 % 60;
    int second = get(Part.SECOND) != 0 ? get(Part.SECOND) : get(Part.SECOND_OF_DAY) % 60;
    long micros = get(Part.MILLIS) * 1000L + get(Part.MICROS);
    if (twelveHour) {
      if (hour < 1 || hour > 12) {
        throw badFormat("hour \"" + hour + "\" is invalid for the 12-hour clock");
      }
      hour = hour % 12 + 12 * get(Part.AFTERNOON);
    }
    try {
      return LocalTime.of(hour, minute, second, Math.toIntExact(micros * 1000)).toNanoOfDay()
          / 1000;
    } catch (DateTimeException | ArithmeticException e) {
      throw overflow();
    }
  }

  private SqlException badValue(Item item) {
    return badFormat(
        "invalid value \""
            + text.substring(at, Math.min(text.length(), at + item.keyword().length()))
            + "\" for \""
            + item.text()
            + "\"");
  }

  private static SqlException badFormat(String message) {
    return new SqlException(SqlState.INVALID_DATETIME_FORMAT, message);
  }

  private SqlException overflow() {
    return new SqlException(
        SqlState.DATETIME_FIELD_OVERFLOW, "date/time field value out of range: \"" + text + "\"");
  }
}
