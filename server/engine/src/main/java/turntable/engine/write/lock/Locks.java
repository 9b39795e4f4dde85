package turntable.engine.write.lock;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.engine.run.AgainException;
import turntable.net.Deadline;

/**
 * One table's locks. A row lock passes to its waiters in order, so none starves. A claim locks all
 * the keys of a change that is too large to list. The monitor guards every mutable field.
 */
public final class Locks {
  /** How long a claim at first holds new writers back while it waits for those ahead of it. */
  private static final Duration FIRST_CLAIM_PATIENCE = Duration.ofMillis(20);

  /** One transaction's locks in this table. */
  public static final class Holder {
    private final long transaction;
    private final List<Lock> locks = new ArrayList<>(2);
    private volatile boolean holdsAny;
    private volatile boolean leaving;
    private boolean ended;

    public Holder(long transaction) {
      this.transaction = transaction;
    }

    /** Its client may already know that it is over, so even NOWAIT waits for its locks. */
    public void leave() {
      leaving = true;
    }

    boolean holdsAny() {
      return holdsAny;
    }
  }

  /** The keys of a large change. */
  public interface Region {
    boolean covers(RowKey key);

    boolean overlaps(Region other);
  }

  private record Waiter(Holder holder, int step, CompletableFuture<Void> granted) {}

  private static final class Lock {
    final RowKey key;
    final Deque<Waiter> waiters = new ArrayDeque<>(0);
    volatile Holder holder;
    int step;

    Lock(RowKey key, Holder holder) {
      this.key = key;
      this.holder = holder;
    }
  }

  private static final class Claim {
    final Holder holder;
    final int step;
    final Region region;
    final CompletableFuture<Void> gone = new CompletableFuture<>();
    volatile boolean granted;

    Claim(Holder holder, int step, Region region) {
      this.holder = holder;
      this.step = step;
      this.region = region;
    }
  }

  private final Map<RowKey, Lock> rows = new HashMap<>();
  private volatile List<Claim> claims = List.of();
  private boolean retired;

  /**
   * Regions are tested outside the monitor, as that may read files. This tells when a test is out
   * of date.
   */
  private volatile long claimsVersion;

  public synchronized boolean isEmpty() {
    return rows.isEmpty() && claims.isEmpty();
  }

  public synchronized List<RowKey> heldByOthers(Holder holder) {
    return rows.values().stream()
        .filter(lock -> lock.holder != holder && !lock.holder.leaving)
        .map(lock -> lock.key)
        .toList();
  }

  /** Locks a key. If another holds it, this waits, or without {@code patient} returns false. */
  public boolean acquire(Holder holder, RowKey key, boolean patient, Waiting waiting) {
    while (true) {
      long version = claimsVersion;
      Claim claim = claimOver(key, holder);
      // One who holds locks passes a claim that is still waiting, as it may be waiting for them.
      if (claim != null && (claim.granted || !holder.holdsAny)) {
        if (claim.granted && !patient && !claim.holder.leaving) {
          return false;
        }
        waiting.until(claim.gone, () -> claim.holder.transaction);
        continue;
      }
      Lock lock;
      Waiter waiter;
      synchronized (this) {
        if (version != claimsVersion) {
          continue;
        }
        requireOpen(holder);
        if (claim != null) {
          setClaims(claims);
        }
        lock = rows.get(key);
        if (lock == null) {
          lock = new Lock(key, holder);
          rows.put(key, lock);
          grant(lock, holder, waiting.step());
        }
        if (lock.holder == holder
            || !(patient || (lock.holder.leaving && lock.waiters.isEmpty()))) {
          return lock.holder == holder;
        }
        waiter = new Waiter(holder, waiting.step(), new CompletableFuture<>());
        lock.waiters.add(waiter);
      }
      await(lock, waiter, waiting);
      return true;
    }
  }

  private void await(Lock lock, Waiter waiter, Waiting waiting) {
    try {
      waiting.until(waiter.granted(), () -> lock.holder.transaction);
    } catch (RuntimeException stopped) {
      synchronized (this) {
        lock.waiters.remove(waiter);
      }
      throw stopped;
    }
  }

  private @Nullable Claim claimOver(RowKey key, Holder holder) {
    for (Claim claim : claims) {
      if (claim.holder != holder && claim.region.covers(key)) {
        return claim;
      }
    }
    return null;
  }

  /**
   * The table has a new definition, and so another writer. Whoever wants a lock here must start
   * again.
   */
  public synchronized void retire() {
    retired = true;
  }

  public synchronized boolean retired() {
    return retired;
  }

  private void requireOpen(Holder holder) {
    if (holder.ended || retired) {
      throw AgainException.overtaken();
    }
  }

  private static void grant(Lock lock, Holder holder, int step) {
    lock.holder = holder;
    lock.step = step;
    holder.locks.add(lock);
    holder.holdsAny = true;
  }

  /**
   * Locks a region. New writers of its keys are held back while earlier ones finish. If one of
   * those lingers, the claim steps aside until it has gone, and is more patient the next time.
   */
  void claim(Holder holder, Region region, Waiting waiting) {
    for (Duration patience = FIRST_CLAIM_PATIENCE; ; patience = patience.multipliedBy(2)) {
      Claim claim = announce(holder, region, waiting);
      Deadline giveUp = Deadline.after(patience);
      Lock obstacle = obstacleOrGrant(claim);
      while (obstacle != null && !giveUp.passed()) {
        waiting.pause();
        obstacle = obstacleOrGrant(claim);
      }
      if (obstacle == null) {
        return;
      }
      withdraw(each -> each == claim);
      Lock lingering = obstacle;
      Holder other = lingering.holder;
      waiting.until(() -> !holds(other, lingering), () -> other.transaction);
    }
  }

  private synchronized boolean holds(Holder holder, Lock lock) {
    return lock.holder == holder && rows.get(lock.key) == lock;
  }

  private Claim announce(Holder holder, Region region, Waiting waiting) {
    Set<Claim> apart = new HashSet<>();
    while (true) {
      Claim unknown;
      synchronized (this) {
        requireOpen(holder);
        unknown =
            claims.stream()
                .filter(other -> other.holder != holder && !apart.contains(other))
                .findFirst()
                .orElse(null);
        if (unknown == null) {
          Claim claim = new Claim(holder, waiting.step(), region);
          setClaims(Stream.concat(claims.stream(), Stream.of(claim)).toList());
          return claim;
        }
      }
      if (region.overlaps(unknown.region)) {
        waiting.until(unknown.gone, () -> unknown.holder.transaction);
      }
      apart.add(unknown);
    }
  }

  private @Nullable Lock obstacleOrGrant(Claim claim) {
    while (true) {
      long version;
      List<Lock> held;
      synchronized (this) {
        version = claimsVersion;
        held = rows.values().stream().filter(lock -> lock.holder != claim.holder).toList();
      }
      for (Lock lock : held) {
        if (claim.region.covers(lock.key)) {
          return lock;
        }
      }
      synchronized (this) {
        if (version == claimsVersion) {
          claim.granted = true;
          claim.holder.holdsAny = true;
          setClaims(claims);
          return null;
        }
      }
    }
  }

  private synchronized void setClaims(List<Claim> changed) {
    claims = changed;
    claimsVersion = claimsVersion + 1;
  }

  private synchronized void withdraw(Predicate<Claim> which) {
    List<Claim> gone = claims.isEmpty() ? claims : claims.stream().filter(which).toList();
    if (!gone.isEmpty()) {
      setClaims(claims.stream().filter(which.negate()).toList());
      gone.forEach(claim -> claim.gone.complete(null));
    }
  }

  /** Frees what was locked in steps {@code first} to {@code last}. */
  public synchronized void release(Holder holder, int first, int last) {
    releaseRows(holder, first, lock -> lock.step <= last);
    withdraw(claim -> claim.holder == holder && claim.step >= first && claim.step <= last);
  }

  /** Frees the row locks that a step took but did not need. */
  public synchronized void releaseExcept(Holder holder, int step, Set<RowKey> needed) {
    releaseRows(holder, step, lock -> lock.step == step && !needed.contains(lock.key));
  }

  public synchronized void end(Holder holder) {
    holder.ended = true;
    release(holder, 0, Integer.MAX_VALUE);
  }

  private void releaseRows(Holder holder, int firstStep, Predicate<Lock> which) {
    int start = holder.locks.size();
    while (start > 0 && holder.locks.get(start - 1).step >= firstStep) {
      start--;
    }
    List<Lock> recent = holder.locks.subList(start, holder.locks.size());
    List<Lock> candidates = List.copyOf(recent);
    recent.clear();
    for (Lock lock : candidates) {
      if (which.test(lock)) {
        passOn(lock);
      } else {
        holder.locks.add(lock);
      }
    }
  }

  private void passOn(Lock lock) {
    for (Waiter next = lock.waiters.poll(); next != null; next = lock.waiters.poll()) {
      if (!next.holder().ended) {
        grantToAllOf(next, lock);
        return;
      }
      next.granted().completeExceptionally(AgainException.overtaken());
    }
    rows.remove(lock.key);
  }

  /**
   * A request that was sent again after a broken connection may be queued behind its first copy,
   * and would then wait for itself.
   */
  private static void grantToAllOf(Waiter first, Lock lock) {
    List<Waiter> repeats =
        lock.waiters.isEmpty()
            ? List.of()
            : lock.waiters.stream().filter(each -> each.holder() == first.holder()).toList();
    int step = first.step();
    for (Waiter repeat : repeats) {
      step = Math.max(step, repeat.step());
      lock.waiters.remove(repeat);
    }
    grant(lock, first.holder(), step);
    first.granted().complete(null);
    repeats.forEach(repeat -> repeat.granted().complete(null));
  }
}
