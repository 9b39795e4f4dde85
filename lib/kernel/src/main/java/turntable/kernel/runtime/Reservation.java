package turntable.kernel.runtime;

import turntable.sql.SqlException;
import turntable.sql.SqlState;

/** One operator's share of the node's query memory. Used by one thread at a time. */
public final class Reservation implements Run.Held {
  private final Run run;
  private long reserved;

  public Reservation(Run run) {
    this.run = run;
  }

  /** Asks to hold this much in all. On false the operator should spill. */
  public boolean tryHold(long bytes) {
    return resize(bytes, false);
  }

  /** For state that cannot spill: holds this much in all, or fails the query. */
  public void hold(long bytes, String purpose) {
    if (!resize(bytes, true)) {
      throw run.allowance() == null
          ? exhausted(purpose)
          : exhausted(purpose).with('H', "This session is also limited by turntable.memory_limit.");
    }
  }

  public static SqlException exhausted(String purpose) {
    return new SqlException(SqlState.OUT_OF_MEMORY, "out of memory")
        .with('D', "The node's query memory is too small for " + purpose + ".");
  }

  public void release() {
    if (reserved > 0) {
      run.free(this);
    }
  }

  @Override
  public void free() {
    run.resources().memory().release(reserved);
    releaseAllowance(reserved);
    reserved = 0;
  }

  private void releaseAllowance(long bytes) {
    MemoryPool allowance = run.allowance();
    if (allowance != null) {
      allowance.release(bytes);
    }
  }

  private boolean resize(long bytes, boolean essential) {
    long wanted = bytes - run.resources().uncountedBytes();
    if (wanted <= reserved) {
      return true;
    }
    MemoryPool allowance = run.allowance();
    if (allowance != null && !allowance.reserve(wanted - reserved, essential)) {
      return false;
    }
    if (!run.resources().memory().reserve(wanted - reserved, essential)) {
      releaseAllowance(wanted - reserved);
      return false;
    }
    if (reserved == 0) {
      run.hold(this);
    }
    reserved = wanted;
    return true;
  }
}
