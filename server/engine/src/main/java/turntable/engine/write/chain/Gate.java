package turntable.engine.write.chain;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import turntable.net.Deadline;
import turntable.sql.memory.Futures;

/**
 * Gives a table a quiet moment for a commit that lists no keys, which must be based on the head.
 * Waits here are bounded, because they only spare commits from being rejected.
 */
public final class Gate {
  private static final Duration MAX_WAIT_TO_PASS = Duration.ofSeconds(1);
  private static final Duration MAX_WAIT_FOR_QUIET = Duration.ofMillis(200);
  private static final long POLL_NANOS = 200_000;

  /** Owners whose commits are about to be sent, or are on their way through a proxy. */
  private final Set<Long> passing = ConcurrentHashMap.newKeySet();

  /** Changed under the monitor, like {@code reopened}. */
  private volatile long closedBy;

  private CompletableFuture<Void> reopened = CompletableFuture.completedFuture(null);

  public boolean isClosed() {
    return closedBy != 0;
  }

  public void enter(long owner) {
    passing.add(owner);
    if (closedBy != 0) {
      passing.remove(owner);
      take(owner, false);
    }
  }

  /** Holds other commits back until {@link #leave}, and waits for those that have entered. */
  public void close(long owner) {
    take(owner, true);
    Deadline giveUp = Deadline.after(MAX_WAIT_FOR_QUIET);
    while (!passing.isEmpty() && !giveUp.passed()) {
      LockSupport.parkNanos(POLL_NANOS);
    }
  }

  private void take(long owner, boolean alone) {
    Deadline giveUp = null;
    while (true) {
      CompletableFuture<Void> awaited;
      synchronized (this) {
        boolean free = closedBy == 0 || closedBy == owner;
        if (free || (giveUp != null && giveUp.passed())) {
          if (!alone) {
            passing.add(owner);
          } else if (closedBy == 0) {
            passing.remove(owner);
            closedBy = owner;
            reopened = new CompletableFuture<>();
          }
          return;
        }
        awaited = reopened;
      }
      giveUp = giveUp != null ? giveUp : Deadline.after(MAX_WAIT_TO_PASS);
      Futures.awaitFor(awaited, giveUp.remainingNanos());
    }
  }

  public void leave(long owner) {
    passing.remove(owner);
    if (closedBy == owner) {
      reopen(owner);
    }
  }

  private synchronized void reopen(long owner) {
    if (closedBy == owner) {
      closedBy = 0;
      reopened.complete(null);
    }
  }
}
