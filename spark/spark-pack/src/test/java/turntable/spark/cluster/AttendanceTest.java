package turntable.spark.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import turntable.engine.run.BatchStart;

class AttendanceTest {
  private final Attendance attendance = new Attendance(new BatchStart(), Duration.ofSeconds(7));
  private final List<String> dropped = new ArrayList<>();
  private boolean offersCores = true;

  private int workingAfter(int seconds) {
    return attendance.callRoll(
        Duration.ofSeconds(seconds), List.of("0"), _ -> offersCores, dropped::add);
  }

  private void requireWorkingFor(int seconds, int working) {
    for (int second = 0; second < seconds; second++) {
      assertThat(workingAfter(1)).isEqualTo(working);
    }
  }

  @Test
  void aSilentExecutorIsDroppedOnce() {
    requireWorkingFor(7, 1);
    requireWorkingFor(3, 0);
    assertThat(dropped).containsExactly("0");
  }

  @Test
  void oneThatIsStillStartingIsNeitherCountedNorDropped() {
    offersCores = false;
    requireWorkingFor(60, 0);
    offersCores = true;
    requireWorkingFor(7, 1);
    assertThat(dropped).isEmpty();
  }

  @Test
  void aPauseOfTheBatchNodeIsNoSilenceOfTheExecutor() {
    requireWorkingFor(1, 1);
    assertThat(workingAfter(60)).isEqualTo(1);
    assertThat(dropped).isEmpty();
  }
}
