package turntable.catalog.api;

/**
 * Under which tenures a table's locks were last held by commits. See {@link LockTrace}.
 *
 * @param any of all commits
 * @param beyondRows of those that held a lock which the table's history of rows does not show
 */
public record LockHistory(Last any, Last beyondRows) {
  /** The tenure of a commit that left no trace. No writer has it. */
  public static final long NO_TENURE = 0;

  public static final LockHistory EMPTY = new LockHistory(Last.NEVER, Last.NEVER);

  /** The last commit, and the position of the last one before it under any other tenure. */
  public record Last(long tenure, long position, long otherPosition) {
    static final Last NEVER = new Last(NO_TENURE, 0, 0);

    /** Whether a commit under another tenure than {@code own} came after {@code since}. */
    public boolean otherAfter(long own, long since) {
      return (own == tenure ? otherPosition : position) > since;
    }

    Last then(long nextTenure, long nextPosition) {
      return new Last(nextTenure, nextPosition, nextTenure == tenure ? otherPosition : position);
    }
  }

  public LockHistory then(long tenure, long position, boolean heldBeyondRows) {
    return new LockHistory(
        any.then(tenure, position),
        heldBeyondRows ? beyondRows.then(tenure, position) : beyondRows);
  }
}
