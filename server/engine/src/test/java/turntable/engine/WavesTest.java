package turntable.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntToDoubleFunction;
import org.junit.jupiter.api.Test;
import turntable.catalog.api.Fleet;

class WavesTest {
  private static final long TICK_NANOS = 100_000_000;

  private final Waves waves = new Waves();

  /**
   * Gives a node the work of its share, and returns its longest queue in seconds. {@code capacity}
   * is how many sixteenths it can serve in each second since its start.
   */
  private double serve(int seconds, IntToDoubleFunction capacity) {
    double queued = 0;
    double longest = 0;
    for (int tick = 0; tick < 10 * seconds && !waves.areOver(); tick++) {
      queued = Math.max(0, queued + 0.1 * (waves.share() / capacity.applyAsDouble(tick / 10) - 1));
      longest = Math.max(longest, queued);
      waves.note(TICK_NANOS, (long) (queued * 1e9));
    }
    return longest;
  }

  @Test
  void aNodeThatKeepsUpSoonHasAllItsTables() {
    serve(8, _ -> 100);
    assertThat(waves.share()).isEqualTo(Fleet.WHOLE_SHARE);
    serve(31, _ -> 100);
    assertThat(waves.areOver()).isTrue();
  }

  @Test
  void aColdNodeTakesThemAsItWarmsUp() {
    assertThat(serve(240, second -> 1 + second / 2.0)).isLessThan(1);
    assertThat(waves.areOver()).isTrue();
  }

  @Test
  void aSlowNodeKeepsWhatItCanServe() {
    assertThat(serve(600, _ -> 6.5)).isLessThan(1);
    assertThat(waves.share()).isBetween(1, 7);
  }

  @Test
  void oneLongPauseIsSoonMadeUpFor() {
    serve(8, _ -> 100);
    waves.note(10 * TICK_NANOS, 9 * TICK_NANOS);
    serve(10, _ -> 100);
    assertThat(waves.share()).isEqualTo(Fleet.WHOLE_SHARE);
  }
}
