package turntable.blob;

import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Paces one node's share of repair, so that its disk and network stay free for statements. */
final class Throttle {
  /** Each holds one object in memory, and a full data file has 24 MB. So one for 128 MB of heap. */
  private static final int OBJECTS_AT_ONCE =
      Math.clamp(Math.ceilDiv(Runtime.getRuntime().maxMemory(), 128 << 20), 1, 4);

  /** A small object costs a seek or a sync, so it counts as this much. */
  private static final int LEAST_BYTES = 32 << 10;

  private final long bytesPerSecond;
  private final Semaphore turns = new Semaphore(OBJECTS_AT_ONCE, true);

  /** The time by which all that was handled so far is paid for. */
  private final AtomicLong paidAt = new AtomicLong(System.nanoTime());

  Throttle(long bytesPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
  }

  /**
   * Waits for its turn, and runs work that gives the bytes that it handled, if any. Those who come
   * after pay for them.
   */
  byte @Nullable [] run(Supplier<byte @Nullable []> work) {
    turns.acquireUninterruptibly();
    try {
      for (long wait; (wait = paidAt.get() - System.nanoTime()) > 0; ) {
        LockSupport.parkNanos(wait);
      }
      long start = System.nanoTime();
      byte[] bytes = work.get();
      long cost =
          bytes == null
              ? 0
              : TimeUnit.SECONDS.toNanos(Math.max(bytes.length, LEAST_BYTES)) / bytesPerSecond;
      paidAt.updateAndGet(paid -> (paid - start > 0 ? paid : start) + cost);
      return bytes;
    } finally {
      turns.release();
    }
  }
}
