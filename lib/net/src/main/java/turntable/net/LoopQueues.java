package turntable.net;

import io.netty.channel.EventLoopGroup;
import java.util.concurrent.CompletableFuture;
import java.util.stream.StreamSupport;

/** The work that waits for a node's network threads. */
public record LoopQueues(EventLoopGroup loops) {
  /** Completes once each thread has got past what waits for it now. */
  public CompletableFuture<?> passed() {
    return CompletableFuture.allOf(
        StreamSupport.stream(loops.spliterator(), false)
            .filter(loop -> !loop.isShuttingDown())
            .map(loop -> CompletableFuture.runAsync(() -> {}, loop))
            .toArray(CompletableFuture[]::new));
  }
}
