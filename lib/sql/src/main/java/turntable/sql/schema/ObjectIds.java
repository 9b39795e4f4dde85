package turntable.sql.schema;

/**
 * Ids for the parts of a table that are not entries, such as CHECK constraints: the table's id and
 * a number, in one oid.
 */
public final class ObjectIds {
  public static final long TYPE_CATALOG = 1247;
  public static final long CLASS_CATALOG = 1259;
  public static final long NAMESPACE_CATALOG = 2615;

  /** Lower ids are those of built-in objects. */
  public static final long FIRST_STORED = 16_384;

  private static final long PART = 1L << 31;
  private static final int NUMBER_BITS = 7;
  private static final int NUMBER_MASK = (1 << NUMBER_BITS) - 1;

  private ObjectIds() {}

  /** Zero, which names nothing, when the two do not fit. */
  public static long part(long relationId, int number) {
    return number > NUMBER_MASK || relationId >= (PART >> NUMBER_BITS)
        ? 0
        : PART | (relationId << NUMBER_BITS) | number;
  }

  public static long relationOf(long oid) {
    return (oid & PART) == 0 ? oid : (oid - PART) >> NUMBER_BITS;
  }

  /** The type of an array of what this entry defines. */
  public static long arrayType(long entryId) {
    return part(entryId, NUMBER_MASK);
  }
}
