package turntable.proxy.dispatch;

import turntable.sql.SqlException;

/**
 * A failure cost a transaction one of its locks, and another may have used it. It had no effect.
 */
final class LockLostException extends RuntimeException {
  static final String DETAIL =
      "After a failure, another transaction took a lock that this one had held.";

  LockLostException() {
    super(null, null, false, false);
  }

  SqlException error() {
    return RetryBudget.refusal("could not serialize access due to concurrent update")
        .with('D', DETAIL);
  }
}
