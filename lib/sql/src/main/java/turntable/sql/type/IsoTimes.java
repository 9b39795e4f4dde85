package turntable.sql.type;

import java.time.LocalDate;

/**
 * Reads the form in which programs write dates and timestamps, {@code 2024-01-31 12:34:56.789+01},
 * without making tokens. Anything else, and anything out of range, is left to the full parser.
 */
final class IsoTimes {
  /** No text of this form means the infinite past. */
  static final long NOT_PLAIN = DateTimes.NEGATIVE_INFINITY;

  private static final int DATE_LENGTH = 10;
  private static final int SECONDS_END = 19;
  private static final int MAX_OFFSET_HOURS = 15;

  private IsoTimes() {}

  static long parse(String text, TypeKind kind, Environment environment) {
    long day = kind == TypeKind.TIME ? NOT_PLAIN : day(text);
    if (day == NOT_PLAIN || kind == TypeKind.DATE) {
      return text.length() == DATE_LENGTH ? day : NOT_PLAIN;
    }
    int hour = field(text, DATE_LENGTH, at(text, DATE_LENGTH) == 'T' ? 'T' : ' ', 23);
    int minute = field(text, 13, ':', 59);
    int second = field(text, 16, ':', 59);
    if ((hour | minute | second) < 0) {
      return NOT_PLAIN;
    }
    long local =
        day * DateTimes.DAY
            + hour * DateTimes.HOUR
            + minute * DateTimes.MINUTE
            + second * DateTimes.SECOND;
    int end = SECONDS_END;
    if (at(text, end) == '.' && Texts.isDigit(at(text, end + 1))) {
      end++;
      for (long unit = DateTimes.SECOND / 10;
          unit > 0 && Texts.isDigit(at(text, end));
          unit /= 10) {
        local += (text.charAt(end++) - '0') * unit;
      }
    }
    if (end == text.length()) {
      return kind == TypeKind.TIMESTAMP
          ? local
          : DateTimes.toInstant(local, environment.timeZone());
    }
    long offset = offset(text, end);
    return offset == NOT_PLAIN ? NOT_PLAIN : kind == TypeKind.TIMESTAMP ? local : local - offset;
  }

  private static long day(String text) {
    int century = twoDigits(text, 0);
    int year = twoDigits(text, 2);
    int month = field(text, 4, '-', 12);
    int day = field(text, 7, '-', 31);
    if (century < 1 || year < 0 || month < 1 || day < 1) {
      return NOT_PLAIN;
    }
    LocalDate first = LocalDate.of(100 * century + year, month, 1);
    return day <= first.lengthOfMonth() ? first.toEpochDay() + day - 1 : NOT_PLAIN;
  }

  /** In microseconds east, if it is all the rest of the text. */
  private static long offset(String text, int start) {
    int length = text.length() - start;
    if (length == 1 && at(text, start) == 'Z') {
      return 0;
    }
    boolean west = at(text, start) == '-';
    int hours = field(text, start, west ? '-' : '+', MAX_OFFSET_HOURS);
    int minutes = length == 3 ? 0 : length == 6 ? field(text, start + 3, ':', 59) : -1;
    return (hours | minutes) < 0
        ? NOT_PLAIN
        : (hours * DateTimes.HOUR + minutes * DateTimes.MINUTE) * (west ? -1 : 1);
  }

  /** A separator and two digits; -1 if they are anything else or too large. */
  private static int field(String text, int start, char separator, int max) {
    int value = at(text, start) == separator ? twoDigits(text, start + 1) : -1;
    return value <= max ? value : -1;
  }

  private static int twoDigits(String text, int start) {
    char tens = at(text, start);
    char ones = at(text, start + 1);
    return Texts.isDigit(tens) && Texts.isDigit(ones) ? 10 * (tens - '0') + ones - '0' : -1;
  }

  private static char at(String text, int index) {
    return index < text.length() ? text.charAt(index) : 0;
  }
}
