package turntable.sql.type;

/** The changes of a column's type for which PostgreSQL leaves the rows as they are. */
public final class Widening {
  private Widening() {}

  public static boolean keepsRows(SqlType from, SqlType to) {
    if (from.equals(to)) {
      return true;
    }
    if (from.array() || to.array() || to.isDomain()) {
      return false;
    }
    if (from.kind() != to.kind()) {
      return lengthens(from.plain(), to);
    }
    return !to.hasModifier()
        || switch (to.kind()) {
          case NUMERIC -> isNoNarrower(from, to) && from.scale() == to.scale();
          case VARCHAR, TIME, TIMESTAMP, TIMESTAMPTZ -> isNoNarrower(from, to);
          default -> false;
        };
  }

  /** Whether the change only allows longer texts. */
  public static boolean lengthens(SqlType from, SqlType to) {
    return isPlainText(from) && isPlainText(to) && isNoNarrower(from, to);
  }

  private static boolean isNoNarrower(SqlType from, SqlType to) {
    return !to.hasModifier() || (from.hasModifier() && to.typmod() >= from.typmod());
  }

  private static boolean isPlainText(SqlType type) {
    return (type.kind() == TypeKind.TEXT || type.kind() == TypeKind.VARCHAR)
        && !type.array()
        && !type.isDomain();
  }
}
