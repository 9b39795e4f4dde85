package turntable.proxy.dispatch;

/** A write got its table's lock too late for its snapshot, and had no other effect. */
final class TableGrantedException extends RuntimeException {
  /** Its target is from a read point after the grant. */
  final transient LockRequest.Granted granted;

  TableGrantedException(LockRequest.Granted granted) {
    super(null, null, false, false);
    this.granted = granted;
  }
}
