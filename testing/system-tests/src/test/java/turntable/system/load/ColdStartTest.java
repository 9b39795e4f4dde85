package turntable.system.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import turntable.net.TimeLimits;
import turntable.system.ProcessCluster;
import turntable.system.Shell;

/**
 * Shows the waits on a cold cluster, 11 to 42 s so far. Off, since its outcome depends on the
 * machine. Give it a rate, as in {@code -Dcold.rate=6000}, after a change to how nodes warm up. See
 * journal/bug-cold-nodes.md.
 */
@EnabledIfSystemProperty(named = "cold.rate", matches = "\\d+")
class ColdStartTest {
  private static final Pattern LONGEST_WAIT = Pattern.compile("Longest wait[^:]*: ([0-9.]+) ms");

  @Test
  @ExpectedToFail(value = "cold-cluster", withExceptions = AssertionError.class)
  void clientsThatKeepTheirRateFromTheStartWaitNoLongerThanPromised(@TempDir Path directory) {
    try (ProcessCluster cluster = new ProcessCluster(directory)) {
      String bench =
          "bench --tables 200 --rows 50000 --connections 1000 --warm-up 20 --before 10"
              + " --move none --job-seconds 0 --rate "
              + System.getProperty("cold.rate");
      String report =
          Shell.run(cluster.environment(), ProcessCluster.command(bench.split(" ", -1))).output();
      System.out.println(report);

      assertThat(
              Double.parseDouble(
                  LONGEST_WAIT.matcher(report).results().findFirst().orElseThrow().group(1)))
          .isLessThanOrEqualTo((double) TimeLimits.PROMISED.toMillis());
    }
  }
}
