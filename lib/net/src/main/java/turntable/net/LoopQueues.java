package turntable.net;

import com.sun.management.OperatingSystemMXBean;
import io.netty.channel.EventLoopGroup;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.StreamSupport;

/** The work that waits for a node's network threads. */
public record LoopQueues(EventLoopGroup loops) {
  private static final OperatingSystemMXBean SYSTEM =
      (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
  private static final double OWN_CORES = Math.max(1, Cores.ofThisNode());

  /** Completes once each thread has got past what waits for it now. */
  public CompletableFuture<?> passed() {
    return CompletableFuture.allOf(
        StreamSupport.stream(loops.spliterator(), false)
            .filter(loop -> !loop.isShuttingDown())
            .map(loop -> CompletableFuture.runAsync(() -> {}, loop))
            .toArray(CompletableFuture[]::new));
  }

  /** For how long the collector has stopped them since the process began. */
  public long pausedNanos() {
    return TimeUnit.MILLISECONDS.toNanos(
        ManagementFactory.getGarbageCollectorMXBeans().stream()
            // A concurrent collector also reports the time of its whole cycles.
            .filter(collector -> !collector.getName().endsWith("Cycles"))
            .mapToLong(GarbageCollectorMXBean::getCollectionTime)
            .sum());
  }

  /** The processor time that the process has used, for each core that it may count on. */
  public long busyNanos() {
    return (long) (SYSTEM.getProcessCpuTime() / OWN_CORES);
  }
}
