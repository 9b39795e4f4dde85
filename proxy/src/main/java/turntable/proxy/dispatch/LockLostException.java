package turntable.proxy.dispatch;

import turntable.sql.SqlException;

/**
 * A transaction's rows changed after it had lost its locks on them, to a flip or a writer's death.
 * It had no effect.
 */
final class LockLostException extends RuntimeException {
  private final SqlException error;

  LockLostException(SqlException error) {
    super(error.getMessage(), null, false, false);
    this.error = error;
  }

  SqlException error() {
    return error;
  }
}
