package turntable.table.read;

import turntable.parquet.Host;
import turntable.sql.memory.Effort;
import turntable.sql.memory.WorkMemory;

/**
 * Charges a reader of foreign files to the statement that this thread works for. A cursor is never
 * closed, so the statement holds the most that was needed at once, until it ends.
 */
public final class ScanHost implements Host {
  private long held;

  @Override
  public void reserve(long bytes) {
    if (bytes > 0) {
      WorkMemory.expect(held + bytes);
    }
    held += bytes;
  }

  @Override
  public void checkCancelled() {
    Effort.pause();
  }
}
