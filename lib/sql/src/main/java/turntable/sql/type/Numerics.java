package turntable.sql.type;

import java.math.BigDecimal;
import java.math.RoundingMode;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.memory.Effort;

/** The limits, order and text of numerics. A value is a BigDecimal or a {@link NonFinite}. */
public final class Numerics {
  public static final int MAX_INTEGER_DIGITS = 131_072;
  public static final int MAX_SCALE = 16_383;

  private static final int LONG_DIGITS = 2000;

  private Numerics() {}

  public static int compare(Object left, Object right) {
    if (left instanceof BigDecimal a && right instanceof BigDecimal b) {
      return a.compareTo(b);
    }
    return Floats.compare(signOrSpecial(left), signOrSpecial(right));
  }

  /** A double that behaves as the value does in any operation with a non-finite operand. */
  public static double signOrSpecial(Object value) {
    return value instanceof NonFinite special ? special.toDouble() : ((BigDecimal) value).signum();
  }

  public static String toText(Object value) {
    if (value instanceof BigDecimal number) {
      pauseIfLong(number);
      return number.toPlainString();
    }
    return Double.toString(signOrSpecial(value));
  }

  public static Object parse(String text) {
    String number = Texts.trim(text);
    if (!isDecimal(number)) {
      NonFinite special = NonFinite.parse(number);
      if (special == null) {
        throw Wire.badText(TypeKind.NUMERIC, text);
      }
      return special;
    }
    // Checked first, as parsing takes time quadratic in the digits.
    if (number.length() > 2 * MAX_INTEGER_DIGITS) {
      throw overflow();
    }
    try {
      return checked(new BigDecimal(number));
    } catch (NumberFormatException e) {
      throw overflow();
    }
  }

  /** Whether the text is a sign, digits with at most one point, and an optional exponent. */
  static boolean isDecimal(String text) {
    int start = skipSign(text, 0);
    int end = skipDigits(text, start);
    int digits = end - start;
    if (text.startsWith(".", end)) {
      end = skipDigits(text, end + 1);
      digits = end - start - 1;
    }
    if (digits == 0 || end == text.length()) {
      return digits > 0;
    }
    int exponent = skipSign(text, end + 1);
    return (text.charAt(end) | ' ') == 'e'
        && exponent < text.length()
        && skipDigits(text, exponent) == text.length();
  }

  private static int skipSign(String text, int at) {
    return text.startsWith("-", at) || text.startsWith("+", at) ? at + 1 : at;
  }

  private static int skipDigits(String text, int start) {
    int at = start;
    while (at < text.length() && Texts.isDigit(text.charAt(at))) {
      at++;
    }
    return at;
  }

  /** Refuses a number that numeric cannot hold, and removes a negative scale. */
  public static BigDecimal checked(BigDecimal value) {
    if (value.scale() > MAX_SCALE
        || (value.signum() != 0 && (long) value.precision() - value.scale() > MAX_INTEGER_DIGITS)) {
      throw overflow();
    }
    pauseIfLong(value);
    return value.scale() < 0 ? value.setScale(0) : value;
  }

  /** Anything that is done with so many digits takes milliseconds. */
  private static void pauseIfLong(BigDecimal value) {
    if ((long) value.precision() + Math.abs((long) value.scale()) > LONG_DIGITS) {
      Effort.pause();
    }
  }

  public static SqlException overflow() {
    return new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "value overflows numeric format");
  }

  /** Rounds to the type's scale, and refuses what exceeds its precision. */
  public static Object fit(Object value, SqlType type) {
    if (!type.hasModifier() || value == NonFinite.NAN) {
      return value;
    }
    String problem = "cannot hold an infinite value.";
    if (value instanceof BigDecimal number) {
      BigDecimal rounded = number.setScale(type.scale(), RoundingMode.HALF_UP);
      if (rounded.precision() <= type.precision()) {
        return rounded;
      }
      int digits = type.precision() - type.scale();
      problem =
          "must round to an absolute value less than "
              + (digits == 0 ? "1." : "10^" + digits + ".");
    }
    throw new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "numeric field overflow")
        .with(
            'D',
            "A field with precision "
                + type.precision()
                + ", scale "
                + type.scale()
                + " "
                + problem);
  }
}
