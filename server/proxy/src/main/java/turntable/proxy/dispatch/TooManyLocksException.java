package turntable.proxy.dispatch;

/**
 * A write has more rows than its writer can lock one by one. It had no effect, and can run under a
 * lock on the whole table.
 */
final class TooManyLocksException extends RuntimeException {
  TooManyLocksException() {
    super(null, null, false, false);
  }
}
