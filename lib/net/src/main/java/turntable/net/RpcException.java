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
  private final boolean unserved;

  public RpcException(Reason reason, String message) {
    this(reason, message, false);
  }

  public RpcException(Reason reason, String message, boolean unserved) {
    super(message, null, false, false);
    this.reason = reason;
    this.unserved = unserved;
  }

  /**
   * Whether the machine answered that nothing serves the method at that address. A node that is
   * paused or cut off never looks so.
   */
  public boolean isUnserved() {
    return unserved;
  }

  public Reason reason() {
    return reason;
  }
}
