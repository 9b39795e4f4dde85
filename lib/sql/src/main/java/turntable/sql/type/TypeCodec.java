package turntable.sql.type;

/** One type's order and wire forms. No method takes a NULL. Bad input throws SqlException. */
public interface TypeCodec {
  /** Orders as PostgreSQL does under the C collation. */
  int compare(Object left, Object right);

  /**
   * Hashes so that values which compare equal, such as 1.0 and 1.00, agree. Indexes store it, so a
   * change must give them a new form.
   */
  long hash(Object value);

  /**
   * As {@link #hash}, but the same in every release, since older indexes and the catalog store it.
   * Long numbers that differ can share it.
   */
  default long lastingHash(Object value) {
    return hash(value);
  }

  String toText(Object value, Environment environment);

  /** Parses, then applies the type modifier as an assignment would. */
  Object fromText(String text, Environment environment);

  byte[] toBinary(Object value);

  /** As toText, for a value that is held unboxed: a Long, or a numeric's unscaled digits. */
  default void writeText(long value, int scale, Environment environment, WireBuffer out) {
    out.add(toText(value, environment));
  }

  /** As toBinary, for a value that is held unboxed. */
  default void writeBinary(long value, int scale, WireBuffer out) {
    out.add(toBinary(value));
  }

  Object fromBinary(byte[] bytes);
}
