package turntable.control.migration;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import turntable.control.traffic.TrafficWindow;
import turntable.controlapi.ControlProtocol.Traffic;
import turntable.controlapi.EngineTraffic;
import turntable.net.Deadline;

/** Holds a move back while statements take longer than they did before it. */
final class Pace {
  /** Two of each proxy's reports. */
  private static final Duration LATELY = Duration.ofMillis(500);

  private static final Duration STEP = Duration.ofMillis(100);

  /** The traffic may have grown by itself, and the move must still end. */
  private static final Duration LONGEST_HOLD = Duration.ofSeconds(3);

  /** Queues show here before they show in the median, and it is steadier than the p99. */
  private static final double WATCHED_SHARE = 0.9;

  private static final int LEAST_STATEMENTS = 200;
  private static final double SLOWDOWN = 1.5;
  private static final double UNNOTICED_MILLIS = 1;

  private final TrafficWindow traffic;
  private final Traffic before;

  Pace(TrafficWindow traffic) {
    this.traffic = traffic;
    before = traffic.recent();
  }

  boolean isCalm() {
    return !isStrained(before, traffic.within(LATELY));
  }

  void awaitCalm() {
    for (Deadline end = Deadline.after(LONGEST_HOLD); !isCalm() && !end.passed(); ) {
      LockSupport.parkNanos(STEP.toNanos());
    }
  }

  static boolean isStrained(Traffic before, Traffic lately) {
    EngineTraffic usual = before.a().plus(before.b());
    EngineTraffic now = lately.a().plus(lately.b());
    return Math.min(usual.statements(), now.statements()) >= LEAST_STATEMENTS
        && now.millisAt(WATCHED_SHARE)
            > SLOWDOWN * usual.millisAt(WATCHED_SHARE) + UNNOTICED_MILLIS;
  }
}
