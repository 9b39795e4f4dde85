package turntable.blob;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.RpcException;

/**
 * Brings a starting node a sound copy of every file of its groups, whether or not a controller
 * runs. Until that is done, the loss of another node's disk may lose files.
 */
public final class Refill implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Refill.class);
  private static final Duration PAUSE = Duration.ofMillis(100);
  private static final Duration STALLED_PAUSE = Duration.ofSeconds(1);
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private final CompletableFuture<Method.Nothing> done = new CompletableFuture<>();
  private final CompletableFuture<Method.Nothing> stalled = new CompletableFuture<>();
  private volatile boolean closed;

  Refill() {}

  /** Completes once the node has every file that was acknowledged before it started. */
  public CompletableFuture<Method.Nothing> done() {
    return done;
  }

  /** Completes if for some seconds it can copy nothing, for want of nodes or room. It goes on. */
  public CompletableFuture<Method.Nothing> stalled() {
    return stalled;
  }

  void run(String name, BlobRepair repair, ObjectDirectory directory) {
    Set<Integer> complete = Set.of();
    int scrubbed = 0;
    Deadline patience = Deadline.after(PATIENCE);
    while (!closed) {
      try {
        // The rounds go by names, so each name must first be known to stand for a sound file.
        for (; scrubbed < BlobRepair.GROUPS; scrubbed++) {
          if (closed) {
            return;
          }
          directory.scrub(scrubbed, BlobRepair.GROUPS);
          patience = Deadline.after(PATIENCE);
        }
        BlobRepair.Refilled round = repair.refill(name, directory.isNew(), complete);
        if (round.done()) {
          finish(directory);
          return;
        }
        complete = round.complete();
        patience = round.copied() > 0 ? Deadline.after(PATIENCE) : patience;
      } catch (BlobException | RpcException e) {
        LOG.debug("The refill waits: {}", e.getMessage());
      } catch (UncheckedIOException | IllegalStateException e) {
        LOG.warn("{} cannot check its files: {}", name, e.getMessage());
      }
      if (patience.passed() && stalled.complete(Method.NOTHING)) {
        LOG.warn("{} may lack files, and waits for other blob nodes or for room on its disk", name);
      }
      LockSupport.parkNanos((patience.passed() ? STALLED_PAUSE : PAUSE).toNanos());
    }
  }

  private void finish(ObjectDirectory directory) {
    try {
      directory.markFilled();
    } catch (IOException e) {
      LOG.warn("The next start will take this disk for a new one: {}", e.toString());
    }
    done.complete(Method.NOTHING);
  }

  @Override
  public void close() {
    closed = true;
  }
}
