package turntable.sql.memory;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import turntable.net.TimeLimits;
import turntable.net.Transport;

/**
 * Lets a cancel of this thread's statement end a wait for another node. It counts only once the
 * answer is long overdue, so that a cancelled statement can still tidy up.
 */
public final class Overdue {
  public static final long LOOK_EVERY_NANOS = Duration.ofMillis(50).toNanos();

  private static final long GRACE_NANOS = TimeLimits.SILENCE.toNanos();

  private Overdue() {}

  /** For a request that changes nothing that a client can see. */
  public static <T> T await(CompletableFuture<T> answer) {
    for (long slice = GRACE_NANOS; !Futures.awaitFor(answer, slice); slice = LOOK_EVERY_NANOS) {
      throwIfCancelled();
    }
    return Transport.await(answer);
  }

  /** For a wait that began at this reading of the nanosecond clock. */
  public static void checkSince(long nanoTime) {
    if (System.nanoTime() - nanoTime > GRACE_NANOS) {
      throwIfCancelled();
    }
  }

  private static void throwIfCancelled() {
    WorkMemory work = WorkMemory.current();
    if (work != null) {
      work.checkCancelled();
    }
  }
}
