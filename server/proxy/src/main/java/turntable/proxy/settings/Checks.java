package turntable.proxy.settings;

import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import turntable.proxy.settings.Parameter.Check;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.pack.FixedZone;
import turntable.sql.type.SqlType;
import turntable.sql.type.Types;

/** The kinds of value that settings take. */
final class Checks {
  private static final Pattern QUANTITY =
      Pattern.compile("\\s*([+-]?[0-9]{1,18}(?:\\.[0-9]{0,18})?)\\s*([A-Za-z]*)\\s*");

  private record Unit(String name, long size) {}

  private static final List<Unit> MILLISECONDS =
      List.of(
          new Unit("d", 86_400_000),
          new Unit("h", 3_600_000),
          new Unit("min", 60_000),
          new Unit("s", 1000),
          new Unit("ms", 1));
  private static final List<Unit> KILOBYTES =
      List.of(
          new Unit("TB", 1 << 30),
          new Unit("GB", 1 << 20),
          new Unit("MB", 1 << 10),
          new Unit("kB", 1));

  static final Check ANY = (_, value) -> value;
  static final Check FIXED =
      (name, _) -> {
        throw new SqlException(
            SqlState.CANT_CHANGE_RUNTIME_PARAM, "parameter \"" + name + "\" cannot be changed");
      };
  static final Check DURATION =
      (name, value) -> show(quantity(name, value, MILLISECONDS), MILLISECONDS);
  static final Check MEMORY = (name, value) -> show(quantity(name, value, KILOBYTES), KILOBYTES);

  /** A bare number counts pages of 8 kB. */
  static final Check PAGES =
      (name, value) ->
          MEMORY.apply(
              name, value.matches("[0-9]{1,9}") ? 8 * Long.parseLong(value) + "kB" : value);

  static final Check COUNT = (name, value) -> Long.toString(quantity(name, value, List.of()));

  private Checks() {}

  static String bool(String name, String value) {
    try {
      return Boolean.TRUE.equals(Types.codec(SqlType.BOOL).fromText(value, FixedZone.UTC))
          ? "on"
          : "off";
    } catch (SqlException _) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "parameter \"" + name + "\" requires a Boolean value");
    }
  }

  static Check oneOf(String... choices) {
    return (name, value) ->
        Stream.of(choices)
            .filter(value::equalsIgnoreCase)
            .findFirst()
            .orElseThrow(() ->
                invalid(name, value)
                    .with('H', "Available values: " + String.join(", ", choices) + "."));
  }

  /** Of the values that PostgreSQL takes, only these are supported. */
  static Check only(Check check, String... supported) {
    return (name, value) -> {
      String checked = check.apply(name, value);
      if (!List.of(supported).contains(checked)) {
        throw unsupported(name, value);
      }
      return checked;
    };
  }

  /** SQL_ASCII asks for no conversion, so it too gets UTF8. */
  static String encoding(String name, String value) {
    return switch (value.toUpperCase(Locale.ROOT).replaceAll("[^A-Z0-9]", "")) {
      case "UTF8", "UNICODE" -> "UTF8";
      case "SQLASCII" -> "SQL_ASCII";
      default -> throw unsupported(name, value);
    };
  }

  static String dateStyle(String name, String value) {
    for (String word : value.split(",", -1)) {
      switch (word.strip().toLowerCase(Locale.ROOT)) {
        case "iso", "mdy", "us", "noneuro", "noneuropean", "default" -> {}
        case "sql", "postgres", "german", "dmy", "ymd", "euro", "european" ->
            throw unsupported(name, value);
        default -> throw invalid(name, value);
      }
    }
    return "ISO, MDY";
  }

  /** Any value above zero asks for the shortest exact text. */
  static String floatDigits(String name, String value) {
    if (!value.matches("[+-]?[0-9]{1,2}")
        || Integer.parseInt(value) > 3
        || Integer.parseInt(value) < -15) {
      throw invalid(name, value);
    }
    if (Integer.parseInt(value) < 1) {
      throw unsupported(name, value);
    }
    return Integer.toString(Integer.parseInt(value));
  }

  static long bytes(String name, String value) {
    return quantity(name, value, KILOBYTES) << 10;
  }

  static long milliseconds(String name, String value) {
    return quantity(name, value, MILLISECONDS);
  }

  static SqlException invalid(String name, String value) {
    return new SqlException(
        SqlState.INVALID_PARAMETER_VALUE,
        "invalid value for parameter \"" + name + "\": \"" + value + "\"");
  }

  private static SqlException unsupported(String name, String value) {
    return SqlException.unsupported(name + " = '" + value + "'");
  }

  private static long quantity(String name, String value, List<Unit> units) {
    Matcher parts = QUANTITY.matcher(value);
    if (!parts.matches()) {
      throw invalid(name, value);
    }
    double size =
        parts.group(2).isEmpty()
            ? 1
            : units.equals(MILLISECONDS) && parts.group(2).equals("us")
                ? 0.001
                : units.stream()
                    .filter(unit -> unit.name().equals(parts.group(2)))
                    .findFirst()
                    .orElseThrow(() -> invalid(name, value))
                    .size();
    double amount = Math.rint(Double.parseDouble(parts.group(1)) * size);
    if (amount < 0 || amount > Integer.MAX_VALUE) {
      throw invalid(name, value);
    }
    return (long) amount;
  }

  private static String show(long amount, List<Unit> units) {
    return amount == 0
        ? "0"
        : units.stream()
            .filter(unit -> amount % unit.size() == 0)
            .map(unit -> amount / unit.size() + unit.name())
            .findFirst()
            .orElseThrow();
  }
}
