package turntable.sql.type;

import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.EnumSet;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.type.DateTimeTokens.Shape;
import turntable.sql.type.DateTimeTokens.Token;

/**
 * Reads intervals in PostgreSQL's, SQL's and ISO 8601's forms. A fraction spills into smaller
 * fields.
 */
final class IntervalParser {
  private static final Pattern ISO_FORM = Pattern.compile("P[-+.:\\w]+");
  private static final Pattern ISO_PART = Pattern.compile("\\G(?:T|(-?[0-9.]+)([YMWDHS]))");
  private static final Pattern ISO_CLOCK_FORM =
      Pattern.compile("P([0-9]+)-([0-9]+)-([0-9]+)(?:T([0-9]+):([0-9]+):([0-9.]+))?");
  private static final Pattern YEARS_MONTHS = Pattern.compile("([+-]?)([0-9]+)-(-?[0-9]+)?");

  private final String text;
  private final boolean iso;
  private final Set<TimeField> seen = EnumSet.noneOf(TimeField.class);
  private int years;
  private int months;
  private int days;
  private long micros;

  private IntervalParser(String text) {
    this.text = text;
    iso = ISO_FORM.matcher(text).matches();
  }

  static Interval parse(String text, IntervalModifier modifier) {
    IntervalParser parser = new IntervalParser(text);
    try {
      if (parser.iso) {
        parser.readIso();
      } else {
        parser.readFields(modifier);
      }
    } catch (ArithmeticException e) {
      throw parser.overflow();
    }
    if (parser.seen.isEmpty() && !parser.iso) {
      throw parser.badFormat();
    }
    long months = parser.years * 12L + parser.months;
    if (months != (int) months) {
      throw DateTimes.outOfRange("interval");
    }
    return new Interval((int) months, parser.days, parser.micros);
  }

  /** Reads from the right, so that a unit is known before its number. */
  private void readFields(IntervalModifier modifier) {
    TimeField unit = TimeField.named(modifier.lastField());
    boolean ago = false;
    for (Token token : DateTimeTokens.split(text, TypeKind.INTERVAL).reversed()) {
      String field = token.text();
      if (field.equals("ago")) {
        ago = true;
        unit = null;
      } else if (token.shape() == Shape.WORD) {
        unit = TimeField.named(field);
        if (unit == null || unit.compareTo(TimeField.TIMEZONE_MINUTE) > 0) {
          throw badFormat();
        }
      } else if (field.contains(":") && !YEARS_MONTHS.matcher(field).lookingAt()) {
        addClock(
            modifier.fields().equals("minute to second")
                ? field.replaceFirst("^([+-]?)([0-9]+:[-0-9]*)$", "$10:$2")
                : field);
        unit = TimeField.DAY;
      } else if (field.lastIndexOf('-') > 0) {
        addYearsAndMonths(field);
        unit = TimeField.MONTH;
      } else {
        if (unit == null) {
          throw badFormat();
        }
        add(field.equals(".") ? "0" : field, unit);
        unit = unit == TimeField.HOUR ? TimeField.DAY : unit;
      }
    }
    if (ago) {
      years = Math.negateExact(years);
      months = Math.negateExact(months);
      days = Math.negateExact(days);
      micros = Math.negateExact(micros);
    }
  }

  private void addClock(String field) {
    if (Texts.isLetter(field.charAt(0))) {
      throw badFormat();
    }
    long length =
        DateTimeParser.clockMicros(
            Texts.isDigit(field.charAt(0)) ? field : field.substring(1),
            this::badFormat,
            Texts.isDigit(field.charAt(0)) ? this::overflow : this::badFormat);
    // As in PostgreSQL 15, this replaces what a fraction of a day after it has spilled.
    micros = field.startsWith("-") ? -length : length;
    EnumSet.range(TimeField.MICROSECOND, TimeField.HOUR).forEach(this::claim);
  }

  private void addYearsAndMonths(String field) {
    Matcher parts = YEARS_MONTHS.matcher(field);
    if (!parts.lookingAt()) {
      throw badFormat();
    }
    BigInteger written = BigInteger.valueOf(new BigInteger(parts.group(2)).longValueExact());
    BigInteger extra = parts.group(3) == null ? BigInteger.ZERO : new BigInteger(parts.group(3));
    if (extra.signum() < 0 || extra.intValueExact() >= 12) {
      throw overflow();
    }
    if (parts.end() < field.length()) {
      throw badFormat();
    }
    add(parts.group(1) + written.multiply(BigInteger.valueOf(12)).add(extra), TimeField.MONTH);
  }

  private void readIso() {
    Matcher clockForm = ISO_CLOCK_FORM.matcher(text);
    String body =
        (clockForm.matches()
                ? clockForm.replaceFirst(
                    clockForm.group(4) == null ? "P$1Y$2M$3D" : "P$1Y$2M$3DT$4H$5M$6S")
                : text)
            .substring(1);
    Matcher part = ISO_PART.matcher(body);
    boolean inTime = false;
    int end = 0;
    while (part.find()) {
      end = part.end();
      String letter = part.group(2);
      if (letter == null) {
        inTime = true;
      } else if ((inTime ? "HMS" : "YMWD").contains(letter)) {
        // A unit may come twice in this form.
        seen.clear();
        add(
            part.group(1),
            !inTime && letter.equals("M")
                ? TimeField.MONTH
                : requireNonNull(TimeField.named(letter)));
      } else {
        throw badFormat();
      }
    }
    if (end < body.length()) {
      if (text.matches("P[-+0-9.a-fA-FpPxX:TYMWHS]+")) {
        throw SqlException.unsupported("the ISO 8601 interval \"" + text + '"');
      }
      throw badFormat();
    }
  }

  private void add(String number, TimeField unit) {
    if (!Numerics.isDecimal(number) || number.chars().anyMatch(Texts::isLetter)) {
      throw badFormat();
    }
    // PostgreSQL reads an ISO number as one float, and any other's fraction by itself.
    BigDecimal value = iso ? new BigDecimal(isoNumber(number)) : new BigDecimal(number);
    long whole = value.toBigInteger().longValueExact();
    double fraction = value.remainder(BigDecimal.ONE).doubleValue();
    switch (unit) {
      case MICROSECOND -> addMicros(whole, fraction, 1);
      case MILLISECOND -> addMicros(whole, fraction, 1000);
      case SECOND -> addMicros(whole, fraction, DateTimes.SECOND);
      case MINUTE -> addMicros(whole, fraction, DateTimes.MINUTE);
      case HOUR -> addMicros(whole, fraction, DateTimes.HOUR);
      case DAY -> {
        addDays(whole, 0, 1);
        addMicros(0, fraction, DateTimes.DAY);
      }
      case WEEK -> addDays(whole, fraction, 7);
      case MONTH -> {
        months = Math.addExact(months, Math.toIntExact(whole));
        addDays(0, fraction, 30);
      }
      case YEAR -> addYears(whole, fraction, 1);
      case DECADE -> addYears(whole, fraction, 10);
      case CENTURY -> addYears(whole, fraction, 100);
      case MILLENNIUM -> addYears(whole, fraction, 1000);
      default -> throw badFormat();
    }
    claim(unit);
    if (unit == TimeField.SECOND && fraction != 0) {
      EnumSet.of(TimeField.MILLISECOND, TimeField.MICROSECOND).forEach(this::claim);
    }
  }

  private double isoNumber(String number) {
    double value = Double.parseDouble(number);
    if (Double.isInfinite(value)) {
      throw badFormat();
    }
    return value;
  }

  private void addMicros(long whole, double fraction, long size) {
    double part = fraction * size;
    long rounded = (long) Math.copySign(Math.ceil(Math.abs(part) - 0.5), part);
    micros = Math.addExact(micros, Math.addExact(Math.multiplyExact(whole, size), rounded));
  }

  private void addDays(long whole, double fraction, int size) {
    double part = fraction * size;
    days = Math.toIntExact(Math.addExact(Math.multiplyExact(whole, size), days + (long) part));
    addMicros(0, part % 1, DateTimes.DAY);
  }

  private void addYears(long whole, double fraction, int size) {
    years = Math.addExact(years, Math.multiplyExact(Math.toIntExact(whole), size));
    months = Math.addExact(months, (int) Math.rint(fraction * size * 12));
  }

  private void claim(TimeField unit) {
    if (!seen.add(unit)) {
      throw badFormat();
    }
  }

  private SqlException badFormat() {
    return DateTimeTokens.badFormat(text, TypeKind.INTERVAL);
  }

  private SqlException overflow() {
    return new SqlException(
        SqlState.INTERVAL_FIELD_OVERFLOW, "interval field value out of range: \"" + text + "\"");
  }
}
