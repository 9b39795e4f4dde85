package turntable.system.simulation;

import java.util.List;
import turntable.system.ClockReadings;

/**
 * Counts the readings that escape the {@link Agent}. One is enough to keep a seed from replaying.
 */
public final class Clocks {
  private Clocks() {}

  public static void main(String[] arguments) {
    Scenarios.play(
        arguments,
        "real readings",
        _ ->
            String.valueOf(
                otherThan(Hooks.nanoTime(), ClockReadings.nanos())
                    + otherThan(Hooks.currentTimeMillis(), ClockReadings.millis())));
  }

  private static long otherThan(long simulated, List<Long> readings) {
    return readings.stream().filter(each -> each != simulated).count();
  }
}
