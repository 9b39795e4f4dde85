package turntable.sql.schema;

import turntable.sql.SqlException;
import turntable.sql.SqlState;

/**
 * Oids for what belongs to an entry but is none itself, such as a table's row type and its CHECK
 * constraints. While both fit, such an oid holds the entry's id and a number.
 */
public final class ObjectIds {
  public static final long TYPE_CATALOG = 1247;
  public static final long CLASS_CATALOG = 1259;
  public static final long NAMESPACE_CATALOG = 2615;

  /** Lower ids are those of built-in objects. */
  public static final long FIRST_STORED = 16_384;

  private static final long PACKED = 1L << 31;
  private static final int NUMBER_BITS = 7;
  private static final int ARRAY_NUMBER = (1 << NUMBER_BITS) - 1;
  private static final long END_OF_SMALL_IDS = PACKED >> NUMBER_BITS;

  /** The types of an entry with a larger id are in two ranges of this size. */
  private static final long END_OF_IDS = 1L << 29;

  private static final long ROW_TYPES = 2 * END_OF_IDS;
  private static final long ARRAY_TYPES = 3 * END_OF_IDS;

  private ObjectIds() {}

  public static void requireUsable(long entryId) {
    if (entryId >= END_OF_IDS) {
      throw new SqlException(
              SqlState.PROGRAM_LIMIT_EXCEEDED, "this cluster has used up its object ids")
          .with('H', "Restore a pg_dump of it into a new cluster.");
    }
  }

  public static boolean fits(long entryId, int number) {
    return number <= ARRAY_NUMBER && entryId < END_OF_SMALL_IDS;
  }

  /** For an id and a number that {@link #fits fit}. */
  public static long packed(long entryId, int number) {
    return PACKED | (entryId << NUMBER_BITS) | number;
  }

  /** One of the oids that nothing else has, since entries with small ids do not need them. */
  public static long spare(long choice) {
    return ROW_TYPES + Math.floorMod(choice, END_OF_SMALL_IDS);
  }

  public static boolean isSpare(long oid) {
    return spare(oid) == oid;
  }

  /** The id of the entry that has this oid, or whose type or packed part has it. */
  public static long relationOf(long oid) {
    return oid >= PACKED
        ? (oid - PACKED) >> NUMBER_BITS
        : oid >= ROW_TYPES ? oid % END_OF_IDS : oid;
  }

  /** Also the oid of a view's rule. */
  public static long rowType(long entryId) {
    return fits(entryId, 0) ? packed(entryId, 0) : ROW_TYPES + entryId;
  }

  /** The type of an array of what this entry defines. */
  public static long arrayType(long entryId) {
    return fits(entryId, ARRAY_NUMBER) ? packed(entryId, ARRAY_NUMBER) : ARRAY_TYPES + entryId;
  }
}
