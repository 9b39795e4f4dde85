package turntable.iceberg;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** Bounds how many requests of one kind hold memory at once. */
final class Turns {
  private static final Duration MAX_WAIT = Duration.ofSeconds(30);

  private final Semaphore free;

  Turns(int count) {
    free = new Semaphore(count, true);
  }

  interface Turn extends AutoCloseable {
    @Override
    void close();
  }

  Turn take() {
    try {
      if (free.tryAcquire(MAX_WAIT.toNanos(), TimeUnit.NANOSECONDS)) {
        return free::release;
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    throw new Refusal(Refusal.Kind.UNAVAILABLE, "too many readers are being served; try again");
  }
}
