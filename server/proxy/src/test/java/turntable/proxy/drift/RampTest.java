package turntable.proxy.drift;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RampTest {
  private static final long BETWEEN_OFFERS = 20_000;

  private long now;

  @Test
  void itStartsSlowlyAndGrowsUntilTheCodeIsWarm() {
    Ramp ramp = new Ramp(1, now);
    long first = turns(ramp, false, 1);
    long next = turns(ramp, false, 19);
    long later = turns(ramp, false, 1);
    assertThat(first).isBetween(100L, 120L);
    assertThat(later).isGreaterThan(10 * first);
    assertThat(first + next + later + turns(ramp, false, 20)).isEqualTo(Ramp.ENOUGH_PER_NODE);
    assertThat(turns(ramp, true, 1)).isPositive();
  }

  @Test
  void proxiesShareEachNode() {
    assertThat(turns(new Ramp(0.1, now), false, 1)).isBetween(10L, 12L);
  }

  @Test
  void newPlansGoFirstButKeepToTheRate() {
    Ramp ramp = new Ramp(1, now);
    assertThat(turns(ramp, true, 1)).isBetween(110L, 130L);
    assertThat(ramp.hasTurn(false, now + 50_000_000)).isFalse();
    assertThat(ramp.hasTurn(true, now + 50_000_000)).isTrue();
  }

  @Test
  void aHoldEarnsNoBurst() {
    Ramp ramp = new Ramp(1, now);
    now += 10_000_000_000L;
    assertThat(turns(ramp, false, 1)).isBetween(100L, 120L);
  }

  private long turns(Ramp ramp, boolean newPlans, int seconds) {
    long turns = 0;
    for (long end = now + seconds * 1_000_000_000L; now < end; now += BETWEEN_OFFERS) {
      if (ramp.hasTurn(newPlans, now)) {
        ramp.take(now);
        turns++;
      }
    }
    return turns;
  }
}
