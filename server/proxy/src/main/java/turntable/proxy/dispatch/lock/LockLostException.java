package turntable.proxy.dispatch.lock;

import turntable.proxy.dispatch.retry.RetryBudget;
import turntable.sql.SqlException;

/**
 * A failure cost a transaction one of its locks, and another may have used it. It had no effect.
 */
public final class LockLostException extends RuntimeException {
  public static final String DETAIL =
      "After a failure, another transaction took a lock that this one had held.";

  public LockLostException() {
    super(null, null, false, false);
  }

  public SqlException error() {
    return RetryBudget.refusal("could not serialize access due to concurrent update")
        .with('D', DETAIL);
  }
}
