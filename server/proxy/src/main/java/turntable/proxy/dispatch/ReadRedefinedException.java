package turntable.proxy.dispatch;

/** A table was redefined under the READ lock of a commit, which had no effect. */
final class ReadRedefinedException extends RuntimeException {
  ReadRedefinedException() {
    super(null, null, false, false);
  }
}
