package turntable.system.simulation;

import java.time.Duration;

/** A time limit that a busy machine does not use up. */
final class Watchdog {
  private static final Duration LOOK = Duration.ofSeconds(2);

  /** An idle JVM uses less than this between two looks, and one that only shares its core more. */
  private static final Duration IDLE = LOOK.dividedBy(50);

  private Watchdog() {}

  /** Counts the process's processor time, and any time in which it stands idle. */
  static boolean endsWithin(Process process, Duration limit) throws InterruptedException {
    Duration counted = Duration.ZERO;
    Duration used = Duration.ZERO;
    while (!process.waitFor(LOOK)) {
      Duration more = process.info().totalCpuDuration().orElse(used).minus(used);
      used = used.plus(more);
      counted = counted.plus(more.compareTo(IDLE) < 0 ? LOOK : more);
      if (counted.compareTo(limit) > 0) {
        return false;
      }
    }
    return true;
  }
}
