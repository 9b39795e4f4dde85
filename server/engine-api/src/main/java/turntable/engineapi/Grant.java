package turntable.engineapi;

/**
 * The locks that one statement left its transaction with. With its part, this is all that another
 * writer needs to grant them again.
 *
 * @param step the statement's step, by which they are freed
 * @param tenure as in {@link LockTrace}
 * @param keys each locked key with its mode. A BULK part also locks the keys that it writes.
 * @param lockedRows more rows that it locks for an update, as a change that is never committed;
 *     empty for none
 * @param forUpdate whether a BULK part holds its rows FOR UPDATE even where their keys stay
 * @param beyondRows whether it holds a lock that the transaction's rows will not show
 * @param sawNewer whether its answer tells of commits after its read point
 * @param scannedAt for an early write, a position that covers the state in which it found its rows;
 *     otherwise 0
 */
public record Grant(
    int step,
    long tenure,
    LockMode table,
    byte[] keys,
    byte[] lockedRows,
    boolean forUpdate,
    boolean beyondRows,
    boolean sawNewer,
    long scannedAt) {

  public Grant afterScanAt(long position) {
    return new Grant(
        step, tenure, table, keys, lockedRows, forUpdate, beyondRows, sawNewer, position);
  }
}
