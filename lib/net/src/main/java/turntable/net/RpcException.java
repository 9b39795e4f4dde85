package turntable.net;

/** A call that ended without a reply. */
public final class RpcException extends RuntimeException {
  /** Only NOT_SENT says that the request did not run. */
  public enum Reason {
    NOT_SENT,
    DISCONNECTED,
    TIMED_OUT,
    HANDLER_FAILED
  }

  private final Reason reason;

  public RpcException(Reason reason, String message) {
    super(message, null, false, false);
    this.reason = reason;
  }

  public Reason reason() {
    return reason;
  }
}
