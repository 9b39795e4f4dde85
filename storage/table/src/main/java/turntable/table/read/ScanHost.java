package turntable.table.read;

import turntable.parquet.Host;
import turntable.sql.memory.Effort;
import turntable.sql.memory.WorkMemory;

/**
 * Charges a reader of files to the statement that this thread works for. A cursor is never closed,
 * so the statement holds the most that was needed at once, until it ends.
 */
public final class ScanHost implements Host {
  /** So that a short read of ordinary pages stays light. */
  static final long FREE_BYTES = 256 << 10;

  private long held;

  @Override
  public void reserve(long bytes) {
    if (bytes > 0) {
      WorkMemory.expect(held + bytes - FREE_BYTES);
    }
    held += bytes;
  }

  @Override
  public void checkCancelled() {
    Effort.pause();
  }
}
