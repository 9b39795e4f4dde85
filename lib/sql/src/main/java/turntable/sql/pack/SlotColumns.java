package turntable.sql.pack;

import turntable.sql.plan.Source;

/** Names the columns of a slot for Spark, which ignores case and cannot tell duplicates apart. */
public final class SlotColumns {
  private SlotColumns() {}

  /** A plain lower-case name is kept the first time. Any other is named by its position. */
  public static String name(Source source, int field) {
    String name = source.names().get(field);
    return isPlain(name) && source.names().indexOf(name) == field ? name : "#" + field;
  }

  /** Whether the name needs no backticks. */
  public static boolean isPlain(String name) {
    for (int i = 0; i < name.length(); i++) {
      char c = name.charAt(i);
      if (!((c >= 'a' && c <= 'z') || c == '_' || (i > 0 && c >= '0' && c <= '9'))) {
        return false;
      }
    }
    return !name.isEmpty();
  }
}
