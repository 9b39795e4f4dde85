package turntable.controlapi;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import turntable.controlapi.ControlProtocol.Traffic;
import turntable.net.Deadline;

/** Holds a move back while statements take longer than they did before it. */
public final class Pace {
  /** Two of each proxy's reports. */
  private static final Duration LATELY = Duration.ofMillis(500);

  private static final Duration STEP = Duration.ofMillis(100);

  /** The traffic may have grown by itself, so waits that outlast it are then taken as usual. */
  private static final Duration LONGEST_HOLD = Duration.ofSeconds(3);

  /** Queues show here before they show in the median, and it is steadier than the p99. */
  private static final double WATCHED_SHARE = 0.9;

  private static final int LEAST_STATEMENTS = 200;
  private static final double SLOWDOWN = 1.5;
  private static final double UNNOTICED_MILLIS = 1;

  private final TrafficWindow traffic;
  private Traffic before;

  public Pace(TrafficWindow traffic) {
    this.traffic = traffic;
    before = traffic.recent();
  }

  public boolean isCalm() {
    return !isStrainedBy(traffic.within(LATELY));
  }

  boolean isStrainedBy(Traffic lately) {
    return isStrained(before, lately);
  }

  boolean hasTraffic() {
    return before.a().plus(before.b()).statements() >= LEAST_STATEMENTS;
  }

  public void awaitCalm() {
    for (Deadline end = Deadline.after(LONGEST_HOLD); !isCalm(); ) {
      if (end.passed()) {
        before = traffic.within(LONGEST_HOLD);
        return;
      }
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
