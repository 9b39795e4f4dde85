package turntable.engine.write.lock;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import turntable.engine.run.AgainException;
import turntable.net.Transport;

/** How one request waits for other transactions. */
public interface Waiting {
  /** For work that no client waits for, and that must not wait itself. */
  Waiting NEVER =
      (event, _) -> {
        event.completeExceptionally(AgainException.overtaken());
        Transport.await(event);
      };

  /**
   * Whom a request waits for.
   *
   * @param holders the transactions whose locks are in its way
   * @param ahead those that it stands behind in the queue, and may pass to end a deadlock
   */
  record Blockers(long[] holders, long[] ahead) {
    static Blockers of(List<Holder> holders, List<Holder> ahead) {
      return new Blockers(ids(holders), ids(ahead));
    }

    private static long[] ids(List<Holder> holders) {
      return holders.stream().mapToLong(holder -> holder.transaction).toArray();
    }

    /** Zero if the wait is just ending. */
    long first() {
      return holders.length > 0 ? holders[0] : ahead.length > 0 ? ahead[0] : 0;
    }
  }

  interface Cause {
    Blockers blockers();

    default void passQueue() {}
  }

  /** Waits for the event, or fails it and throws if the wait must end. */
  void until(CompletableFuture<Void> event, Cause cause);

  /** For long work between waits. It throws if the request is cancelled. */
  default void giveWay() {}
}
