package turntable.proxy.drift;

import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import turntable.catalog.api.ReadPoint;
import turntable.controlapi.DriftReport;
import turntable.controlapi.KnownShape;
import turntable.proxy.dispatch.Invocation;
import turntable.proxy.dispatch.Statement;

/**
 * The second layer. It spends a hundredth of the engines' time on shadow runs, always on the shape
 * that has had the least.
 */
final class Sampler {
  private static final double BUDGET = 0.01;

  /** Enough savings for a query of half a minute. */
  private static final double MAX_CREDIT_MICROS = 60e6;

  /**
   * How far the budget may be overdrawn for a shape's first sample. Later samples wait until that
   * is paid back.
   */
  private static final double MAX_DEBT_MICROS = 1e6;

  /** A busy shape offers a newer run this often. */
  private static final long OFFER_GAP_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Far inside the retention of old versions. */
  private static final long MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(30);

  private static final int MAX_OFFERS = 5_000;
  private static final int SAMPLES_PER_TURN = 32;

  private record Offer(
      Watch watch,
      Statement statement,
      Invocation invocation,
      ReadPoint point,
      long at,
      long micros) {}

  private final Map<Watch, Offer> offers = new ConcurrentHashMap<>();
  private final Shadow shadow;
  private final Meter meter;
  private double creditMicros;
  private long earnedFrom;

  Sampler(Shadow shadow, Meter meter) {
    this.shadow = shadow;
    this.meter = meter;
  }

  void offer(
      Watch watch,
      Statement statement,
      Invocation invocation,
      ReadPoint point,
      long now,
      long micros) {
    if (now - watch.offeredAt > OFFER_GAP_NANOS
        && watch.known.verdict() == KnownShape.Verdict.PASSED
        && offers.size() < MAX_OFFERS) {
      watch.offeredAt = now;
      if (Shadow.repeatable(statement, invocation, point)) {
        offers.put(watch, new Offer(watch, statement, invocation, point, now, micros));
      }
    }
  }

  /** Runs a few samples if the budget allows. Called by one thread. */
  void takeTurn(Predicate<Watch> allowed) {
    long earned = meter.engineMicros();
    creditMicros = Math.min(MAX_CREDIT_MICROS, creditMicros + (earned - earnedFrom) * BUDGET);
    earnedFrom = earned;
    long now = System.nanoTime();
    offers.values().removeIf(offer -> now - offer.at() > MAX_AGE_NANOS);
    // Counting what it would cost lets cheap shapes go first, and makes the budget save up for a
    // dear one in its turn.
    Comparator<Offer> leastSampled =
        Comparator.comparing((Offer offer) -> !isFirst(offer))
            .thenComparingLong(offer -> offer.watch().sampledMicros + offer.micros());
    for (Offer next :
        offers.values().stream().sorted(leastSampled).limit(SAMPLES_PER_TURN).toList()) {
      if (creditMicros + (isFirst(next) ? MAX_DEBT_MICROS : 0) < 2.0 * next.micros()) {
        return;
      }
      offers.remove(next.watch());
      if (allowed.test(next.watch())) {
        sample(next);
      }
    }
  }

  /** A dear statement has to save up like any other. */
  private static boolean isFirst(Offer offer) {
    return offer.watch().sampledMicros == 0 && 2.0 * offer.micros() < MAX_DEBT_MICROS;
  }

  private void sample(Offer offer) {
    long start = System.nanoTime();
    try {
      shadow.agree(
          offer.watch(),
          offer.statement(),
          offer.invocation(),
          offer.point(),
          DriftReport.Layer.SAMPLE);
    } finally {
      long micros = (System.nanoTime() - start) / 1_000;
      // A wait for a failed node is not engine time, and must not put sampling off for hours.
      creditMicros -= Math.min(micros, 20 * offer.micros() + 100_000);
      offer.watch().sampledMicros += micros;
      meter.sampled(micros);
    }
  }
}
