package turntable.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

class GatheringTest {
  private static final int LOOPS = 8;
  private static final double WINDOW_SECONDS = 0.05;
  private static final double SECONDS_PER_REQUEST = 50e-6;

  private final Gathering gathering = new Gathering(LOOPS);
  private int width;

  private int offer(double rate, int windows) {
    for (int i = 0; i < windows; i++) {
      int used = width == 0 ? LOOPS : width;
      double served = Math.min(rate, used / SECONDS_PER_REQUEST);
      double[] busy = new double[LOOPS];
      Arrays.fill(busy, 0, used, served * SECONDS_PER_REQUEST / used);
      width =
          gathering.after(
              new LoopLoads.Window(WINDOW_SECONDS, busy), (long) (served * WINDOW_SECONDS), 0);
    }
    return width;
  }

  @Test
  void lightLoadIsLeftAlone() {
    assertThat(offer(1_300, 200)).isZero();
    assertThat(offer(8_000, 200)).isEqualTo(1);
    assertThat(offer(1_300, 200)).isZero();
  }

  @Test
  void loopsAreAddedSoonAndGivenUpSlowly() {
    assertThat(offer(8_000, 200)).isEqualTo(1);
    assertThat(offer(60_000, 6)).isGreaterThanOrEqualTo(4);
    assertThat(offer(8_000, 40)).isGreaterThanOrEqualTo(4);
    assertThat(offer(8_000, 200)).isEqualTo(1);
  }

  @Test
  void aNodeThatNeedsEveryLoopGathersNoOne() {
    assertThat(offer(8_000, 200)).isEqualTo(1);
    assertThat(offer(150_000, 60)).isZero();
    assertThat(offer(150_000, 200)).isZero();
  }

  @Test
  void oneFullMomentMovesNoOne() {
    assertThat(offer(8_000, 200)).isEqualTo(1);
    assertThat(offer(20_000, 2)).isEqualTo(1);
  }

  @Test
  void aRateThatWaversMovesNoOne() {
    int settled = offer(22_000, 200);
    for (int i = 0; i < 20; i++) {
      assertThat(offer(i % 2 == 0 ? 27_000 : 17_000, 40)).isEqualTo(settled);
    }
  }
}
