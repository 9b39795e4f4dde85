package turntable.proxy.dispatch.staged;

/** A commit had no effect, as a table that it had only read was redefined, or wanted by another. */
public final class ReadRedefinedException extends RuntimeException {
  public ReadRedefinedException() {
    super(null, null, false, false);
  }
}
