package turntable.controlapi;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import turntable.controlapi.ControlProtocol.Traffic;

class PaceTest {
  private final Traffic before = traffic(waits(10_000, 2), EngineTraffic.NONE);

  @Test
  void aQueueOnEitherEngineHoldsTheMove() {
    assertThat(Pace.isStrained(before, traffic(waits(800, 2), waits(200, 20)))).isTrue();
    assertThat(Pace.isStrained(before, traffic(waits(800, 20), waits(200, 2)))).isTrue();
  }

  @Test
  void soDoesAQueueOfAFewStatements() {
    assertThat(Pace.isStrained(before, traffic(waits(9_800, 2), waits(200, 100)))).isTrue();
    assertThat(Pace.isStrained(before, traffic(waits(9_950, 2), waits(50, 100)))).isFalse();
  }

  @Test
  void usualWaitsAndFewStatementsDoNot() {
    assertThat(Pace.isStrained(before, traffic(waits(500, 2), waits(500, 2)))).isFalse();
    assertThat(Pace.isStrained(before, traffic(waits(50, 900), waits(50, 900)))).isFalse();
    assertThat(Pace.isStrained(Traffic.NONE, before)).isFalse();
  }

  @Test
  void aBurstOfFlipsSlowsUnderStrainAndSpeedsUpWithout() {
    FlipRate rate = new FlipRate();
    rate.note(before);
    assertThat(rate.nextTurn(0)).isZero();
    IntStream.range(0, 30).forEach(_ -> rate.nextTurn(0));
    Duration first = gapOf(rate);
    rate.note(traffic(waits(100, 2), waits(900, 40)));
    assertThat(gapOf(rate)).isEqualTo(first.multipliedBy(2));
    IntStream.range(0, 5).forEach(_ -> rate.note(before));
    assertThat(gapOf(rate)).isPositive().isLessThan(first);
  }

  @Test
  void aLastingStrainDoesNotSlowItForEver() {
    FlipRate rate = new FlipRate();
    rate.note(before);
    IntStream.range(0, 30).forEach(_ -> rate.nextTurn(0));
    Duration first = gapOf(rate);
    IntStream.range(0, 40).forEach(_ -> rate.note(traffic(waits(900, 40), waits(900, 40))));
    assertThat(gapOf(rate)).isLessThan(first);
  }

  @Test
  void aSlowEngineHaltsAMoveOnlyIfItDoesNotRecover() {
    TrafficWindow window = new TrafficWindow();
    window.add(traffic(EngineTraffic.NONE, waits(5_000, 300)));
    assertThat(window.lastingHarm(before.a())).isPresent();
    window.add(traffic(EngineTraffic.NONE, waits(500, 3)));
    assertThat(window.lastingHarm(before.a())).isEmpty();
  }

  private static Duration gapOf(FlipRate rate) {
    return rate.nextTurn(0).minus(rate.nextTurn(0)).negated();
  }

  private static Traffic traffic(EngineTraffic a, EngineTraffic b) {
    return new Traffic(a, b, 0, 0, 0);
  }

  private static EngineTraffic waits(long statements, long millis) {
    long[] waits = new long[EngineTraffic.BUCKETS];
    waits[EngineTraffic.bucketOf(millis * 1_000)] = statements;
    return new EngineTraffic(0, waits);
  }
}
