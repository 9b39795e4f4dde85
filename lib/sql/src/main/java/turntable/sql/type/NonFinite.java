package turntable.sql.type;

import org.jspecify.annotations.Nullable;

/** The numeric values that a BigDecimal cannot hold, in sort order. */
public enum NonFinite {
  NEGATIVE_INFINITY,
  POSITIVE_INFINITY,
  NAN;

  /** The value of a double that is not finite. */
  public static NonFinite of(double value) {
    return Double.isNaN(value) ? NAN : value > 0 ? POSITIVE_INFINITY : NEGATIVE_INFINITY;
  }

  static @Nullable NonFinite parse(String word) {
    return switch (Texts.lower(word)) {
      case "nan" -> NAN;
      case "inf", "+inf", "infinity", "+infinity" -> POSITIVE_INFINITY;
      case "-inf", "-infinity" -> NEGATIVE_INFINITY;
      default -> null;
    };
  }

  public double toDouble() {
    return switch (this) {
      case NEGATIVE_INFINITY -> Double.NEGATIVE_INFINITY;
      case POSITIVE_INFINITY -> Double.POSITIVE_INFINITY;
      case NAN -> Double.NaN;
    };
  }
}
