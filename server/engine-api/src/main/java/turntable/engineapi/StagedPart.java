package turntable.engineapi;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one statement of an open transaction did to a table. The proxy holds it, and any writer can
 * validate it.
 *
 * @param epoch the oldest that it was computed under
 * @param baseVersion the table's committed version that it is known to be right for, at {@code
 *     basePosition}
 * @param change in the table format; empty for none
 * @param expectations each key that it lists, with the stamp that it found there
 * @param grant null if it took no locks, as the transaction had the table to itself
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
    long shape,
    @Nullable Grant grant) {
  /** The operation of a statement that only locks. */
  public static final String LOCK = "lock";

  /** The operation of statements of several kinds. */
  public static final String MIXED = "transaction";

  private static final byte[] NO_BYTES = {};
  private static final int OVERHEAD_BYTES = 512;

  public enum Kind {
    /** Its expectations list the keys that it writes. */
    ROWS,

    /** It writes too many keys to list. */
    BULK,

    /** It changes nothing. */
    LOCKS,

    /** It was made under a table lock, or in a new table. */
    ALONE,

    /** As ALONE, and the table is emptied before its change applies. */
    REPLACE
  }

  /** The part that empties a locked table. */
  public static StagedPart truncation(long id, long epoch) {
    return new StagedPart(
        id, Kind.REPLACE, epoch, 0, 0, NO_BYTES, NO_BYTES, 0, "truncate", 0, null);
  }

  public static StagedPart ofLocks(long id, long epoch, long baseVersion, long basePosition) {
    return new StagedPart(
        id, Kind.LOCKS, epoch, baseVersion, basePosition, NO_BYTES, NO_BYTES, 0, LOCK, 0, null);
  }

  public StagedPart with(Grant locks) {
    return new StagedPart(
        id,
        kind,
        epoch,
        baseVersion,
        basePosition,
        change,
        expectations,
        rowDelta,
        operation,
        shape,
        locks);
  }

  /** Leaves out all that is not needed to grant its locks again. */
  public StagedPart locksOnly() {
    return new StagedPart(
        id,
        kind,
        epoch,
        baseVersion,
        basePosition,
        kind == Kind.BULK ? change : NO_BYTES,
        NO_BYTES,
        rowDelta,
        operation,
        shape,
        grant);
  }

  /** What the parts did together. Locks are named only if nothing else was done. */
  public static String operationOf(List<StagedPart> parts) {
    String all = LOCK;
    for (StagedPart part : parts) {
      if (!part.operation().equals(LOCK)) {
        all = all.equals(LOCK) || all.equals(part.operation()) ? part.operation() : MIXED;
      }
    }
    return all;
  }

  public long bytes() {
    return (long) change.length
        + expectations.length
        + (grant == null ? 0 : grant.keys().length)
        + OVERHEAD_BYTES;
  }
}
