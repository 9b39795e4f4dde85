package turntable.engineapi;

/**
 * What one statement of an open transaction did to a table. The proxy holds it, and any writer can
 * validate it.
 *
 * @param epoch the oldest that it was computed under
 * @param baseVersion the table's committed version that it is known to be right for, at {@code
 *     basePosition}
 * @param change in the table format; empty for none
 * @param expectations each key that it lists, with the stamp that it found there
 */
public record StagedPart(
    long id,
    Kind kind,
    long epoch,
    long baseVersion,
    long basePosition,
    byte[] change,
    byte[] expectations,
    long rowDelta,
    String operation,
    long shape) {
  /** What must still hold at the commit. */
  public enum Kind {
    /** Its expectations. */
    ROWS,
    /** Its expectations, and that no commit after its base wrote a key that it writes. */
    BULK,
    /** That no commit after its base wrote anything. */
    TABLE_LOCK,
    /** Nothing: it was made under a table lock, or in a new table. */
    ALONE,
    /** Nothing, and the table is emptied before its change applies. */
    REPLACE
  }

  /** The part that empties a locked table. */
  public static StagedPart truncation(long id, long epoch) {
    return new StagedPart(
        id, Kind.REPLACE, epoch, 0, 0, new byte[0], new byte[0], 0, "truncate", 0);
  }
}
