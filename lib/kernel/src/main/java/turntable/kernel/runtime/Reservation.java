package turntable.kernel.runtime;

import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.memory.Charge;
import turntable.sql.memory.WorkMemory;

/** One operator's share of its statement's memory. Used by one thread at a time. */
public final class Reservation implements Run.Held {
  /** A session's limit leaves out this much of each operator. */
  public static final long BEYOND_LIMIT_BYTES = 4 << 20;

  /** An operator that has taken this many batches belongs to no short statement. */
  private static final int LIGHT_BATCHES = 16;

  private final Run run;
  private long reserved;
  private long allowed;
  private int batches;

  public Reservation(Run run) {
    this.run = run;
  }

  /** Asks to hold this much in all. On false the operator should spill. */
  public boolean tryHold(long bytes) {
    WorkMemory memory = run.memory();
    if (++batches == LIGHT_BATCHES) {
      memory.becomeHeavy();
    }
    if (bytes <= reserved) {
      return true;
    }
    if (bytes <= run.resources().leastOperatorBytes()) {
      holdAnyway(bytes);
      return true;
    }
    if (!isAllowed(bytes, false) || !memory.holdOrSpill(bytes - reserved)) {
      return false;
    }
    grow(bytes);
    return true;
  }

  /** Counts this much in all, which the operator has taken already. */
  public void holdAnyway(long bytes) {
    if (bytes > reserved) {
      run.memory().holdAnyway(bytes - reserved);
      grow(bytes);
    }
  }

  /** For state that cannot spill: holds this much in all, after a wait if need be, or throws. */
  public void hold(long bytes, String purpose) {
    if (bytes <= reserved) {
      return;
    }
    if (!isAllowed(bytes, true)) {
      throw overLimit(purpose);
    }
    try {
      run.memory().hold(bytes - reserved);
    } catch (SqlException e) {
      throw e.state() == SqlState.OUT_OF_MEMORY ? exhausted(purpose) : e;
    }
    grow(bytes);
  }

  public static SqlException overLimit(String purpose) {
    return exhausted(purpose).with('H', "This session is limited by turntable.memory_limit.");
  }

  public static SqlException exhausted(String purpose) {
    return new SqlException(SqlState.OUT_OF_MEMORY, "out of memory")
        .with('D', "The node's query memory is too small for " + purpose + ".");
  }

  /** Gives back what is held beyond this much. */
  public void shrinkTo(long bytes) {
    if (bytes == 0) {
      release();
    } else if (bytes < reserved) {
      keepOnly(bytes);
    }
  }

  public void release() {
    if (isHeld()) {
      run.free(this);
    }
  }

  @Override
  public void free() {
    keepOnly(0);
  }

  private void keepOnly(long bytes) {
    run.memory().release(reserved - bytes);
    long stillAllowed = Math.clamp(bytes - BEYOND_LIMIT_BYTES, 0, allowed);
    Charge allowance = run.allowance();
    if (allowance != null) {
      allowance.remove(allowed - stillAllowed);
    }
    reserved = bytes;
    allowed = stillAllowed;
  }

  private boolean isHeld() {
    return reserved > 0 || allowed > 0;
  }

  private void grow(long bytes) {
    if (!isHeld()) {
      run.hold(this);
    }
    reserved = bytes;
  }

  private boolean isAllowed(long bytes, boolean essential) {
    Charge allowance = run.allowance();
    long more = bytes - BEYOND_LIMIT_BYTES - allowed;
    if (allowance == null || more <= 0) {
      return true;
    }
    if (!(essential ? allowance.tryAdd(more) : allowance.addOrSpill(more))) {
      return false;
    }
    grow(reserved);
    allowed += more;
    return true;
  }
}
