package turntable.controlapi;

/**
 * How far a dropped subscription had applied the changes of a slot that it left on its source.
 *
 * @param history as in the subscription's table of progress
 */
public record LeftSlot(long position, String history) {
  /** Keyed by the source's system identifier and a hash of the slot's name. */
  public static final RecordType<LeftSlot> TYPE = new RecordType<>("slot", LeftSlot.class);
}
