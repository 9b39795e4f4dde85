package turntable.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import turntable.net.Deadline;

/** Waits for what other threads bring about. */
public final class Polling {
  private Polling() {}

  public static void until(BooleanSupplier done) {
    for (Deadline patience = Deadline.after(Duration.ofMinutes(1)); !done.getAsBoolean(); ) {
      assertThat(patience.passed()).isFalse();
      LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
    }
  }
}
