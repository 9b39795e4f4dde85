package turntable.sql.type;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.List;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/** The order and text of floats. */
public final class Floats {
  private static final BigDecimal HALF = new BigDecimal("0.5");
  private static final double LEAST_PLAIN = 0.002;
  private static final double BEYOND_PLAIN = 999_999;

  private Floats() {}

  /** NaN equals itself and is above everything else; the two zeros are equal. */
  public static int compare(double left, double right) {
    return left == right ? 0 : Double.compare(left, right);
  }

  /** The shortest text that reads back as the same float4 or float8. */
  public static String toText(double value, TypeKind kind) {
    if (!Double.isFinite(value)) {
      return Double.toString(value);
    }
    if (value == 0) {
      return 1 / value < 0 ? "-0" : "0";
    }
    boolean single = kind == TypeKind.FLOAT4;
    // Here the JDK has the same digits and no exponent, but a whole number ends in ".0".
    if (Math.abs(value) >= LEAST_PLAIN && Math.abs(value) < BEYOND_PLAIN) {
      String text = single ? Float.toString((float) value) : Double.toString(value);
      return text.endsWith(".0") ? text.substring(0, text.length() - 2) : text;
    }
    BigDecimal decimal = shortest(Math.abs(value), single).stripTrailingZeros();
    int exponent = decimal.precision() - decimal.scale() - 1;
    String sign = value < 0 ? "-" : "";
    if (exponent >= -4 && exponent < (single ? 6 : 15)) {
      return sign + decimal.toPlainString();
    }
    return sign
        + decimal.movePointLeft(exponent).stripTrailingZeros().toPlainString()
        + exponentText(exponent);
  }

  /** An exponent as C prints it, such as {@code e+05}. */
  public static String exponentText(int exponent) {
    return (exponent < 0 ? "e-" : "e+") + (Math.abs(exponent) < 10 ? "0" : "") + Math.abs(exponent);
  }

  /**
   * The JDK's digits differ from PostgreSQL's in two ranges. It never gives just one digit, which
   * matters for subnormals, and for large values it may give a number exactly halfway to the next
   * float, which PostgreSQL avoids.
   */
  private static BigDecimal shortest(double value, boolean single) {
    if (single
        ? value >= Float.MIN_NORMAL && value < 0x1p23
        : value >= Double.MIN_NORMAL && value < 0x1p52) {
      return new BigDecimal(single ? Float.toString((float) value) : Double.toString(value));
    }
    BigDecimal exact = new BigDecimal(value);
    BigDecimal low =
        exact
            .add(new BigDecimal(single ? Math.nextDown((float) value) : Math.nextDown(value)))
            .multiply(HALF);
    BigDecimal high =
        exact.add(
            new BigDecimal(single ? Math.ulp((float) value) : Math.ulp(value)).multiply(HALF));
    for (int digits = 1; ; digits++) {
      for (RoundingMode mode : List.of(RoundingMode.HALF_EVEN, RoundingMode.UP)) {
        BigDecimal candidate = exact.round(new MathContext(digits, mode));
        if (candidate.compareTo(low) > 0 && candidate.compareTo(high) < 0) {
          return candidate;
        }
      }
    }
  }

  public static SqlException overflow() {
    return new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "value out of range: overflow");
  }

  public static SqlException underflow() {
    return new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "value out of range: underflow");
  }

  /** Parses a float4 or a float8, refusing a number too large or too small for it. */
  public static double parse(String text, TypeKind kind) {
    String number = Texts.trim(text);
    if (!Numerics.isDecimal(number)) {
      return parseUnusual(text, kind);
    }
    double value = kind == TypeKind.FLOAT4 ? Float.parseFloat(number) : Double.parseDouble(number);
    if (Double.isInfinite(value)
        || (value == 0
            && number.chars().takeWhile(c -> !Texts.isLetter(c)).anyMatch(c -> c > '0'))) {
      throw new SqlException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "\"" + text + "\" is out of range for type " + Types.displayName(SqlType.of(kind)));
    }
    return value;
  }

  private static double parseUnusual(String text, TypeKind kind) {
    String word = Texts.lower(Texts.trim(text));
    if (word.matches("[+-]?0x([0-9a-f]+\\.?[0-9a-f]*|\\.[0-9a-f]+)(p[+-]?[0-9]+)?")) {
      String hex = word.contains("p") ? word : word + "p0";
      return kind == TypeKind.FLOAT4 ? Float.parseFloat(hex) : Double.parseDouble(hex);
    }
    NonFinite special =
        NonFinite.parse(word.endsWith("nan") ? word.replaceFirst("^[+-]", "") : word);
    if (special == null) {
      throw Wire.badText(kind, text);
    }
    return special.toDouble();
  }
}
