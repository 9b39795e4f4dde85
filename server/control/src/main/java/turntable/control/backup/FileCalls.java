package turntable.control.backup;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import turntable.net.Transport;

/**
 * Makes the calls to a directory that may hang. A virtual thread would keep its carrier meanwhile,
 * and the whole process shares a few of those.
 */
final class FileCalls {
  /** It has a thread for each caller that waits. */
  private static final Executor THREADS =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("backup-disk-", 1).factory());

  // Guarded by this.
  private int running;
  private long quietSinceNanos;

  <T> T make(Supplier<T> call) {
    begin();
    try {
      return Thread.currentThread().isVirtual()
          ? Transport.await(CompletableFuture.supplyAsync(call, THREADS))
          : call.get();
    } finally {
      end();
    }
  }

  private synchronized void begin() {
    if (running++ == 0) {
      quietSinceNanos = System.nanoTime();
    }
  }

  private synchronized void end() {
    running--;
    quietSinceNanos = System.nanoTime();
  }

  /** For how long calls have been waiting, and none has ended. */
  synchronized Duration silence() {
    return Duration.ofNanos(running == 0 ? 0 : System.nanoTime() - quietSinceNanos);
  }
}
