package turntable.adoption;

import java.util.concurrent.Semaphore;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import turntable.parquet.Host;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/**
 * Bounds the heap that descriptions of snapshots take. Small ones are made side by side, and large
 * ones in turn.
 */
final class DescriptionMemory {
  /** About a thousand files. */
  private static final long SMALL_BYTES = 2 << 20;

  private final long largeBytes = Runtime.getRuntime().maxMemory() / 2;
  private final Semaphore turn = new Semaphore(1, true);

  /** Runs work whose descriptions are garbage once it returns. Its host suits any thread. */
  <T extends @Nullable Object> T during(Function<Share, T> work) {
    Share share = new Share();
    try {
      return work.apply(share);
    } finally {
      share.end();
    }
  }

  final class Share implements Host {
    private long held;
    private boolean hasTurn;

    @Override
    public synchronized void reserve(long bytes) {
      held += bytes;
      if (held > largeBytes) {
        throw new SqlException(
            SqlState.OUT_OF_MEMORY,
            "the table has too many files or snapshots for a heap of %d MB; raise the controller's memory_mb"
                .formatted(largeBytes >> 19));
      }
      if (held > SMALL_BYTES && !hasTurn) {
        turn.acquireUninterruptibly();
        hasTurn = true;
      }
    }

    @Override
    public void checkCancelled() {
      if (Thread.currentThread().isInterrupted()) {
        throw new SqlException(SqlState.QUERY_CANCELED, "the node is stopping");
      }
    }

    /** Starts the count again, and keeps the turn. */
    synchronized void forget() {
      held = 0;
    }

    private synchronized void end() {
      if (hasTurn) {
        turn.release();
      }
    }
  }
}
