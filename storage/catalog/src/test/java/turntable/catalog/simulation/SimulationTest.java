package turntable.catalog.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Runs fixed seeds. {@code -Dsimulation.first=N -Dsimulation.count=M} runs others, or replays one.
 */
class SimulationTest {
  private final long first = Long.getLong("simulation.first", 0);
  private final long count = Long.getLong("simulation.count", 150);

  /** Fails on any violation, and says how often each thing happened. */
  private Map<String, Long> runSeeds(LongFunction<Simulation.Report> run) {
    Map<String, Long> counts = new ConcurrentSkipListMap<>();
    List<String> failures =
        LongStream.range(first, first + count)
            .parallel()
            .boxed()
            .flatMap(seed -> {
              Simulation.Report report = run.apply(seed);
              report.counts().forEach((what, times) -> counts.merge(what, times, Long::sum));
              return report.violations().stream()
                  .limit(1)
                  .map(violation -> "seed " + seed + ": " + violation);
            })
            .toList();
    System.out.println(count + " seeds: " + counts);
    assertThat(failures).isEmpty();
    return counts;
  }

  @Test
  void promisesHoldWhileMembersAreTakenOutAndPutBack() {
    Map<String, Long> counts = runSeeds(Simulation::runWithAbsences);
    if (count >= 100) {
      assertThat(counts)
          .containsKeys("a member was excused", "LOSE_DATA", "changes of members done");
    }
  }

  @Test
  void promisesHoldOnSlowAndFullDisks() {
    Map<String, Long> counts = runSeeds(Simulation::runWithSlowDisks);
    if (count >= 100) {
      assertThat(counts).containsKeys("DISK_FULL", "LOSE_DATA", "POWER_LOSS_EVERYWHERE");
    }
  }

  @Test
  void promisesHoldUnderFaults() {
    Map<String, Long> counts = runSeeds(Simulation::run);
    if (count >= 100) {
      assertThat(counts)
          .containsKeys(
              "FENCE",
              "DISTRUSTED",
              "SCHEMA",
              "ROWS",
              "FLOOR",
              "ORDER",
              "FILES",
              "CANCELLED",
              "Unknown",
              "LOSE_DATA",
              "FAIL_DISK",
              "HALVE",
              "changes of members done");
    }
  }

  @Test
  void aSeedReplaysExactly() {
    for (long seed = 0; seed < 5; seed++) {
      assertThat(Simulation.run(seed)).isEqualTo(Simulation.run(seed));
    }
  }
}
