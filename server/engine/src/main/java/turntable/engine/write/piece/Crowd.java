package turntable.engine.write.piece;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** Tells a piece that waits how many others its lane has. Any thread may call it. */
final class Crowd {
  /** One piece's wait. */
  final class Wait implements AutoCloseable {
    private final long arrivedBefore = arrived.get();

    private Wait() {
      waiting.incrementAndGet();
    }

    /** The pieces that wait now, or if those are more, the ones that have come meanwhile. */
    long company() {
      return Math.max(waiting.get(), arrived.get() - arrivedBefore);
    }

    @Override
    public void close() {
      waiting.decrementAndGet();
    }
  }

  private final AtomicLong arrived = new AtomicLong();
  private final AtomicInteger waiting = new AtomicInteger();

  void noteArrival() {
    arrived.incrementAndGet();
  }

  Wait join() {
    return new Wait();
  }
}
