package turntable.cli.cluster;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * Lets the concurrent collector use more of the heap once it has to work hard. Until then the node
 * stays within pages that were touched at its start. The limit is soft: work that needs more at
 * once gets it.
 */
public final class HeapGrowth {
  private static final String SOFT_LIMIT = "SoftMaxHeapSize";
  private static final Duration PERIOD = Duration.ofSeconds(2);

  /** The share of the time for which collections may be under way. */
  private static final double MOST_BUSY = 0.2;

  private static final double STEP = 1.25;

  private HeapGrowth() {}

  /** Does nothing for a heap without a soft limit. */
  public static void start() {
    Thread.ofPlatform().name("heap-growth").daemon().start(HeapGrowth::follow);
  }

  private static void follow() {
    HotSpotDiagnosticMXBean vm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    long most = Runtime.getRuntime().maxMemory();
    long limit = Long.parseLong(vm.getVMOption(SOFT_LIMIT).getValue());
    long collected = collectingMillis();
    double wasBusy = 0;
    while (limit < most) {
      LockSupport.parkNanos(PERIOD.toNanos());
      long before = collected;
      collected = collectingMillis();
      double busy = (double) (collected - before) / PERIOD.toMillis();
      // One long collection of the whole heap is no sign of pressure.
      if (Math.min(busy, wasBusy) > MOST_BUSY) {
        limit = Math.min(most, (long) (limit * STEP));
        vm.setVMOption(SOFT_LIMIT, String.valueOf(limit));
      }
      wasBusy = busy;
    }
  }

  private static long collectingMillis() {
    return ManagementFactory.getGarbageCollectorMXBeans().stream()
        .mapToLong(GarbageCollectorMXBean::getCollectionTime)
        .sum();
  }
}
