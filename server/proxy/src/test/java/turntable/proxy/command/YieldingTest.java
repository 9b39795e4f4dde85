package turntable.proxy.command;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.net.TimeLimits;

class YieldingTest {
  private Duration elapsed = Duration.ZERO;
  private final Yielding yielding = new Yielding(() -> elapsed.toNanos());

  /** A transaction of just over a second counts as keeping its lock only near its end. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 100})
  void theLongestWaitComesInTimeThoughSomeHoldersKeepTheirLocks(int keptOneIn) {
    for (int attempt = 1; waitInVain() < Yielding.LONGEST_WAIT_MILLIS; attempt++) {
      if (attempt % keptOneIn == 0) {
        yielding.afterKeptLock(this::pass);
      } else {
        yielding.afterMovingQueue(this::pass);
      }
    }
    assertThat(elapsed.plus(TimeLimits.LEAST_FOR_COMMIT)).isLessThan(TimeLimits.STATEMENT);
  }

  @Test
  void behindALongJobWritersPassFiveTimesAsLongAsTheyWait() {
    long waited = 0;
    int longest = 0;
    for (int attempt = 1; attempt <= 64; attempt++) {
      int wait = waitInVain();
      waited += wait;
      longest += wait == Yielding.LONGEST_WAIT_MILLIS ? 1 : 0;
      yielding.afterKeptLock(this::pass);
    }
    assertThat(elapsed).hasMillis(6 * waited);
    assertThat(longest).isEqualTo(2);
  }

  private int waitInVain() {
    int millis = yielding.nextWaitMillis();
    pass(Duration.ofMillis(millis));
    return millis;
  }

  private void pass(Duration time) {
    elapsed = elapsed.plus(time);
  }
}
