package turntable.blob;

/** The store could not serve a request. */
public final class BlobException extends RuntimeException {
  private final boolean missing;

  public BlobException(String message, boolean missing) {
    super(message);
    this.missing = missing;
  }

  /** Whether every replica answered that it has no such object; otherwise trying again may help. */
  public boolean missing() {
    return missing;
  }
}
