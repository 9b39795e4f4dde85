package turntable.control.traffic;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import turntable.controlapi.ControlProtocol;
import turntable.controlapi.ControlProtocol.Traffic;
import turntable.controlapi.EngineTraffic;

/** The fleet's traffic over the last few seconds. */
public final class TrafficWindow {

  /** Fewer statements than this say nothing about an engine. */
  private static final int LEAST_STATEMENTS = 200;

  private static final double MAX_FAULT_SHARE = 0.01;
  private static final double MAX_SLOWDOWN = 10;

  /** A median below this harms nobody, whatever it was before. */
  private static final double HARMLESS_MILLIS = 50;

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

  /**
   * Why engine B is doing harm, judged against engine A before the move and now, so that a fault
   * that hits both is not blamed on it.
   */
  public static Optional<String> harm(EngineTraffic before, Traffic now) {
    EngineTraffic b = now.b();
    if (b.statements() < LEAST_STATEMENTS) {
      return Optional.empty();
    }
    if (faultShare(b)
        > Math.max(
            MAX_FAULT_SHARE, MAX_SLOWDOWN * Math.max(faultShare(before), faultShare(now.a())))) {
      return Optional.of(b.faults() + " of " + b.statements() + " statements failed on engine B");
    }
    double usual = Math.max(before.millisAt(0.5), now.a().millisAt(0.5));
    return usual > 0 && b.millisAt(0.5) > Math.max(HARMLESS_MILLIS, MAX_SLOWDOWN * usual)
        ? Optional.of(
            String.format(
                Locale.ROOT,
                "the median statement took %.0f ms on engine B, against %.1f ms on A",
                b.millisAt(0.5),
                usual))
        : Optional.empty();
  }

  private static double faultShare(EngineTraffic traffic) {
    return (double) traffic.faults() / Math.max(1, traffic.statements());
  }
}
