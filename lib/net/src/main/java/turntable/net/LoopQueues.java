package turntable.net;

import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.StreamSupport;

/** The work that waits for a node's network threads. */
public record LoopQueues(EventLoopGroup loops) {
  private static final Path SCHEDULING = Path.of("/proc/thread-self/schedstat");

  /** A concurrent collector also reports the time of its whole cycles. */
  private static final List<GarbageCollectorMXBean> PAUSING =
      ManagementFactory.getGarbageCollectorMXBeans().stream()
          .filter(collector -> !collector.getName().endsWith("Cycles"))
          .toList();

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
        PAUSING.stream().mapToLong(GarbageCollectorMXBean::getCollectionTime).sum());
  }

  /**
   * For how long the calling thread has waited for a processor, or 0 if Linux does not count it.
   */
  public long starvedNanos() {
    try {
      return Long.parseLong(Files.readString(SCHEDULING).split(" ", -1)[1]);
    } catch (IOException _) {
      return 0;
    }
  }
}
