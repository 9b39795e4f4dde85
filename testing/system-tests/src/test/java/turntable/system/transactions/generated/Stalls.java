package turntable.system.transactions.generated;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * Notices when this machine stands still. Nodes then take each other for dead, which is a failure
 * that no script asked for, and may cost locks.
 */
final class Stalls implements AutoCloseable {
  private static final Duration TICK = Duration.ofMillis(20);
  private static final Duration STALL = Duration.ofMillis(400);

  /** Nodes need a while to trust each other again. */
  private static final Duration AFTERMATH = Duration.ofSeconds(3);

  private final AtomicLong troubledUntil = new AtomicLong(System.nanoTime());
  private final Thread watch = Thread.ofPlatform().daemon().start(this::watch);

  private void watch() {
    for (long last = System.nanoTime(); !Thread.interrupted(); ) {
      LockSupport.parkNanos(TICK.toNanos());
      long now = System.nanoTime();
      if (now - last > STALL.toNanos()) {
        troubledUntil.set(now + AFTERMATH.toNanos());
      }
      last = now;
    }
  }

  boolean since(long nanoTime) {
    return troubledUntil.get() - nanoTime > 0;
  }

  @Override
  public void close() {
    watch.interrupt();
  }
}
