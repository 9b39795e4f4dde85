package turntable.spark;

import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.kernel.runtime.Reservation;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.memory.MemoryAccount;
import turntable.sql.memory.WorkMemory;

/**
 * The memory of the rows that the pack gathers for one query. All its tasks share it, so that a
 * query which is too large by itself is not told to try again. Safe for several threads.
 */
public final class GatheredRows implements AutoCloseable {
  private final WorkMemory memory;
  private final long limit;

  // Guarded by this.
  private long held;
  private boolean closed;

  /**
   * {@code checkCancelled} throws to end a wait for memory. {@code limit} is the session's, or 0.
   */
  public GatheredRows(Runnable checkCancelled, long limit) {
    this.limit = limit;
    memory = new WorkMemory(MemoryAccount.ofHeap(), checkCancelled);
  }

  void hold(long bytes) {
    requireAllowed(bytes);
    Object _ =
        compute(() -> {
          memory.hold(bytes);
          synchronized (this) {
            held += bytes;
          }
          return null;
        });
  }

  /** Other sessions can run the same statement, so this makes no blocker. */
  private synchronized void requireAllowed(long bytes) {
    if (limit != 0 && held + bytes > limit + Reservation.BEYOND_LIMIT_BYTES) {
      throw Reservation.overLimit("an aggregate or window function on Spark");
    }
  }

  synchronized void release(long bytes) {
    long freed = Math.min(bytes, held);
    held -= freed;
    memory.release(freed);
  }

  /**
   * Counts what the work takes beside the rows. Engine A can spill, so a lack of room makes a
   * blocker.
   */
  @Nullable Object compute(Supplier<@Nullable Object> work) {
    try {
      return memory
          .computing(() -> {
            long mark = WorkMemory.mark();
            Object result = work.get();
            WorkMemory.forgetValuesSince(mark);
            return Optional.ofNullable(result);
          })
          .orElse(null);
    } catch (SqlException e) {
      throw e.state() == SqlState.OUT_OF_MEMORY
          ? new SqlException(
              SqlState.BEYOND_ENGINE,
              "Spark cannot hold the rows that this aggregate or window function needs at once")
          : e;
    } finally {
      freeIfClosed();
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    freeIfClosed();
  }

  /** A task may run on for a moment after its query has ended. */
  private synchronized void freeIfClosed() {
    if (closed) {
      release(held);
      memory.finish();
    }
  }
}
