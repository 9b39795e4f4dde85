package turntable.proxy.dispatch;

/**
 * A write had no effect, and can run once its transaction's increments have been added to their
 * rows.
 */
final class NotMergedException extends RuntimeException {
  NotMergedException() {
    super(null, null, false, false);
  }
}
