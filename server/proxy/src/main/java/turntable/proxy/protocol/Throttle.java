package turntable.proxy.protocol;

import java.time.Duration;

/**
 * Lets in only as much work of lower priorities as leaves one priority's statements quick. Going
 * first in Turntable's queues is not enough, since sockets, the catalog and the operating system
 * know no priorities. See journal/decisions/priorities.md. Safe for several threads.
 */
final class Throttle {
  /** The lower priorities always keep this part of their places. */
  static final double LEAST_PART = 1.0 / 16;

  /** Bounds the cost, and the weight of one stall that holds many statements up. */
  private static final long SAMPLE_NANOS = Duration.ofMillis(5).toNanos();

  /** Samples are rarest when they are most urgent, so each also stands for the time before it. */
  private static final int MOST_SAMPLES_IN_ONE = 8;

  /** A longer statement, or pause between two, tells nothing of the load. */
  private static final long STALE_NANOS = Duration.ofSeconds(2).toNanos();

  /** A statement is slow if it takes this many times the calm time, and the slack. */
  private static final double SLOWDOWN = 1.3;

  private static final long SLACK_NANOS = 1_000_000;

  /** Three steps one way make up for one the other way, so both estimates rest at a quartile. */
  private static final double STEP = 1.02;

  /** The calm time follows a day's load this slowly, and so ignores a sudden crowd. */
  private static final double DRIFT_NANOS = Duration.ofSeconds(30).toNanos();

  /** If holding the others back has not helped, they are not the cause, and are soon let go. */
  private static final double GIVE_UP_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long CROWD_NANOS = Duration.ofMillis(100).toNanos();

  private volatile double part = 1;
  private volatile long sampledAt;
  private volatile long crowdSeenAt;

  /** Of late, three in four statements have taken no longer. Guarded by this. */
  private double usualNanos;

  /** What that is without a crowd. Guarded by this. */
  private double calmNanos;

  /** The least that it has been since the others were last held back in full. Guarded by this. */
  private double heldBackNanos;

  Throttle(long now) {
    sampledAt = now - STALE_NANOS;
    crowdSeenAt = now - CROWD_NANOS;
  }

  /** The part of their places that the lower priorities may use. */
  double part(long now) {
    return now - sampledAt < STALE_NANOS ? part : 1;
  }

  /** Call it often while statements of a lower priority wait for places. */
  void noteCrowd(long now) {
    crowdSeenAt = now;
  }

  /** For a statement of the priority that it protects, which had its place for so long. */
  void noteEnded(long tookNanos, long now) {
    if (now - sampledAt >= SAMPLE_NANOS && tookNanos < STALE_NANOS) {
      sample(tookNanos, now);
    }
  }

  private synchronized void sample(long tookNanos, long now) {
    boolean crowded = now - crowdSeenAt < CROWD_NANOS;
    double before = part(now);
    if (usualNanos == 0) {
      usualNanos = tookNanos + 1.0;
      calmNanos = crowded ? SLACK_NANOS : usualNanos;
    }
    double passed = Math.clamp(now - sampledAt, 0, STALE_NANOS);
    // Letting go must go by the clock, or a few long statements would hold others back for minutes.
    double step = Math.max(STEP, Math.exp(passed / GIVE_UP_NANOS / 3));
    usualNanos = Math.clamp((double) tookNanos, usualNanos / step, usualNanos * Math.pow(step, 3));
    heldBackNanos = before <= LEAST_PART ? usualNanos : Math.min(heldBackNanos, usualNanos);
    double rise =
        calmNanos < heldBackNanos ? passed / GIVE_UP_NANOS : crowded ? 0 : passed / DRIFT_NANOS;
    calmNanos = Math.min(usualNanos, calmNanos * Math.exp(rise));
    boolean slow = tookNanos > calmNanos * SLOWDOWN + SLACK_NANOS;
    double samples = Math.max(1, passed / SAMPLE_NANOS);
    double steps = slow ? -3 * Math.min(samples, MOST_SAMPLES_IN_ONE) : samples;
    part = Math.clamp(before * Math.pow(STEP, steps), LEAST_PART, 1);
    sampledAt = now;
  }
}
