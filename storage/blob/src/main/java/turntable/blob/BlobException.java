package turntable.blob;

/** The store could not serve a request. */
public final class BlobException extends RuntimeException {
  public enum Reason {
    /** Every replica answered that it has no such object. */
    MISSING,
    /** Too few nodes answered. Trying again may help. */
    UNAVAILABLE,
    /** Too few nodes have room. */
    FULL
  }

  private final Reason reason;

  public BlobException(Reason reason, String message) {
    super(message);
    this.reason = reason;
  }

  public Reason reason() {
    return reason;
  }
}
