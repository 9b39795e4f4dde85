package turntable.engine.write;

import java.util.concurrent.atomic.AtomicLong;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/** Bounds the memory of all the writes on a node that hold their rows in it. */
final class RowMemory {
  /** Locks, keys and boxed values make a row about this much larger than its columns. */
  private static final int ROW_OVERHEAD_BYTES = 1_000;

  /** Each write gets this much without asking, so that a large one cannot fail the short ones. */
  private static final long FREE_BYTES = 8 << 20;

  private final AtomicLong available;

  RowMemory(long bytes) {
    this.available = new AtomicLong(bytes);
  }

  /** One write's share. */
  final class Share implements AutoCloseable {
    private long used;
    private long taken;

    void add(long rows, long bytes) {
      used += bytes + rows * ROW_OVERHEAD_BYTES;
      long more = used - FREE_BYTES - taken;
      if (more > 0) {
        taken += more;
        if (available.addAndGet(-more) < 0) {
          throw new SqlException(
                  SqlState.OUT_OF_MEMORY,
                  "out of memory: too many rows for a statement that locks each of them")
              .with(
                  'H',
                  "Split the statement, or do without RETURNING, ON CONFLICT and changes to key columns.");
        }
      }
    }

    @Override
    public void close() {
      if (taken > 0) {
        available.addAndGet(taken);
      }
    }
  }
}
