package turntable.catalog.api;

/**
 * The locks that a commit held on one table. The catalog rejects it if a commit under another
 * tenure came after {@code since}, because that one may have held the same locks.
 *
 * @param definedAt the schema version that the locks were granted under
 * @param epoch the oldest epoch that any was granted under
 * @param tenure names an unbroken run of grants, in which no lock was lost. It passes from writer
 *     to writer at a planned flip, and ends at any failure.
 * @param since the position through which the locks are known to have been kept
 * @param beyondRows whether it held a lock that the rows which it writes do not show
 */
public record LockTrace(
    long tableId, long definedAt, long epoch, long tenure, long since, boolean beyondRows) {
  /** For a lone write by key, whose locks guard nothing but the keys that its part lists. */
  public static final long UNCHECKED = Long.MAX_VALUE;
}
