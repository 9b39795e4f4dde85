package turntable.proxy.dispatch;

/** A definition changed under the statement, so it must be bound again. */
public final class StalePlanException extends RerunException {
  public StalePlanException() {
    super("a definition changed");
  }
}
