package turntable.proxy.dispatch;

/**
 * A definition changed under the statement, which had no effect. Bind it again and run it again.
 */
public final class StalePlanException extends RuntimeException {
  public StalePlanException() {
    super("a definition changed", null, false, false);
  }
}
