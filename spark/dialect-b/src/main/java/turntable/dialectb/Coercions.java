package turntable.dialectb;

import java.util.List;
import java.util.stream.Collectors;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.pack.SparkType;
import turntable.sql.pack.SparkType.Decimal;
import turntable.sql.pack.SparkType.Simple;

/** Spark's rules for values of different types that meet. */
final class Coercions {
  private Coercions() {}

  static SparkType common(List<Typed> values) {
    SparkType type = Simple.VOID;
    for (Typed value : values) {
      type = wider(type, value.type());
    }
    return type;
  }

  static SparkType wider(SparkType left, SparkType right) {
    if (left.equals(right) || right == Simple.VOID) {
      return left;
    }
    if (left == Simple.VOID) {
      return right;
    }
    if (!isNumber(left) || !isNumber(right)) {
      throw mismatch(left + " and " + right + " have no common type");
    }
    if (isFloating(left) || isFloating(right)) {
      return Simple.DOUBLE;
    }
    if (left instanceof Simple one && right instanceof Simple other) {
      return one.compareTo(other) > 0 ? one : other;
    }
    int whole = Math.max(asDecimal(left).wholeDigits(), asDecimal(right).wholeDigits());
    // Past 38 digits, the fraction gives way.
    int scale =
        Math.min(
            Math.max(asDecimal(left).scale(), asDecimal(right).scale()),
            Decimal.MAX_PRECISION - whole);
    return new Decimal(whole + scale, scale);
  }

  static Decimal asDecimal(SparkType type) {
    return type instanceof Decimal decimal
        ? decimal
        : new Decimal(type == Simple.BIGINT ? 20 : type == Simple.INT ? 10 : 5, 0);
  }

  static boolean isFloating(SparkType type) {
    return type == Simple.FLOAT || type == Simple.DOUBLE;
  }

  static boolean isNumber(SparkType type) {
    return type.isInteger() || type instanceof Decimal || isFloating(type);
  }

  /** A cast that the text need not spell out. */
  static Typed widen(Typed value, SparkType type) {
    if (value.type() != Simple.VOID
        && !value.type().equals(type)
        && !(isNumber(value.type()) && isNumber(type))) {
      throw mismatch("expected " + type + " and found " + value.type());
    }
    return Conversions.cast(value, type);
  }

  static List<Typed> widen(List<Typed> values, SparkType type) {
    return values.stream().map(value -> widen(value, type)).toList();
  }

  /**
   * A decimal that would only gain zeros compares the same as it is, and so stays a bare column.
   */
  static List<Typed> comparable(List<Typed> values) {
    SparkType type = common(values);
    return values.stream()
        .map(value ->
            value.type() instanceof Decimal own
                    && type instanceof Decimal wide
                    && own.scale() <= wide.scale()
                ? value
                : widen(value, type))
        .toList();
  }

  static SqlException mismatch(String problem) {
    return new SqlException(SqlState.DATATYPE_MISMATCH, "engine B: " + problem);
  }

  static SqlException unknownFunction(String name, List<Typed> arguments) {
    return SqlException.unsupported(
        arguments.stream()
            .map(argument -> argument.type().sql())
            .collect(Collectors.joining(", ", name + "(", ") on engine B")));
  }
}
