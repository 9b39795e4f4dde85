package turntable.proxy.dispatch;

import turntable.sql.SqlException;

/**
 * A transaction's rows changed after it had lost its locks on them, to a flip or a writer's death.
 * It had no effect.
 */
final class LockLostException extends RuntimeException {
  LockLostException() {
    super(null, null, false, false);
  }

  SqlException error() {
    return RetryBudget.refusal("could not serialize access due to concurrent update")
        .with(
            'D',
            "The table changed writers, and another transaction then wrote a row that this one had locked.");
  }
}
