package turntable.engineapi;

import java.util.Locale;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.net.Share;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/**
 * What a session's settings ask of each request for one of its statements.
 *
 * @param lockTimeoutMillis the longest wait for one lock, or zero for no limit
 * @param memoryBytes the most that one query's sorts, joins and aggregates may hold, or zero for no
 *     limit
 * @param trace the name under which every node logs its part, or null for silence
 * @param companion another owner of locks in the same session, which waits whenever this one does;
 *     or zero
 * @param session the process id of the client's session, or zero
 * @param batchRows a statement that scans this many rows goes to the Spark cluster
 * @param profile the id under which engines keep its plans with their rows and times, or zero
 * @param sentShare null from a node that knows no priorities, and for a node's own work
 */
public record Terms(
    int lockTimeoutMillis,
    long memoryBytes,
    @Nullable String trace,
    long companion,
    int session,
    long batchRows,
    long profile,
    @Nullable Share sentShare) {
  public static final long NEVER_BATCH = 0;
  public static final long ALWAYS_BATCH = -1;

  public static final Terms NONE = new Terms(0, 0, null);

  private static final Logger LOG = LoggerFactory.getLogger("Trace");

  public Terms(int lockTimeoutMillis, long memoryBytes, @Nullable String trace) {
    this(lockTimeoutMillis, memoryBytes, trace, 0, 0, NEVER_BATCH, 0, null);
  }

  public Terms withBatchRows(long rows) {
    return new Terms(
        lockTimeoutMillis, memoryBytes, trace, companion, session, rows, profile, sentShare);
  }

  public Share share() {
    return sentShare == null ? Share.OF_NODE : sentShare;
  }

  public Terms withShare(Share share) {
    return new Terms(
        lockTimeoutMillis, memoryBytes, trace, companion, session, batchRows, profile, share);
  }

  public Terms forSession(int processId) {
    return new Terms(
        lockTimeoutMillis, memoryBytes, trace, companion, processId, batchRows, profile, sentShare);
  }

  public Terms profiledAs(long id) {
    return new Terms(
        lockTimeoutMillis, memoryBytes, trace, companion, session, batchRows, id, sentShare);
  }

  public Terms tracedAs(String name) {
    return new Terms(
        lockTimeoutMillis, memoryBytes, name, companion, session, batchRows, profile, sentShare);
  }

  public Terms withLockTimeoutAtMost(int millis) {
    return withLockTimeout(lockTimeoutMillis == 0 ? millis : Math.min(millis, lockTimeoutMillis));
  }

  public Terms withLockTimeout(int millis) {
    return new Terms(millis, memoryBytes, trace, companion, session, batchRows, profile, sentShare);
  }

  public Terms withCompanion(long owner) {
    return owner == companion
        ? this
        : new Terms(
            lockTimeoutMillis, memoryBytes, trace, owner, session, batchRows, profile, sentShare);
  }

  public boolean traced() {
    return trace != null;
  }

  /** Call it only if {@link #traced}, so that other statements do not pay for the text. */
  public void log(String event) {
    LOG.info("statement {}: {}", trace, event);
  }

  /** As {@link #log}, with the time since this reading of the nanosecond clock. */
  public void log(String event, long startNanos) {
    log(
        String.format(
            Locale.ROOT, "%s after %.2f ms", event, (System.nanoTime() - startNanos) / 1e6));
  }

  /**
   * Throws if a wait for a lock, which began at this reading of the nanosecond clock, has lasted
   * too long.
   */
  public void checkLockTimeout(long waitingSince) {
    if (lockTimeoutMillis != 0
        && System.nanoTime() - waitingSince > TimeUnit.MILLISECONDS.toNanos(lockTimeoutMillis)) {
      throw new SqlException(
          SqlState.LOCK_NOT_AVAILABLE, "canceling statement due to lock timeout");
    }
  }
}
