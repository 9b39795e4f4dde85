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

  /** Queues show in the p90 before they show in the median, and it is steadier than the p99. */
  private static final Limit MOST = new Limit(0.9, 200, 1.5, 1);

  /** A busy row's queue shows only in the slowest few. */
  private static final Limit SLOWEST = new Limit(0.99, 1_000, 2, 5);

  private record Limit(double share, int leastStatements, double slowdown, double unnoticedMillis) {
    boolean isPassed(EngineTraffic usual, EngineTraffic now) {
      return Math.min(usual.statements(), now.statements()) >= leastStatements
          && now.millisAt(share) > slowdown * usual.millisAt(share) + unnoticedMillis;
    }
  }

  private final TrafficWindow traffic;
  private final Traffic before;

  /** Waits that have outlasted a hold. They count as usual only until they are over. */
  private Traffic accepted;

  private volatile boolean wasCalm = true;

  public Pace(TrafficWindow traffic) {
    this.traffic = traffic;
    before = traffic.recent();
    accepted = before;
  }

  public boolean isCalm() {
    Traffic lately = traffic.within(LATELY);
    boolean asBefore = !isStrained(before, lately);
    if (asBefore) {
      accepted = before;
    }
    boolean calm = asBefore || !isStrained(accepted, lately);
    wasCalm = calm;
    return calm;
  }

  /** What {@link #isCalm} said last. Any thread may ask. */
  public boolean wasCalm() {
    return wasCalm;
  }

  /** Statements a second, before the move. */
  public double rate() {
    return (double) before.a().plus(before.b()).statements()
        / ControlProtocol.TRAFFIC_WINDOW_SECONDS;
  }

  /** One proxy's report has too few statements for a steady p99. */
  boolean isStrainedBy(Traffic lately) {
    return MOST.isPassed(before.a().plus(before.b()), lately.a().plus(lately.b()));
  }

  boolean hasTraffic() {
    return before.a().plus(before.b()).statements() >= MOST.leastStatements;
  }

  public void awaitCalm() {
    for (Deadline end = Deadline.after(LONGEST_HOLD); !isCalm(); ) {
      if (end.passed()) {
        accepted = traffic.within(LONGEST_HOLD);
        return;
      }
      LockSupport.parkNanos(STEP.toNanos());
    }
  }

  static boolean isStrained(Traffic before, Traffic lately) {
    EngineTraffic usual = before.a().plus(before.b());
    EngineTraffic now = lately.a().plus(lately.b());
    return MOST.isPassed(usual, now) || SLOWEST.isPassed(usual, now);
  }
}
