package turntable.proxy.batch;

/** Says that a request is left to its session's own thread. */
final class MissedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  final Miss reason;

  MissedException(Miss reason) {
    super(null, null, false, false);
    this.reason = reason;
  }
}
