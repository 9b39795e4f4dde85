package turntable.control.migration;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import turntable.controlapi.ControlProtocol.Traffic;
import turntable.controlapi.EngineTraffic;

class PaceTest {
  private final Traffic before = traffic(waits(10_000, 2), EngineTraffic.NONE);

  @Test
  void aQueueOnEitherEngineHoldsTheMove() {
    assertThat(Pace.isStrained(before, traffic(waits(800, 2), waits(200, 20)))).isTrue();
    assertThat(Pace.isStrained(before, traffic(waits(800, 20), waits(200, 2)))).isTrue();
  }

  @Test
  void usualWaitsAndFewStatementsDoNot() {
    assertThat(Pace.isStrained(before, traffic(waits(500, 2), waits(500, 2)))).isFalse();
    assertThat(Pace.isStrained(before, traffic(waits(50, 900), waits(50, 900)))).isFalse();
    assertThat(Pace.isStrained(Traffic.NONE, before)).isFalse();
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
