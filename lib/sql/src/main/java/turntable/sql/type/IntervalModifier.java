package turntable.sql.type;

import java.util.Map;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/**
 * The fields and precision written after {@code interval}, as in {@code day to second(3)}.
 *
 * @param fields in lower case; empty for all
 * @param digits the digits of a second that are kept; -1 when not stated
 */
public record IntervalModifier(String fields, int digits) {
  private static final int ANY_DIGITS = 0xffff;

  /** The bit masks that PostgreSQL keeps in the type modifier, which clients decode. */
  private static final Map<String, Integer> MASKS =
      Map.ofEntries(
          Map.entry("", 0x7fff),
          Map.entry("year", 4),
          Map.entry("month", 2),
          Map.entry("day", 8),
          Map.entry("hour", 0x400),
          Map.entry("minute", 0x800),
          Map.entry("second", 0x1000),
          Map.entry("year to month", 6),
          Map.entry("day to hour", 0x408),
          Map.entry("day to minute", 0xc08),
          Map.entry("day to second", 0x1c08),
          Map.entry("hour to minute", 0xc00),
          Map.entry("hour to second", 0x1c00),
          Map.entry("minute to second", 0x1800));

  public static SqlType type(String fields, int digits) {
    Integer mask = MASKS.get(fields);
    if (mask == null) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "invalid INTERVAL type modifier");
    }
    if (fields.isEmpty() && digits < 0) {
      return SqlType.INTERVAL;
    }
    return new SqlType(
        TypeKind.INTERVAL, (mask << 16) | (digits < 0 ? ANY_DIGITS : Math.min(digits, 6)), false);
  }

  public static IntervalModifier of(int typmod) {
    int digits = typmod & ANY_DIGITS;
    for (Map.Entry<String, Integer> entry : MASKS.entrySet()) {
      if (entry.getValue() == typmod >> 16) {
        return new IntervalModifier(entry.getKey(), digits == ANY_DIGITS ? -1 : digits);
      }
    }
    return new IntervalModifier("", -1);
  }

  /** The smallest field that is kept. */
  String lastField() {
    return fields.isEmpty() ? "second" : fields.substring(fields.lastIndexOf(' ') + 1);
  }

  @Override
  public String toString() {
    return (fields.isEmpty() ? "" : " " + fields) + (digits < 0 ? "" : "(" + digits + ")");
  }
}
