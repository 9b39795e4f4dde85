package turntable.catalog.api;

/**
 * A run of tenures, each of which ended only because its writer took one holder's locks away. All
 * other locks last from one to the next. They have consecutive numbers, so a {@link LockTrace}
 * shows its lineage. A tenure without the mark, as earlier releases make them, stands alone.
 */
public final class Lineage {
  private static final long MARK = 1L << 62;

  /** Enough for all the clients of one proxy. */
  private static final int LENGTH = 1 << 13;

  private Lineage() {}

  /** The first tenure of a new one. */
  public static long begin(IdSource ids) {
    return MARK | ((ids.range(2L * LENGTH) + LENGTH) & -LENGTH);
  }

  /** How many tenures came before this one. */
  public static int rank(long tenure) {
    return tenure >= MARK ? (int) (tenure % LENGTH) : 0;
  }

  public static boolean isShared(long one, long other) {
    return one - rank(one) == other - rank(other);
  }
}
