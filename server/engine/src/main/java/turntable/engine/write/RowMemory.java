package turntable.engine.write;

import java.util.concurrent.atomic.AtomicLong;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/** Bounds the memory of all the writes on a node that hold their rows in it. */
public final class RowMemory {
  /** Locks, keys and boxed values make a row about this much larger than its columns. */
  private static final int ROW_OVERHEAD_BYTES = 1_000;

  /** Each write gets this much without asking, so that a large one cannot fail the short ones. */
  private static final long FREE_BYTES = 8 << 20;

  private final AtomicLong available;

  RowMemory(long bytes) {
    this.available = new AtomicLong(bytes);
  }

  /** One write's share. */
  public final class Share implements AutoCloseable {
    private long used;
    private long taken;

    /** Returns false if there is no room for these too. */
    boolean add(long rows, long bytes) {
      used += bytes + rows * ROW_OVERHEAD_BYTES;
      long more = used - FREE_BYTES - taken;
      taken += Math.max(0, more);
      return more <= 0 || available.addAndGet(-more) >= 0;
    }

    public void require(long rows, long bytes) {
      if (!add(rows, bytes)) {
        throw exhausted();
      }
    }

    @Override
    public void close() {
      if (taken > 0) {
        available.addAndGet(taken);
      }
      used = 0;
      taken = 0;
    }
  }

  static SqlException exhausted() {
    return new SqlException(
            SqlState.OUT_OF_MEMORY, "out of memory: the statement locks or returns too many rows")
        .with('H', "Split it into smaller ones.");
  }
}
