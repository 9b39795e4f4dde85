package turntable.proxy.dispatch;

import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;

/** Lets another thread stop one statement. A commit that is already on its way still completes. */
public final class Cancellation {
  private volatile @Nullable SqlException reason;

  private final int lockTimeoutMillis;

  public Cancellation() {
    this(0);
  }

  /** Unless this is zero, the statement also stops if it waits so long for one lock. */
  public Cancellation(int lockTimeoutMillis) {
    this.lockTimeoutMillis = lockTimeoutMillis;
  }

  int lockTimeoutMillis() {
    return lockTimeoutMillis;
  }

  /** Makes the statement fail with {@code why}, soon. */
  public void cancel(SqlException why) {
    reason = why;
  }

  public boolean cancelled() {
    return reason != null;
  }

  public void throwIfCancelled() {
    SqlException why = reason;
    if (why != null) {
      throw why;
    }
  }
}
