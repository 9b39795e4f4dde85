package turntable.system.simulation;

import java.util.List;
import turntable.catalog.simulation.World;

/** The small troubles that last a whole run. Each count says how seldom that one strikes. */
record Weather(
    long latencyNanos,
    int lateMessage,
    int stalledThread,
    int preemption,
    int skewedTimer,
    int slowBlob) {
  private static final int NEVER = Integer.MAX_VALUE;
  static final Weather FAIR = new Weather(200_000, NEVER, NEVER, NEVER, NEVER, NEVER);

  /** Fair, but threads race as they would on several processors. */
  static final Weather RACING = new Weather(200_000, NEVER, NEVER, 50, NEVER, NEVER);

  /** Nothing takes time but what a scenario delays. */
  static final Weather STILL = new Weather(1, NEVER, NEVER, NEVER, NEVER, NEVER);

  /** Threads race, but nothing is so late that a node is taken for dead. */
  static Weather mild(World world) {
    return new Weather(
        world.anyOf(List.of(100_000L, 1_000_000L)),
        NEVER,
        world.anyOf(List.of(2_000, NEVER)),
        world.anyOf(List.of(5, 50, NEVER)),
        NEVER,
        NEVER);
  }

  static Weather any(World world) {
    return new Weather(
        world.anyOf(List.of(100_000L, 1_000_000L, 8_000_000L)),
        world.anyOf(List.of(300, 5_000, NEVER)),
        world.anyOf(List.of(100, 2_000, NEVER)),
        world.anyOf(List.of(5, 50, NEVER)),
        6,
        30);
  }
}
