package turntable.engine.write.lock;

import turntable.net.TimeLimits;

/**
 * Tells when a row's queue is full. Each waiter has a connection, so a row that is asked for more
 * than it can give would soon have them all. Its lock's guard covers it. See
 * journal/decisions/crowded-lanes.md.
 */
final class QueuePace {
  /** So many may always wait, which is more than the pool of one service has. */
  private static final int MAX_WAITERS = 256;

  /** More may wait only if the last would have its turn this soon. */
  private static final long MAX_WAIT_NANOS = TimeLimits.LOCK_KEPT.toNanos();

  /** Quick and slow turns mix, so only a mean tells the pace. */
  private static final int TURNS = 32;

  private int turns;
  private long sumNanos;
  private long lastMeanNanos;

  /** The lower of the last two means, so that one stall turns nobody away. */
  private long meanNanos;

  void noteTurn(long nanos) {
    sumNanos += nanos;
    if (++turns == TURNS) {
      meanNanos = Math.min(lastMeanNanos, sumNanos / TURNS);
      lastMeanNanos = sumNanos / TURNS;
      turns = 0;
      sumNanos = 0;
    }
  }

  /** Behind a client that keeps its lock, any number may wait. */
  boolean isFull(int waiters, long presentTurnNanos) {
    return waiters >= MAX_WAITERS
        && waiters * meanNanos > MAX_WAIT_NANOS
        && presentTurnNanos < TimeLimits.LOCK_KEPT.toNanos();
  }
}
