package turntable.controlapi;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import turntable.controlapi.ControlProtocol.Traffic;
import turntable.net.Deadline;

/** The fleet's traffic over the last few seconds. */
public final class TrafficWindow {

  /** Fewer statements than this say nothing about an engine. */
  private static final int LEAST_STATEMENTS = 200;

  private static final double MAX_FAULT_SHARE = 0.01;
  private static final double MAX_SLOWDOWN = 10;

  /** A median below this harms nobody, whatever it was before. */
  private static final double HARMLESS_MILLIS = 50;

  private static final Duration TIME_TO_CATCH_UP = Duration.ofSeconds(3);
  private static final Duration LATELY = Duration.ofMillis(500);

  private record Timed(long nanoTime, Traffic traffic) {}

  private final Deque<Timed> reports = new ArrayDeque<>();

  public synchronized void add(Traffic traffic) {
    reports.add(new Timed(System.nanoTime(), traffic));
    expire();
  }

  public Traffic recent() {
    return within(Duration.ofSeconds(ControlProtocol.TRAFFIC_WINDOW_SECONDS));
  }

  public synchronized Traffic within(Duration time) {
    long now = System.nanoTime();
    return reports.reversed().stream()
        .takeWhile(report -> now - report.nanoTime() <= time.toNanos())
        .map(Timed::traffic)
        .reduce(Traffic.NONE, Traffic::plus);
  }

  private void expire() {
    while (!reports.isEmpty()
        && System.nanoTime() - reports.getFirst().nanoTime()
            > TimeUnit.SECONDS.toNanos(ControlProtocol.TRAFFIC_WINDOW_SECONDS)) {
      reports.removeFirst();
    }
  }

  /** As {@link #harm}, but it waits to see whether a slow engine B is only cold or catching up. */
  public Optional<String> lastingHarm(EngineTraffic before) {
    Optional<String> harm = harm(before, recent());
    for (Deadline end = Deadline.after(TIME_TO_CATCH_UP);
        harm.isPresent() && !isFaulty(before, recent()) && !end.passed(); ) {
      Traffic lately = within(LATELY);
      if (lately.b().statements() > 0 && !isSlow(before, lately)) {
        return Optional.empty();
      }
      LockSupport.parkNanos(LATELY.toNanos() / 4);
    }
    return harm;
  }

  /**
   * Why engine B is doing harm, judged against engine A before the move and now, so that a fault
   * that hits both is not blamed on it.
   */
  private static Optional<String> harm(EngineTraffic before, Traffic now) {
    EngineTraffic b = now.b();
    if (b.statements() < LEAST_STATEMENTS) {
      return Optional.empty();
    }
    if (isFaulty(before, now)) {
      return Optional.of(b.faults() + " of " + b.statements() + " statements failed on engine B");
    }
    return isSlow(before, now)
        ? Optional.of(
            String.format(
                Locale.ROOT,
                "the median statement took %.0f ms on engine B, against %.1f ms on A",
                b.millisAt(0.5),
                usualMillis(before, now)))
        : Optional.empty();
  }

  private static boolean isFaulty(EngineTraffic before, Traffic now) {
    return faultShare(now.b())
        > Math.max(
            MAX_FAULT_SHARE, MAX_SLOWDOWN * Math.max(faultShare(before), faultShare(now.a())));
  }

  private static boolean isSlow(EngineTraffic before, Traffic now) {
    double usual = usualMillis(before, now);
    return usual > 0 && now.b().millisAt(0.5) > Math.max(HARMLESS_MILLIS, MAX_SLOWDOWN * usual);
  }

  private static double usualMillis(EngineTraffic before, Traffic now) {
    return Math.max(before.millisAt(0.5), now.a().millisAt(0.5));
  }

  private static double faultShare(EngineTraffic traffic) {
    return (double) traffic.faults() / Math.max(1, traffic.statements());
  }
}
