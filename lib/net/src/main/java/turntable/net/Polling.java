package turntable.net;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * Tells one thread whether to look for its next event or to sleep. Waking an idle processor takes
 * longer than most requests do, so it looks while events come often and the machine has processors
 * to spare. That costs several times the work itself, so it is off unless the system property
 * {@code turntable.polling} is true.
 */
public final class Polling {
  public static final boolean ALLOWED =
      Boolean.getBoolean("turntable.polling") && Cores.oneToSpare();

  /**
   * What an event earns. It runs out as time passes, so polling starts at about 200 events a
   * second.
   */
  private static final long EARNED_NANOS = 5_000_000;

  /** More than a round of heartbeats earns, so that an idle node sleeps. */
  private static final long THRESHOLD_NANOS = 10 * EARNED_NANOS;

  private static final double MAX_MACHINE_LOAD = 0.7;
  private static final long LOAD_CHECK_NANOS = 500_000_000;

  private long creditNanos;
  private long countedAt = System.nanoTime();
  private long loadCheckedAt = countedAt;
  private boolean processorsToSpare;

  public void noteEvent() {
    creditNanos = Math.min(creditNanos + EARNED_NANOS, 2 * THRESHOLD_NANOS);
  }

  @SuppressWarnings("ThreadPriorityCheck")
  public boolean isWorthIt() {
    if (!ALLOWED) {
      return false;
    }
    long now = System.nanoTime();
    creditNanos = Math.max(0, creditNanos - (now - countedAt));
    countedAt = now;
    if (creditNanos < THRESHOLD_NANOS) {
      return false;
    }
    if (now - loadCheckedAt > LOAD_CHECK_NANOS) {
      loadCheckedAt = now;
      processorsToSpare =
          ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getCpuLoad()
              < MAX_MACHINE_LOAD;
    }
    if (processorsToSpare) {
      // The kernel often queues a thread that this one woke on this very processor.
      Thread.yield();
    }
    return processorsToSpare;
  }
}
