package turntable.proxy.settings;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/**
 * Reads and prints the numbers of settings, with their units. The syntax is C's, as in PostgreSQL.
 */
final class Quantities {
  /** A longer one is too large for any setting, in any unit. */
  private static final Pattern INTEGER =
      Pattern.compile("(?i)\\s*+([+-]?)(?:0x0*([0-9a-f]{1,30})|0+([0-7]{0,30})|([0-9]{1,400}))");

  private static final Pattern REAL =
      Pattern.compile(
          "(?i)\\s*+[+-]?(?:(0x(?:[0-9a-f]++\\.?+[0-9a-f]*+|\\.[0-9a-f]++))(p[+-]?[0-9]++)?"
              + "|(?:[0-9]++\\.?+[0-9]*+|\\.[0-9]++)(?:e[+-]?[0-9]++)?)");
  private static final Pattern ZERO = Pattern.compile("(?i)[-+\\s0x.]*+(?:[ep].*)?");
  private static final Pattern UNIT = Pattern.compile("\\s*+(\\S*+)\\s*+");
  private static final MathContext SHOWN_DIGITS = new MathContext(6, RoundingMode.HALF_EVEN);

  private record Unit(String name, long size) {}

  private static final List<Unit> TIME =
      List.of(
          new Unit("d", 86_400_000_000L),
          new Unit("h", 3_600_000_000L),
          new Unit("min", 60_000_000),
          new Unit("s", 1_000_000),
          new Unit("ms", 1000),
          new Unit("us", 1));
  private static final List<Unit> MEMORY =
      List.of(
          new Unit("TB", 1L << 40),
          new Unit("GB", 1 << 30),
          new Unit("MB", 1 << 20),
          new Unit("kB", 1 << 10),
          new Unit("B", 1));

  /** The units that a setting takes, largest first, and the size of the one that it counts in. */
  private record Scale(List<Unit> units, double base) {
    static Scale of(Kind kind) {
      return switch (kind.unit()) {
        case "" -> new Scale(List.of(), 1);
        case "ms" -> new Scale(TIME, 1000);
        case "kB" -> new Scale(MEMORY, 1 << 10);
        case "8kB" -> new Scale(MEMORY, 8 << 10);
        default -> throw new IllegalArgumentException("no scale for " + kind);
      };
    }

    double factor(int unit) {
      return (double) units.get(unit).size() / base;
    }
  }

  private Quantities() {}

  /** The value as SHOW prints it. */
  static String check(Kind kind, String value) {
    double amount = read(kind, value);
    double max = Double.parseDouble(kind.max());
    // The greatest double stands for no bound, and is listed rounded down.
    if (amount < Double.parseDouble(kind.min()) || (amount > max && max < 1e308)) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "%s is outside the valid range for parameter \"%s\" (%s .. %s)"
              .formatted(
                  (bare(kind, amount) + " " + kind.unit()).strip(),
                  kind.name(),
                  kind.min(),
                  kind.max()));
    }
    Scale scale = Scale.of(kind);
    for (int i = 0; amount > 0 && i < scale.units().size(); i++) {
      if (amount % scale.factor(i) == 0 || i == scale.units().size() - 1) {
        return bare(kind, amount / scale.factor(i)) + scale.units().get(i).name();
      }
    }
    return bare(kind, amount);
  }

  /** The amount in the setting's own unit. */
  static double read(Kind kind, String value) {
    boolean whole = kind.type().equals("integer");
    Matcher integer = INTEGER.matcher(value);
    int end = whole && integer.lookingAt() ? integer.end() : 0;
    double amount;
    if (!whole || (end < value.length() && ".eE".indexOf(value.charAt(end)) >= 0)) {
      Matcher real = REAL.matcher(value);
      end = real.lookingAt() ? real.end() : 0;
      amount = end == 0 || underflows(real) ? Double.NaN : real(real);
    } else {
      amount = end == 0 ? Double.NaN : integer(integer);
    }
    Matcher unit = UNIT.matcher(value).region(end, value.length());
    if (!Double.isFinite(amount) || !unit.matches()) {
      throw Checks.invalid(kind.name(), value);
    }
    if (!unit.group(1).isEmpty()) {
      amount = convert(amount, unit.group(1), kind, value);
    }
    if (whole && Math.rint(amount) != (int) Math.rint(amount)) {
      throw Checks.invalid(kind.name(), value).with('H', "Value exceeds integer range.");
    }
    return whole ? Math.rint(amount) : amount;
  }

  private static double integer(Matcher parts) {
    int group = parts.group(2) != null ? 2 : parts.group(3) != null ? 3 : 4;
    int radix = group == 2 ? 16 : group == 3 ? 8 : 10;
    return new BigInteger(parts.group(1) + "0" + parts.group(group), radix).doubleValue();
  }

  /** Not a number unless the whole text is one. */
  static double real(String text) {
    Matcher parts = REAL.matcher(text);
    return parts.matches() ? real(parts) : Double.NaN;
  }

  private static double real(Matcher parts) {
    boolean lacksExponent = parts.group(1) != null && parts.group(2) == null;
    return Double.parseDouble(parts.group() + (lacksExponent ? "p0" : ""));
  }

  private static boolean underflows(Matcher parts) {
    return Math.abs(real(parts)) < Double.MIN_NORMAL && !ZERO.matcher(parts.group()).matches();
  }

  private static double convert(double amount, String unit, Kind kind, String value) {
    Scale scale = Scale.of(kind);
    List<String> names = scale.units().stream().map(Unit::name).toList();
    int index = names.indexOf(unit);
    if (index < 0) {
      SqlException invalid = Checks.invalid(kind.name(), value);
      throw names.isEmpty()
          ? invalid
          : invalid.with(
              'H',
              "Valid units for this parameter are " + String.join(", ", names.reversed()) + ".");
    }
    double converted = amount * scale.factor(index);
    // A fraction is rounded to the next smaller unit.
    return index + 1 == names.size()
        ? converted
        : Math.rint(converted / scale.factor(index + 1)) * scale.factor(index + 1);
  }

  /** A real is printed as by C's {@code %g}. */
  private static String bare(Kind kind, double amount) {
    if (kind.type().equals("integer")) {
      return Long.toString((long) amount);
    }
    BigDecimal size = new BigDecimal(Math.abs(amount), SHOWN_DIGITS).stripTrailingZeros();
    int exponent = size.precision() - size.scale() - 1;
    return (Math.copySign(1, amount) < 0 ? "-" : "")
        + (exponent >= -4 && exponent < SHOWN_DIGITS.getPrecision()
            ? size.toPlainString()
            : String.format(
                Locale.ROOT,
                "%se%+03d",
                size.scaleByPowerOfTen(-exponent).toPlainString(),
                exponent));
  }
}
