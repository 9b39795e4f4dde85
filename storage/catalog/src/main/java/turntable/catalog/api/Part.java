package turntable.catalog.api;

import org.jspecify.annotations.Nullable;

/**
 * One table's share of a commit, as its writer sealed it.
 *
 * @param computedEpoch the oldest epoch that any of the work was computed under
 * @param definedAt the schema version that it was planned on; 0 for a table that this commit
 *     creates
 * @param baseVersion the table's committed version through which the writer has validated it
 * @param chain the writer's run of parts on this table, or 0 for none
 * @param link its number in the chain, from 0; it commits only if the one before did
 * @param keys hashes of the row ids and keys written or locked; null if too many, and then the base
 *     must be the head
 * @param oldestFilePosition the least position in the name of any file that it adds, or
 *     Long.MAX_VALUE
 * @param operation what turntable.commits shows, such as {@code insert}
 * @param shape a hash of the statement's shape, for the audit trail
 */
public record Part(
    long tableId,
    Engine engine,
    long epoch,
    long computedEpoch,
    long definedAt,
    long baseVersion,
    long chain,
    long link,
    long @Nullable [] keys,
    long oldestFilePosition,
    long rowDelta,
    String operation,
    long shape,
    byte[] change) {
  private static final int EMPTYING_BYTES = 64;

  /** Whether it holds nothing but the emptying of its table, which takes a few bytes. */
  public boolean onlyEmpties() {
    return operation.equals("truncate") && change.length <= EMPTYING_BYTES;
  }

  /** Whether it only deletes or locks rows, or else leaves fewer. */
  boolean cannotFillDisks() {
    return rowDelta < 0 || onlyEmpties() || operation.equals("delete") || operation.equals("lock");
  }

  public Part withChange(byte[] other) {
    return new Part(
        tableId,
        engine,
        epoch,
        computedEpoch,
        definedAt,
        baseVersion,
        chain,
        link,
        keys,
        oldestFilePosition,
        rowDelta,
        operation,
        shape,
        other);
  }
}
