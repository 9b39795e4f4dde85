package turntable.system.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import turntable.system.ToleratesPauses;

@ToleratesPauses
class WatchdogTest {
  @ParameterizedTest
  @CsvSource({"exit, true", "exec sleep 600, false", "while :; do :; done, false"})
  void endsAProcessThatSpinsOrHangs(String script, boolean inTime) throws Exception {
    Process process = new ProcessBuilder("sh", "-c", script).start();
    try {
      assertThat(Watchdog.endsWithin(process, Duration.ofSeconds(1))).isEqualTo(inTime);
    } finally {
      process.destroyForcibly();
    }
  }
}
