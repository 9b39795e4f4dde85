package turntable.controlapi;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import turntable.controlapi.ControlProtocol.Traffic;

/**
 * Spaces out a burst of flips through one proxy, as far as that proxy's other statements suffer.
 */
public final class FlipRate {
  private static final double FIRST_PER_SECOND = 100;
  private static final double LEAST_PER_SECOND = 25;
  private static final double MOST_PER_SECOND = 100_000;

  /** For each report, of which there are four a second. */
  private static final double GROWTH = 1.2;

  /** A burst starts with credit for this long, so a few tables flip at once. */
  private static final long CREDIT_NANOS = Duration.ofMillis(250).toNanos();

  private static final long END_OF_BURST_NANOS = Duration.ofSeconds(2).toNanos();

  /** The wait counts against the flip's deadline. */
  private static final long LONGEST_WAIT_NANOS = Duration.ofSeconds(2).toNanos();

  /** After so many strained reports in a row, the flips are not the cause. */
  private static final int LASTING_STRAIN = 20;

  private final TrafficWindow traffic = new TrafficWindow();
  private @Nullable Pace burst;
  private double perSecond = FIRST_PER_SECOND;
  private long lastTurn;
  private int strained;

  public synchronized void note(Traffic lately) {
    traffic.add(lately);
    if (burst != null) {
      strained = burst.isStrainedBy(lately) ? strained + 1 : 0;
      perSecond =
          Math.clamp(
              strained > 0 ? perSecond / 2 : perSecond * GROWTH, LEAST_PER_SECOND, MOST_PER_SECOND);
      if (strained >= LASTING_STRAIN) {
        burst = new Pace(traffic);
      }
    }
  }

  /** Takes a flip's turn at this reading of the nanosecond clock, and tells how far off that is. */
  public synchronized Duration nextTurn(long now) {
    if (burst == null || now - lastTurn > END_OF_BURST_NANOS) {
      burst = new Pace(traffic);
      perSecond = burst.hasTraffic() ? FIRST_PER_SECOND : MOST_PER_SECOND;
      lastTurn = now - CREDIT_NANOS;
      strained = 0;
    }
    long wait =
        Math.clamp(lastTurn - now + (long) (1e9 / perSecond), -CREDIT_NANOS, LONGEST_WAIT_NANOS);
    lastTurn = now + wait;
    return Duration.ofNanos(Math.max(0, wait));
  }
}
