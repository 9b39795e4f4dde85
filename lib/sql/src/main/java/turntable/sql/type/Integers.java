package turntable.sql.type;

import turntable.sql.SqlException;
import turntable.sql.SqlState;

/** The ranges of the integer types. */
public final class Integers {
  private Integers() {}

  public static int width(TypeKind kind) {
    return kind == TypeKind.INT2 ? 2 : kind == TypeKind.INT4 ? 4 : 8;
  }

  public static boolean fits(long value, TypeKind kind) {
    return kind == TypeKind.INT8 || value == (kind == TypeKind.INT2 ? (short) value : (int) value);
  }

  public static long check(long value, TypeKind kind) {
    if (!fits(value, kind)) {
      throw outOfRange(kind);
    }
    return value;
  }

  /** The low 32 bits of a number, which is all that some of PostgreSQL's readers keep. */
  static int wrapped(String digits) {
    return digits.chars().reduce(0, (value, digit) -> 10 * value + digit - '0');
  }

  public static SqlException outOfRange(TypeKind kind) {
    return new SqlException(
        SqlState.NUMERIC_VALUE_OUT_OF_RANGE, Types.displayName(SqlType.of(kind)) + " out of range");
  }
}
