package turntable.proxy.dispatch.write;

/**
 * A write had no effect, and can run once its transaction's increments have been added to their
 * rows.
 */
public final class NotAnIncrementException extends RuntimeException {
  NotAnIncrementException() {
    super(null, null, false, false);
  }
}
