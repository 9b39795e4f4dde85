package turntable.engine.write.lock;

import turntable.table.Change;

/** A region that stands for a change, and so can be compared with another in bulk. */
public interface WrittenRegion extends Locks.Region {
  /** Whether it surely has none of that change's keys. */
  boolean isApartFrom(Change other);
}
