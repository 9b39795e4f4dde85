package turntable.system;

import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Reads the clocks as the product may. The simulation leaves its own package as it is. */
public final class ClockReadings {
  private static final LongSupplier STOPWATCH = System::nanoTime;

  private ClockReadings() {}

  public static List<Long> nanos() {
    LongSupplier stopwatch = System::nanoTime;
    return List.of(System.nanoTime(), stopwatch.getAsLong(), STOPWATCH.getAsLong());
  }

  public static List<Long> millis() {
    LongSupplier millis = System::currentTimeMillis;
    Supplier<Instant> now = Instant::now;
    return List.of(millis.getAsLong(), now.get().toEpochMilli(), InstantSource.system().millis());
  }
}
