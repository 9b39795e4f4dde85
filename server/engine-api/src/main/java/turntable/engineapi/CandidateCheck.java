package turntable.engineapi;

import turntable.net.Method;
import turntable.sql.schema.Definition;

/**
 * Asks any engine node to check, for about a second, the rows that have been written since an index
 * became a candidate.
 *
 * @param head the table's version at {@code position}
 */
public record CandidateCheck(
    long tableId,
    long head,
    long position,
    Definition.Table table,
    Definition.Index index,
    boolean unique,
    Reached from) {
  public static final Method<CandidateCheck, Reached> METHOD =
      Method.of("engine.checkCandidate", CandidateCheck.class, Reached.class);

  /** All the versions through this one are sound, and so many rows of the next. */
  public record Reached(long version, long rows) {
    /** The whole table must be checked. */
    public static final Reached NOWHERE = new Reached(-1, 0);
  }
}
