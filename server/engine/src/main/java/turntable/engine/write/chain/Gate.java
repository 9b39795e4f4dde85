package turntable.engine.write.chain;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import turntable.net.Deadline;
import turntable.sql.memory.Futures;

/**
 * Gives a table a quiet moment for a commit that lists no keys, which must be based on the head.
 * Nobody waits long for one holder, because a wait only spares a commit from being rejected.
 *
 * <p>Commits take their gates in one order, but a wide one takes them all at once. It displaces any
 * holder but a wide one of a lower id, so no two commits wait for each other.
 */
public final class Gate {
  private static final Duration MAX_WAIT_TO_PASS = Duration.ofSeconds(1);
  private static final Duration MAX_WAIT_FOR_WIDE = Duration.ofSeconds(3);
  private static final Duration MAX_WAIT_FOR_QUIET = Duration.ofMillis(200);
  private static final long POLL_NANOS = 200_000;

  /** Owners whose commits are about to be sent, or are on their way through a proxy. */
  private final Set<Long> passing = ConcurrentHashMap.newKeySet();

  private record Waiter(long owner, boolean alone, boolean wide, CompletableFuture<Void> over) {}

  // These change under the monitor. Nobody waits at an open gate.
  private final Deque<Waiter> queue = new ArrayDeque<>(0);
  private volatile long closedBy;
  private volatile long turns;

  /** Null unless its holder is wide. Until then that one is waited for. */
  private volatile @Nullable Deadline wideUntil;

  public boolean isClosed() {
    return closedBy != 0;
  }

  public void enter(long owner) {
    passing.add(owner);
    if (closedBy != 0) {
      passing.remove(owner);
      take(new Waiter(owner, false, false, new CompletableFuture<>()));
    }
  }

  /** Holds other commits back until {@link #leave}, and waits for those that have entered. */
  public void close(long owner) {
    close(owner, false);
  }

  public void close(long owner, boolean wide) {
    take(new Waiter(owner, true, wide, new CompletableFuture<>()));
    Deadline giveUp = Deadline.after(MAX_WAIT_FOR_QUIET);
    while (!passing.isEmpty() && !giveUp.passed()) {
      LockSupport.parkNanos(POLL_NANOS);
    }
  }

  /** Waits for as long as the gate keeps changing hands. */
  private void take(Waiter waiter) {
    long owner = waiter.owner();
    synchronized (this) {
      if (closedBy == 0 || closedBy == owner) {
        admit(waiter);
        return;
      }
      if (waiter.wide() && (wideUntil == null || owner < closedBy)) {
        queue.addFirst(new Waiter(closedBy, true, wideUntil != null, new CompletableFuture<>()));
        turns++;
        admit(waiter);
        return;
      }
      queue.add(waiter);
    }
    try {
      for (long seen = -1; !waiter.over().isDone() && (seen != turns || isKeptByWide()); ) {
        seen = turns;
        Futures.awaitFor(waiter.over(), MAX_WAIT_TO_PASS.toNanos());
      }
    } finally {
      synchronized (this) {
        if (queue.remove(waiter) && !waiter.alone()) {
          passing.add(owner);
        }
      }
    }
  }

  private boolean isKeptByWide() {
    Deadline until = wideUntil;
    return until != null && !until.passed();
  }

  private void admit(Waiter waiter) {
    if (waiter.alone()) {
      if (closedBy != waiter.owner()) {
        wideUntil = waiter.wide() ? Deadline.after(MAX_WAIT_FOR_WIDE) : null;
      }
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
      Waiter next =
          queue.stream()
              .filter(Waiter::wide)
              .min(Comparator.comparingLong(Waiter::owner))
              .orElse(queue.peek());
      if (next == null) {
        closedBy = 0;
        wideUntil = null;
      } else {
        serve(waiter -> waiter.owner() == next.owner(), this::admit);
      }
    }
  }

  private void serve(Predicate<Waiter> which, Consumer<Waiter> action) {
    List<Waiter> chosen = queue.stream().filter(which).toList();
    queue.removeIf(which);
    chosen.forEach(action);
  }
}
