package turntable.sql.type;

import java.math.BigInteger;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.type.DateTimeTokens.Shape;
import turntable.sql.type.DateTimeTokens.Token;

/** Reads dates, times and timestamps in every form that PostgreSQL does with DateStyle ISO, MDY. */
final class DateTimeParser {
  private static final int UNSET = Integer.MIN_VALUE;
  private static final int MAX_OFFSET_HOURS = 15;
  private static final Pattern OFFSET =
      Pattern.compile("[+-]([+-]?[0-9]+)?(?::([+-]?[0-9]+)?(?::([+-]?[0-9]+)?)?)?");

  /** The words that may each come once, and never before a date with separators. */
  private enum Mark {
    WEEKDAY,
    MERIDIEM,
    ERA,
    SPECIAL
  }

  private final Set<Mark> marks = EnumSet.noneOf(Mark.class);
  private final String text;
  private final TypeKind kind;
  private final Environment environment;
  private int year = UNSET;
  private int month = UNSET;
  private int day = UNSET;
  private long time = UNSET;

  /** The hour before a leap second or a rounded fraction carries into it. */
  private int writtenHour = UNSET;

  private @Nullable ZoneId zone;
  private @Nullable Long special;

  /** The fraction of a second, which any later one replaces. */
  private long fraction;

  private boolean dateAllowed;
  private boolean dottedDateAllowed;
  private boolean zoneNeedsDate;
  private boolean zoneIsWord;
  private boolean julian;
  private boolean shortYear;
  private boolean namedMonth;
  private boolean dayIsOfYear;
  private boolean beforeChrist;
  private String meridiem = "";
  private boolean afterT;

  /** Has too many minutes or seconds, which in a timestamp carry over. */
  private boolean overfull;

  /** A word such as J or T, which says what the next number is. */
  private String label = "";

  private DateTimeParser(String text, TypeKind kind, Environment environment) {
    this.text = text;
    this.kind = kind;
    this.environment = environment;
  }

  static long parse(String text, TypeKind kind, Environment environment) {
    DateTimeParser parser = new DateTimeParser(text, kind, environment);
    List<Token> tokens = DateTimeTokens.split(text, kind);
    // A time may start with a date only if a clock comes next, or a zone's name last.
    boolean zoneLast = tokens.size() > 1 && tokens.getLast().shape() == Shape.JOINED;
    parser.dateAllowed =
        kind != TypeKind.TIME
            || zoneLast
            || (tokens.size() > 1 && tokens.get(1).shape() == Shape.CLOCK);
    parser.dottedDateAllowed = zoneLast;
    for (Token token : tokens) {
      parser.read(token);
      parser.dateAllowed &= kind != TypeKind.TIME;
      parser.dottedDateAllowed = false;
    }
    return parser.result();
  }

  private void read(Token token) {
    require(!afterT || (token.shape() != Shape.WORD && token.shape() != Shape.SIGNED));
    afterT = token.text().equals("t");
    switch (token.shape()) {
      case CLOCK -> clock(token.text());
      case SIGNED -> offset(token.text());
      case JOINED -> joined(token.text(), takeLabelOfTimestamp());
      case NUMBER -> number(token.text(), takeLabel());
      case WORD -> word(token.text());
    }
  }

  private String takeLabel() {
    String taken = label;
    label = "";
    return taken;
  }

  /** In a time of day a label waits for a number, whatever comes between. */
  private String takeLabelOfTimestamp() {
    return kind == TypeKind.TIME ? "" : takeLabel();
  }

  private void joined(String field, String labelled) {
    int sign = field.indexOf('-');
    if (labelled.equals("j")) {
      String digits = field.replaceFirst("[^0-9].*", "");
      int number = integer(digits);
      offset(field.substring(digits.length()));
      setJulianDay(number);
      setTime(0);
    } else if (labelled.isEmpty() && dateAllowed && (month == UNSET || day == UNSET)) {
      date(field);
    } else if (labelled.isEmpty() && !Texts.isDigit(field.charAt(0))) {
      setZone(Zones.parse(field));
      zoneNeedsDate = Zones.needsDate(field);
    } else {
      require(sign > 0 && time == UNSET && (labelled.isEmpty() || labelled.equals("t")));
      offset(field.substring(sign));
      runTogether(field.substring(0, sign));
    }
  }

  private void date(String field) {
    List<String> numbers = new ArrayList<>();
    // A month's name that came before the field does not change how its numbers are taken.
    namedMonth = false;
    int start = 0;
    while (start < field.length()) {
      boolean digits = Texts.isDigit(field.charAt(start));
      int end = start;
      while (end < field.length()
          && (digits ? Texts.isDigit(field.charAt(end)) : Texts.isLetter(field.charAt(end)))) {
        end++;
      }
      if (digits) {
        numbers.add(field.substring(start, end));
      } else if (end > start) {
        require(month == UNSET);
        month = CalendarNames.month(field.substring(start, end));
        require(month > 0);
        namedMonth = true;
      }
      require(end > start || field.chars().skip(end).anyMatch(Character::isLetterOrDigit));
      // Whatever follows a part is taken for a separator.
      start = end + 1;
    }
    numbers.forEach(this::datePart);
    require(hasDate() && time == UNSET && marks.isEmpty());
    if (zoneIsWord) {
      throw unsupported("a zone's name before the date");
    }
  }

  private void number(String field, String labelled) {
    int point = field.indexOf('.');
    if (!labelled.isEmpty()) {
      labelledNumber(field, labelled);
    } else if (point >= 0 && (kind == TypeKind.TIME ? dottedDateAllowed : !hasPartOfDate())) {
      date(field);
    } else if (kind == TypeKind.TIME
        || point > 2
        || (field.length() >= 6 && (time == UNSET || !hasPartOfDate()))) {
      runTogether(field);
    } else if (point >= 0) {
      require(!hasDate());
      fraction = fraction(field.substring(point));
      datePart(integer(field.substring(0, point)), field.length());
    } else {
      datePart(field);
    }
  }

  private void labelledNumber(String field, String labelled) {
    int point = field.indexOf('.');
    int whole = integer("0" + (point < 0 ? field : field.substring(0, point)));
    switch (labelled) {
      case "t" -> runTogether(field);
      case "j" -> {
        setJulianDay(whole);
        if (point >= 0) {
          setTime((long) (Double.parseDouble("0" + field.substring(point)) * DateTimes.DAY));
        }
      }
      case "y", "m", "d", "h", "mm", "s" -> throw unsupported("a field labelled " + labelled);
      default -> throw badFormat();
    }
  }

  private static long fraction(String fromPoint) {
    return (long) Math.rint(Double.parseDouble("0" + fromPoint) * DateTimes.SECOND);
  }

  private void datePart(String digits) {
    int value = integer(digits);
    if (hasDate()) {
      runTogether(digits);
    } else {
      datePart(value, digits.length());
    }
  }

  /** Gives a number to the first field that it can be, month before day. */
  private void datePart(int value, int length) {
    if (year == UNSET && (day != UNSET || (length > 2 && (month == UNSET || namedMonth)))) {
      year = value;
      shortYear = length <= 2;
    } else if (length == 3 && month == UNSET && value >= 1 && value <= 366) {
      month = 1;
      day = value;
      dayIsOfYear = true;
    } else if (month == UNSET) {
      month = value;
    } else {
      day = value;
    }
  }

  /** A date such as 20240229, or a time such as 1530 or 153059.5. */
  private void runTogether(String field) {
    int length = field.contains(".") ? field.indexOf('.') : field.length();
    if (kind != TypeKind.TIME && !hasDate() && length >= 6 && length == field.length()) {
      require(year == UNSET && month == UNSET);
      year = leadingNumber(field.substring(0, length - 4));
      month = integer(field.substring(length - 4, length - 2));
      day = integer(field.substring(length - 2));
      shortYear = length == 6;
    } else {
      require(length == 4 || length == 6);
      writtenHour = leadingNumber(field.substring(0, 2));
      int minutes = leadingNumber(field.substring(2, 4));
      int seconds = leadingNumber(field.substring(4, length));
      setTime(
          writtenHour * DateTimes.HOUR + minutes * DateTimes.MINUTE + seconds * DateTimes.SECOND);
      fraction = length == field.length() ? fraction : leadingFraction(field.substring(length));
      overfull = minutes > 59 || seconds > 60;
    }
  }

  /** PostgreSQL reads these as far as they are digits, and keeps the low 32 bits. */
  private static int leadingNumber(String field) {
    String digits = field.replaceFirst("^\\+?([0-9]*).*", "0$1");
    return new BigInteger(digits).bitLength() < Long.SIZE ? Integers.wrapped(digits) : -1;
  }

  private static long leadingFraction(String fromPoint) {
    return fraction(fromPoint.replaceFirst("^(\\.[0-9]*).*", "$1"));
  }

  private void clock(String field) {
    require(Set.of("", "t").contains(takeLabelOfTimestamp()));
    long micros = clockMicros(field, this::badFormat, this::overflow);
    checkRange(
        kind == TypeKind.TIME
            ? micros / DateTimes.HOUR <= Integer.MAX_VALUE
            : micros <= DateTimes.DAY);
    fraction = field.contains(".") ? leadingFraction(field.substring(field.indexOf('.'))) : 0;
    setTime(micros - fraction);
    int colon = field.indexOf(':');
    boolean startsAtMinutes = field.contains(".") && colon == field.lastIndexOf(':');
    writtenHour = startsAtMinutes ? 0 : integer(field.substring(0, colon));
  }

  /** Reads h:m, h:m:s or m:s.f, for intervals too. */
  static long clockMicros(
      String field, Supplier<SqlException> badFormat, Supplier<SqlException> overflow) {
    int point = field.indexOf('.');
    String whole = (point < 0 ? field : field.substring(0, point)).replaceAll(":-0+(?![0-9])", ":");
    String[] parts = whole.split(":", -1);
    if (parts.length < 2
        || parts.length > 3
        || whole.indexOf('-') >= 0
        || (point >= 0 && !Numerics.isDecimal("0" + field.substring(point)))) {
      throw badFormat.get();
    }
    try {
      long[] values = new long[3];
      for (int i = 0; i < parts.length; i++) {
        values[point >= 0 ? 3 - parts.length + i : i] =
            parts[i].isEmpty() ? 0 : Long.parseLong(parts[i]);
      }
      if (values[1] > 59 || values[2] > 60) {
        throw overflow.get();
      }
      long fraction = point < 0 ? 0 : fraction(field.substring(point));
      return Math.addExact(
          Math.multiplyExact(values[0], DateTimes.HOUR),
          values[1] * DateTimes.MINUTE + values[2] * DateTimes.SECOND + fraction);
    } catch (ArithmeticException | NumberFormatException e) {
      throw overflow.get();
    }
  }

  private void offset(String field) {
    Matcher parts = OFFSET.matcher(field);
    require(parts.lookingAt());
    boolean allRead = parts.end() == field.length();
    int hours = offsetPart(parts.group(1));
    int minutes = offsetPart(parts.group(2));
    int seconds = offsetPart(parts.group(3));
    if (allRead && field.indexOf(':') < 0 && field.length() > 3) {
      minutes = hours % 100;
      hours /= 100;
    }
    if ((hours | minutes | seconds) < 0
        || hours > MAX_OFFSET_HOURS
        || minutes > 59
        || seconds > 59) {
      throw new SqlException(
          SqlState.INVALID_TIME_ZONE_DISPLACEMENT_VALUE,
          "time zone displacement out of range: \"" + text + "\"");
    }
    require(allRead);
    setZone(
        Zones.fixed(
            (field.startsWith("-") ? -1L : 1L) * (hours * 3600L + minutes * 60L + seconds)));
  }

  private static int offsetPart(@Nullable String number) {
    return number == null ? 0 : (int) Double.parseDouble(number);
  }

  private void word(String word) {
    switch (word) {
      case "t" -> {
        require(kind == TypeKind.TIME || hasDate());
        label = word;
      }
      case "j", "jd", "julian" -> label = "j";
      case "y", "m", "d", "h", "mm", "s", "dow", "doy", "isodow", "isoyear" -> label = word;
      case "at", "on" -> {}
      case "dst" -> throw unsupported("the word " + word);
      case "ad", "bc" -> {
        require(marks.add(Mark.ERA));
        beforeChrist = word.equals("bc");
      }
      case "am", "pm" -> {
        require(marks.add(Mark.MERIDIEM));
        meridiem = word;
      }
      case "infinity" -> setSpecial(DateTimes.INFINITY);
      case "-infinity" -> setSpecial(DateTimes.NEGATIVE_INFINITY);
      case "epoch" -> setSpecial(0);
      case "allballs" -> {
        setTime(0);
        setZone(ZoneOffset.UTC);
      }
      case "today", "tomorrow", "yesterday" -> {
        require(kind != TypeKind.TIME);
        setDate(
            DateTimes.date(now()) + (word.equals("today") ? 0 : word.equals("tomorrow") ? 1 : -1));
      }
      case "now" -> {
        setTime(DateTimes.timeOfDay(now()));
        if (kind != TypeKind.TIME) {
          setDate(DateTimes.date(now()));
          setZone(
              Zones.fixed(
                  DateTimes.offsetAt(environment.transactionTime(), environment.timeZone())));
        }
      }
      default -> name(word);
    }
  }

  private void name(String word) {
    int named = CalendarNames.month(word);
    if (named == 0 && !CalendarNames.isWeekday(word)) {
      setZone(Zones.find(word));
      zoneIsWord = true;
      zoneNeedsDate = Zones.needsDate(word);
      return;
    }
    require(kind != TypeKind.TIME);
    if (named == 0) {
      require(marks.add(Mark.WEEKDAY));
      return;
    }
    if (month != UNSET) {
      // The number that was taken for the month, as in "8 January 1999", was the day.
      require(!namedMonth && day == UNSET && month >= 1 && month <= 31);
      day = month;
    }
    month = named;
    namedMonth = true;
  }

  private long now() {
    return DateTimes.toLocal(environment.transactionTime(), environment.timeZone());
  }

  private long result() {
    require(!afterT);
    if (special != null) {
      if (hasPartOfDate() || time != UNSET) {
        throw unsupported("a date or time beside infinity or epoch");
      }
      return special;
    }
    long clock = timeOfDay();
    if (kind == TypeKind.TIME) {
      if (hasDate()) {
        epochDay();
      }
      checkRange(!overfull && clock <= DateTimes.DAY);
      require(time != UNSET && (hasDate() || !zoneNeedsDate));
      return clock;
    }
    long date = epochDay();
    if (kind == TypeKind.DATE) {
      return DateTimes.checkDate(date);
    }
    return kind == TypeKind.TIMESTAMP
        ? DateTimes.checkTimestamp(DateTimes.midnight(date) + clock)
        : DateTimes.toInstant(date, clock, zone == null ? environment.timeZone() : zone);
  }

  private long timeOfDay() {
    long clock = (time == UNSET ? 0 : time) + fraction;
    if (meridiem.isEmpty()) {
      return clock;
    }
    long hour = writtenHour == UNSET ? clock / DateTimes.HOUR : writtenHour;
    checkRange(hour <= 12);
    return clock + (hour % 12 - hour + (meridiem.equals("pm") ? 12 : 0)) * DateTimes.HOUR;
  }

  private long epochDay() {
    checkRange(julian || year == UNSET || year > 0 || (shortYear && !beforeChrist));
    checkRange(
        (month == UNSET || (month >= 1 && month <= 12))
            && (day == UNSET || dayIsOfYear || (day >= 1 && day <= 31)));
    require(hasDate());
    int fullYear =
        beforeChrist && !julian ? 1 - year : shortYear ? year + (year < 70 ? 2000 : 1900) : year;
    try {
      return dayIsOfYear
          ? wrapped(LocalDate.of(fullYear, 1, 1).toEpochDay() + day - 1)
          : LocalDate.of(fullYear, month, day).toEpochDay();
    } catch (DateTimeException e) {
      throw overflow();
    }
  }

  /** PostgreSQL finds a day of a year by its Julian number, in 32 bits. */
  private static long wrapped(long epochDay) {
    long number = epochDay + DateTimes.JULIAN_EPOCH;
    return number < 0 ? epochDay : (int) number - DateTimes.JULIAN_EPOCH;
  }

  private boolean hasDate() {
    return year != UNSET && month != UNSET && day != UNSET;
  }

  private boolean hasPartOfDate() {
    return year != UNSET || month != UNSET || day != UNSET;
  }

  private void setDate(long epochDay) {
    require(year == UNSET && month == UNSET);
    LocalDate date = LocalDate.ofEpochDay(epochDay);
    year = date.getYear();
    month = date.getMonthValue();
    day = date.getDayOfMonth();
  }

  private void setJulianDay(int number) {
    setDate(number - DateTimes.JULIAN_EPOCH);
    julian = true;
  }

  private void setSpecial(long value) {
    require(kind != TypeKind.TIME && marks.add(Mark.SPECIAL));
    special = value;
  }

  private void setTime(long micros) {
    require(time == UNSET);
    time = micros;
  }

  private void setZone(@Nullable ZoneId found) {
    require(zone == null && found != null);
    zone = found;
  }

  private int integer(String digits) {
    require(!digits.isEmpty() && digits.chars().allMatch(Texts::isDigit));
    try {
      return Integer.parseInt(digits);
    } catch (NumberFormatException e) {
      throw overflow();
    }
  }

  private void require(boolean wellFormed) {
    if (!wellFormed) {
      throw badFormat();
    }
  }

  private void checkRange(boolean inRange) {
    if (!inRange) {
      throw overflow();
    }
  }

  private SqlException unsupported(String what) {
    return SqlException.unsupported(what + ", in \"" + text + "\",");
  }

  private SqlException badFormat() {
    return DateTimeTokens.badFormat(text, kind);
  }

  private SqlException overflow() {
    return new SqlException(
        SqlState.DATETIME_FIELD_OVERFLOW, "date/time field value out of range: \"" + text + "\"");
  }
}
