package turntable.engine.write.chain;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Predicate;
import turntable.net.Deadline;
import turntable.sql.memory.Futures;

/**
 * Gives a table a quiet moment for a commit that lists no keys, which must be based on the head.
 * Nobody waits long for one holder, because a wait only spares a commit from being rejected.
 */
public final class Gate {
  private static final Duration MAX_WAIT_TO_PASS = Duration.ofSeconds(1);
  private static final Duration MAX_WAIT_FOR_QUIET = Duration.ofMillis(200);
  private static final long POLL_NANOS = 200_000;

  /** Owners whose commits are about to be sent, or are on their way through a proxy. */
  private final Set<Long> passing = ConcurrentHashMap.newKeySet();

  private record Waiter(long owner, boolean alone, CompletableFuture<Void> over) {}

  // These change under the monitor. Nobody waits at an open gate.
  private final Queue<Waiter> queue = new ArrayDeque<>(0);
  private volatile long closedBy;
  private volatile long turns;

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

  /** Waits for as long as the gate keeps changing hands. */
  private void take(long owner, boolean alone) {
    Waiter waiter = new Waiter(owner, alone, new CompletableFuture<>());
    synchronized (this) {
      if (closedBy == 0 || closedBy == owner) {
        admit(waiter);
        return;
      }
      queue.add(waiter);
    }
    try {
      for (long seen = -1; !waiter.over().isDone() && seen != turns; ) {
        seen = turns;
        Futures.awaitFor(waiter.over(), MAX_WAIT_TO_PASS.toNanos());
      }
    } finally {
      synchronized (this) {
        if (queue.remove(waiter) && !alone) {
          passing.add(owner);
        }
      }
    }
  }

  private void admit(Waiter waiter) {
    if (waiter.alone()) {
      passing.remove(waiter.owner());
      closedBy = waiter.owner();
    } else {
      passing.add(waiter.owner());
    }
    waiter.over().complete(null);
  }

  public void leave(long owner) {
    passing.remove(owner);
    if (closedBy != 0) {
      leaveClosed(owner);
    }
  }

  /** Between two large commits, all the short ones that wait pass. */
  private synchronized void leaveClosed(long owner) {
    passing.remove(owner);
    serve(waiter -> waiter.owner() == owner, waiter -> waiter.over().complete(null));
    if (closedBy == owner) {
      turns++;
      serve(waiter -> !waiter.alone(), this::admit);
      Waiter next = queue.poll();
      if (next == null) {
        closedBy = 0;
      } else {
        admit(next);
      }
    }
  }

  private void serve(Predicate<Waiter> which, Consumer<Waiter> action) {
    List<Waiter> chosen = queue.stream().filter(which).toList();
    queue.removeIf(which);
    chosen.forEach(action);
  }
}
