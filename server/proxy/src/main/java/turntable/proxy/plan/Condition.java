package turntable.proxy.plan;

/**
 * What is out of the ordinary about one run of a plan. Each {@link Shortcut} lists those that it
 * allows, so a new one turns them all off until it is listed.
 */
public enum Condition {
  TRACED,
  /** EXPLAIN ANALYZE waits for the engines' account of it. */
  PROFILED,
  RESULT_CACHE_OFF,
  FORCED_ENGINE,
  TEMPORARY_SCHEMA,
  ADVISORY_LOCKS,
  /** Its transaction is REPEATABLE READ or SERIALIZABLE. */
  REPEATABLE,
  READ_ONLY,
  /** It reads as of a time, or at another transaction's snapshot. */
  PAST,
  /** Its transaction has read, drawn, locked or changed something, or has a savepoint. */
  EARLIER_WORK,
  SCHEMA_CHANGES,
  /** It reads through its transaction or a kept view, and not the committed versions alone. */
  OWN_VIEW,
  /** It reads the snapshot of the statement whose stable function it is in. */
  CALLERS_SNAPSHOT,
  /** It is an insert that was bound to a table, and cannot be planned again. */
  LOAD,
  /** It must see the newest rows, whatever its transaction's snapshot. */
  NEWEST_ROWS,
  /** One of its tables has every statement compared on both engines. */
  VERIFIED_TABLE,
  /** A routine takes its rows, as values. */
  FOR_ROUTINE,
  /** Its caller keeps the rows that came before a failure. */
  WATCHED_ROWS,
  /** No row of it has been asked for yet. */
  UNFETCHED
}
