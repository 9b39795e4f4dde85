package turntable.proxy.wire;

import java.util.concurrent.atomic.AtomicLong;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/**
 * The share of the heap that all clients' large messages and kept rows may take together. Safe for
 * several threads.
 */
public final class MemoryBudget {
  private final long limit;
  private final AtomicLong used = new AtomicLong();

  public MemoryBudget(long limit) {
    this.limit = limit;
  }

  /**
   * Takes the bytes, or throws and takes none. {@code purpose} completes "there is no memory for".
   */
  public void take(long bytes, String purpose) {
    if (used.getAndUpdate(before -> before + bytes > limit ? before : before + bytes) + bytes
        > limit) {
      throw new SqlException(SqlState.OUT_OF_MEMORY, "the proxy has no memory for " + purpose)
          .with(
              'H',
              "Large statements and the rows of SCROLL and WITH HOLD cursors share "
                  + (limit >> 20)
                  + " MB, which grows with the proxy's heap.");
    }
  }

  public void giveBack(long bytes) {
    if (bytes != 0) {
      used.addAndGet(-bytes);
    }
  }
}
