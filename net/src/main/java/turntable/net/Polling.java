package turntable.net;

import io.netty.channel.SelectStrategy;
import io.netty.util.IntSupplier;

/**
 * Keeps a network thread awake while events come often, because waking an idle processor takes
 * longer than most requests do. Each event earns some time, which runs out whether the thread polls
 * or sleeps.
 */
final class Polling implements SelectStrategy {
  /** So a thread polls from about 300 events a second. */
  private static final long EARNED_NANOS = 3_000_000;

  /** More than a round of heartbeats earns, so that an idle node sleeps. */
  private static final long THRESHOLD_NANOS = 10 * EARNED_NANOS;

  private long creditNanos;
  private long countedAt = System.nanoTime();
  private boolean slept;

  @Override
  public int calculateStrategy(IntSupplier pollNow, boolean hasTasks) throws Exception {
    long now = System.nanoTime();
    creditNanos =
        Math.clamp(
            creditNanos - (now - countedAt) + (slept ? EARNED_NANOS : 0), 0, 2 * THRESHOLD_NANOS);
    countedAt = now;
    slept = !hasTasks && creditNanos < THRESHOLD_NANOS;
    if (slept) {
      return SELECT;
    }
    int ready = pollNow.get();
    creditNanos += ready > 0 ? EARNED_NANOS : 0;
    return ready;
  }
}
