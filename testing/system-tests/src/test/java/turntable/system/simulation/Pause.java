package turntable.system.simulation;

import java.time.Duration;
import turntable.bench.faults.work.Workload;
import turntable.catalog.simulation.World;

/** Simulated sleep. */
final class Pause {
  private Pause() {}

  static void of(long nanos) {
    Workload.pause(Duration.ofNanos(nanos));
  }

  static void upTo(World world, int millis) {
    of(world.random.nextLong(millis * 1_000_000L));
  }
}
