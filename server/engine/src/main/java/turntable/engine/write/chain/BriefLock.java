package turntable.engine.write.chain;

import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;

/**
 * A lock for sections of a few microseconds, which spins before it parks. Waking a thread takes
 * about 50 us, so once threads queue on an ordinary lock it passes only 16,000 of them a second.
 */
public final class BriefLock {
  /**
   * About the cost of being parked and woken. With few processors, spinning only delays the holder.
   */
  private static final long SPIN_NANOS =
      Runtime.getRuntime().availableProcessors() > 2 ? 50_000 : 0;

  private final ReentrantLock lock = new ReentrantLock();

  private final Held held = lock::unlock;

  /** Closing it frees the lock. */
  public interface Held extends AutoCloseable {
    @Override
    void close();
  }

  public Held hold() {
    acquire();
    return held;
  }

  public <T> T call(Supplier<T> section) {
    try (var _ = hold()) {
      return section.get();
    }
  }

  public void run(Runnable section) {
    try (var _ = hold()) {
      section.run();
    }
  }

  @SuppressWarnings("LockNotBeforeTry")
  private void acquire() {
    if (lock.tryLock()) {
      return;
    }
    for (long start = System.nanoTime();
        System.nanoTime() - start < SPIN_NANOS;
        Thread.onSpinWait()) {
      if (!lock.isLocked() && lock.tryLock()) {
        return;
      }
    }
    lock.lock();
  }
}
