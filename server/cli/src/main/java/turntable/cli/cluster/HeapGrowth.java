package turntable.cli.cluster;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * Lets the concurrent collector use more of the heap once it has to work hard, and makes the pages
 * first, so that no statement waits for them. The limit is soft: work that needs more at once gets
 * it.
 */
public final class HeapGrowth {
  private static final String SOFT_LIMIT = "SoftMaxHeapSize";
  private static final Duration PERIOD = Duration.ofMillis(250);

  /** The share of the time for which collections may be under way. */
  private static final double MOST_BUSY = 0.1;

  /** How much each period counts in that share. One long collection is no sign of pressure. */
  private static final double WEIGHT = 0.025;

  private static final double STEP = 1.25;

  /** The collector passes its limit in bursts, so pages are made this much further. */
  private static final double AHEAD = 1.25;

  private final HotSpotDiagnosticMXBean vm =
      ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
  private final HeapPages pages;
  private long limit = Long.parseLong(vm.getVMOption(SOFT_LIMIT).getValue());

  private HeapGrowth(HeapPages pages) {
    this.pages = pages;
  }

  /** Returns once the pages within the first limit are made. Only ZGC on Linux needs it. */
  public static void start() {
    HeapPages.ofThisProcess()
        .map(HeapGrowth::new)
        .ifPresent(growth -> {
          growth.makePagesFor(growth.limit, true);
          Thread.ofPlatform().name("heap-growth").daemon().start(growth::follow);
        });
  }

  private void makePagesFor(long bytes, boolean inParallel) {
    pages.makeUpTo((long) (bytes * AHEAD), inParallel);
  }

  private void follow() {
    Runtime runtime = Runtime.getRuntime();
    double busy = 0;
    while (limit < runtime.maxMemory()) {
      long before = collectingMillis();
      LockSupport.parkNanos(PERIOD.toNanos());
      busy += WEIGHT * ((double) (collectingMillis() - before) / PERIOD.toMillis() - busy);
      makePagesFor(runtime.totalMemory(), true);
      if (busy > MOST_BUSY) {
        limit = Math.min(runtime.maxMemory(), (long) (limit * STEP));
        makePagesFor(limit, false);
        vm.setVMOption(SOFT_LIMIT, String.valueOf(limit));
        busy /= STEP;
      }
    }
  }

  private static long collectingMillis() {
    return ManagementFactory.getGarbageCollectorMXBeans().stream()
        .mapToLong(GarbageCollectorMXBean::getCollectionTime)
        .sum();
  }
}
