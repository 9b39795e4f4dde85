package turntable.proxy.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.function.DoubleUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Plays 200 statements a second, whose milliseconds depend on the part that others are left. */
class ThrottleTest {
  private static final long MILLI = 1_000_000;

  private final Random random = new Random(1);
  private final Throttle throttle = new Throttle(0);
  private long now;

  private static double overloaded(double part) {
    return Math.max(2, 20 * part);
  }

  /** Returns the mean part. A crowd waits once it is held back. */
  private double play(int seconds, DoubleUnaryOperator millis) {
    double sum = 0;
    for (int i = 0; i < seconds * 200; i++) {
      now += 5 * MILLI;
      double part = throttle.part(now);
      if (part < 0.5) {
        throttle.noteCrowd(now);
      }
      throttle.noteEnded(
          (long) (millis.applyAsDouble(part) * random.nextDouble(0.5, 1.5) * MILLI), now);
      sum += part;
    }
    return sum / seconds / 200;
  }

  @Test
  void aCrowdIsHeldBackForAsLongAsItSlowsTheStatements() {
    assertThat(play(5, _ -> 2)).isGreaterThan(0.95);
    play(1, ThrottleTest::overloaded);
    assertThat(overloaded(play(120, ThrottleTest::overloaded))).isBetween(2.0, 4.0);
    play(2, _ -> 2);
    assertThat(play(1, _ -> 2)).isGreaterThan(0.95);
  }

  @Test
  void itIsHeldBackEvenIfItCameFirst() {
    throttle.noteCrowd(now);
    play(3, ThrottleTest::overloaded);
    assertThat(overloaded(play(10, ThrottleTest::overloaded))).isLessThan(4);
  }

  @Test
  void othersAreLetGoIfTheyAreNotTheCause() {
    play(5, _ -> 2);
    play(6, _ -> 30);
    assertThat(play(5, _ -> 30)).isGreaterThan(0.9);
  }

  /** One client sends quick statements, and then long ones or ones that wait for a lock. */
  @ParameterizedTest
  @ValueSource(ints = {30, 100, 300, 500, 1900})
  void aFewLongStatementsDoNotHoldOthersBackForLong(int millis) {
    play(5, _ -> 0.1);
    for (long start = now; now - start < 60_000 * MILLI; ) {
      for (int waited = 0; waited < millis; waited += 10) {
        now += 10 * MILLI;
        if (throttle.part(now) < 0.5) {
          assertThat((now - start) / MILLI).as("held back after so long").isLessThan(25_000);
          throttle.noteCrowd(now);
        }
      }
      throttle.noteEnded(millis * MILLI, now);
    }
  }

  @Test
  void othersAreLetGoOnceTheStatementsStop() {
    play(5, _ -> 2);
    play(1, ThrottleTest::overloaded);
    assertThat(throttle.part(now)).isLessThan(0.5);
    assertThat(throttle.part(now + 2_000 * MILLI)).isOne();
  }
}
