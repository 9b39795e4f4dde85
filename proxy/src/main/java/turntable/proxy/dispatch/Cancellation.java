package turntable.proxy.dispatch;

import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;

/** Lets another thread stop one statement. A commit that is already on its way still completes. */
public final class Cancellation {
  private volatile @Nullable SqlException reason;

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
