package turntable.proxy.drift;

import java.time.Duration;

/**
 * How fast one proxy rehearses on engine B. A cold node that gets its full rate at once compiles on
 * every core, so the rate starts low and grows with what the node has seen.
 */
final class Ramp {
  /** For each node of B, over all proxies. */
  private static final double FIRST_RATE = 100;

  private static final double GROWTH_PER_SECOND = 0.15;

  /** About what the compiler needs before it optimises a statement's path. */
  static final long ENOUGH_PER_NODE = 40_000;

  /** A new plan may go this long before its turn, so that known ones cannot crowd it out. */
  private static final long HEAD_START_NANOS = Duration.ofMillis(100).toNanos();

  private final double share;

  /** Written under this. */
  private volatile long taken;

  private volatile long nextTurn;

  /** {@code share} is the number of B's nodes for each proxy. */
  Ramp(double share, long nowNanos) {
    this.share = share;
    nextTurn = nowNanos;
  }

  /** Once the code is warm, only plans that their node lacks get a turn. */
  boolean hasTurn(boolean newPlan, long nowNanos) {
    return newPlan
        ? nowNanos + HEAD_START_NANOS - nextTurn >= 0
        : nowNanos - nextTurn >= 0 && taken < ENOUGH_PER_NODE * share;
  }

  synchronized void take(long nowNanos) {
    long gap = (long) (1e9 / (FIRST_RATE * share + GROWTH_PER_SECOND * taken));
    nextTurn = (nextTurn - nowNanos > 0 ? nextTurn : nowNanos) + gap;
    taken = taken + 1;
  }
}
