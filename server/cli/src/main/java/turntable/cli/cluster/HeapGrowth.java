package turntable.cli.cluster;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import turntable.cli.cluster.HeapPages.Processors;
import turntable.net.Deadline;

/**
 * Lets the concurrent collector use more of the heap once it has to work hard, and makes the pages
 * first, so that no statement waits for them. The limit is soft: work that needs more at once gets
 * it. Beside short statements the pages are made slowly, since the kernel's work on them can take
 * the whole machine. See journal/bugs/waits/growing-heaps.md.
 */
public final class HeapGrowth {
  private static final String SOFT_LIMIT = "SoftMaxHeapSize";
  private static final Duration PERIOD = Duration.ofMillis(250);

  /** The share of the time for which collections may be under way. */
  private static final double MOST_BUSY = 0.1;

  /** New pages then hold up more statements than further collections do. */
  private static final double MOST_BUSY_BESIDE_SHORT_WORK = 0.2;

  /** It outlasts a stall, in which the short work itself stands still. */
  private static final Duration GENTLE_FOR = Duration.ofSeconds(5);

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
          growth.makePagesFor(growth.limit, Processors.ALL);
          Thread.ofPlatform().name("heap-growth").daemon().start(growth::follow);
        });
  }

  private void makePagesFor(long bytes, Processors processors) {
    pages.makeUpTo((long) (bytes * AHEAD), processors);
  }

  private void follow() {
    Runtime runtime = Runtime.getRuntime();
    double busy = 0;
    Deadline gentleUntil = Deadline.after(Duration.ZERO);
    while (limit < runtime.maxMemory()) {
      long before = collectingMillis();
      MachineUse use = MachineUse.now();
      LockSupport.parkNanos(PERIOD.toNanos());
      if (MachineUse.now().since(use).hasShortWork()) {
        gentleUntil = Deadline.after(GENTLE_FOR);
      }
      boolean gently = !gentleUntil.passed();
      busy += WEIGHT * ((double) (collectingMillis() - before) / PERIOD.toMillis() - busy);
      makePagesFor(runtime.totalMemory(), gently ? Processors.PART_OF_ONE : Processors.ALL);
      if (busy > (gently ? MOST_BUSY_BESIDE_SHORT_WORK : MOST_BUSY)) {
        limit = Math.min(runtime.maxMemory(), (long) (limit * STEP));
        makePagesFor(limit, gently ? Processors.PART_OF_ONE : Processors.ONE);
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
