package turntable.engine.write.lock;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.engine.write.lock.Locks.Region;
import turntable.engine.write.rows.RowKey;
import turntable.engineapi.LockMode;
import turntable.net.Deadline;
import turntable.sql.memory.Futures;

/** A table's locks on all the keys of changes that are too large to list. */
public final class Claims {
  /** How long a claim at first holds new writers back while it waits for those ahead of it. */
  private static final Duration FIRST_CLAIM_PATIENCE = Duration.ofMillis(20);

  /** Most are far from the claim, and cost less to test than the guard does to take. */
  private static final int SUSPECTS_AT_ONCE = 64;

  static final class Claim {
    final Holder holder;
    final int step;
    final Region region;
    final CompletableFuture<Void> gone = new CompletableFuture<>();
    volatile boolean granted;

    /** The first version of the claims that has it. */
    long listedAt;

    /**
     * The keys that may be in its way: those locked when it was announced, and those that others
     * were let through to since. Any other locker has seen the claim.
     */
    final Deque<RowKey> suspects = new ArrayDeque<>();

    /** The claims that such keys have been traded for since. */
    final Deque<Claim> traded = new ArrayDeque<>(0);

    Claim(Holder holder, int step, Region region) {
      this.holder = holder;
      this.step = step;
      this.region = region;
    }
  }

  /** A lock or a claim that is in a claim's way. */
  private record Obstacle(Holder holder, CompletableFuture<Void> gone) {}

  private final Locks locks;
  private final Map<RowKey, Lock> keys;
  private volatile List<Claim> claims = List.of();

  /** Tells when a test of the regions is out of date. */
  private final AtomicLong version = new AtomicLong();

  /** The guard of {@code locks} covers the keys, and all changes here. */
  Claims(Locks locks, Map<RowKey, Lock> keys) {
    this.locks = locks;
    this.keys = keys;
  }

  long version() {
    return version.get();
  }

  /**
   * A granted claim goes first, since one that is waiting may overlap it. Those that were listed by
   * the version {@code apartThrough} are known not to be in the way.
   */
  @Nullable Claim over(RowKey key, LockMode mode, Holder holder, long apartThrough) {
    Claim waiting = null;
    for (Claim claim : claims) {
      if (claim.holder != holder
          && claim.listedAt > apartThrough
          && claim.region.covers(key)
          && claim.region.modeAt(key).blocks(mode)) {
        if (claim.granted) {
          return claim;
        }
        waiting = claim;
      }
    }
    return waiting;
  }

  /**
   * Locks a region. New writers of its keys are held back while earlier ones finish. If one of
   * those lingers, the claim steps aside until it has gone, and is more patient the next time.
   * Without {@code patient}, it returns false if another is in the way.
   */
  public boolean claim(Holder holder, Region region, int step, boolean patient, Waiting waiting) {
    if (patient) {
      locks.awaitPlaces(holder, null, Places.CLAIM, waiting);
    }
    try (Lines.Visit visit =
        locks.lines().visit(new Places.Place(waiting.session(), holder, null, Places.CLAIM))) {
      return claim(holder, region, step, patient, waiting, visit);
    }
  }

  private boolean claim(
      Holder holder, Region region, int step, boolean patient, Waiting waiting, Lines.Visit visit) {
    for (Duration patience = FIRST_CLAIM_PATIENCE; ; ) {
      Claim claim = new Claim(holder, step, region);
      Claim rival = rivalOrAnnounce(claim, patient ? visit : null, waiting);
      for (;
          rival != null && patient;
          rival = rivalOrAnnounce(claim, patient ? visit : null, waiting)) {
        withdrawEarlierOf(claim);
        visit.await(rival.gone, rival.holder, waiting);
      }
      if (rival != null) {
        return false;
      }
      withdrawEarlierOf(claim);
      Deadline giveUp = Deadline.after(patience);
      Obstacle obstacle = obstacleOrGrant(claim, waiting);
      while (obstacle != null
          && patient
          && visit.startLine(obstacle.gone())
          && goesInTime(obstacle, holder, giveUp)) {
        obstacle = obstacleOrGrant(claim, waiting);
      }
      if (obstacle == null) {
        // No sooner, or the next could stand in line before it.
        locks.places().take(waiting.session(), null, Places.CLAIM);
        return true;
      }
      withdraw(each -> each == claim);
      if (!patient) {
        return false;
      }
      patience = giveUp.passed() ? patience.multipliedBy(2) : patience;
      visit.await(obstacle.gone(), obstacle.holder(), waiting);
    }
  }

  /** Claiming a region again replaces the claim. Those who hold keys can then pass, and finish. */
  private void withdrawEarlierOf(Claim claim) {
    withdraw(each -> each != claim && each.region.equals(claim.region));
  }

  private static boolean goesInTime(Obstacle obstacle, Holder claimant, Deadline giveUp) {
    boolean _ = obstacle.holder().makesWayFor(claimant.caller);
    return Futures.awaitFor(obstacle.gone(), giveUp.remainingNanos());
  }

  private @Nullable Claim rivalOrAnnounce(
      Claim claim, Lines.@Nullable Visit visit, Waiting waiting) {
    Set<Claim> apart = new HashSet<>();
    while (true) {
      List<Claim> unknown;
      CompletableFuture<Void> earlier;
      try (var _ = locks.guard.hold()) {
        locks.requireOpen(claim.holder);
        earlier = visit == null ? null : visit.earlierTurns();
        unknown =
            claims.stream()
                .filter(other -> other.holder != claim.holder && !apart.contains(other))
                .toList();
        if (unknown.isEmpty() && earlier == null) {
          keys.forEach((key, lock) -> {
            if (lock.obstacleToClaim(claim.holder, LockMode.CHANGE_KEY) != null) {
              claim.suspects.add(key);
            }
          });
          list(claim);
          return null;
        }
      }
      if (visit != null && earlier != null) {
        visit.standBack(earlier, waiting);
        continue;
      }
      for (Claim other : unknown) {
        if (claim.region.overlaps(other.region)) {
          return other;
        }
        apart.add(other);
      }
    }
  }

  private @Nullable Obstacle obstacleOrGrant(Claim claim, Waiting waiting) {
    while (true) {
      List<RowKey> some = new ArrayList<>();
      Claim rival;
      try (var _ = locks.guard.hold()) {
        locks.requireOpen(claim.holder);
        rival = claim.traded.poll();
        while (rival == null && some.size() < SUSPECTS_AT_ONCE && !claim.suspects.isEmpty()) {
          some.add(claim.suspects.remove());
        }
        if (rival == null && some.isEmpty()) {
          claim.granted = true;
          claim.holder.holdsKeys = true;
          setClaims(claims);
          return null;
        }
      }
      waiting.giveWay();
      if (rival != null && !rival.gone.isDone() && claim.region.overlaps(rival.region)) {
        return new Obstacle(rival.holder, rival.gone);
      }
      Obstacle obstacle = obstacleAmong(some, claim);
      if (obstacle != null) {
        return obstacle;
      }
    }
  }

  /** The keys from the obstacle's on become suspects again. */
  private @Nullable Obstacle obstacleAmong(List<RowKey> suspects, Claim claim) {
    for (int i = 0; i < suspects.size(); i++) {
      RowKey key = suspects.get(i);
      if (claim.region.covers(key)) {
        LockMode mode = claim.region.modeAt(key);
        try (var _ = locks.guard.hold()) {
          Lock lock = keys.get(key);
          Lock.Hold hold = lock == null ? null : lock.obstacleToClaim(claim.holder, mode);
          if (hold != null) {
            suspects.subList(i, suspects.size()).reversed().forEach(claim.suspects::addFirst);
            return new Obstacle(hold.holder, hold.gone());
          }
        }
      }
    }
    return null;
  }

  @SuppressWarnings("ReferenceEquality")
  Stream<Integer> stepEndingWith(CompletableFuture<Void> end) {
    return claims.stream().filter(claim -> claim.gone == end).map(claim -> claim.step);
  }

  List<Region> of(Holder holder) {
    return claims.stream()
        .filter(claim -> claim.holder == holder)
        .map(claim -> claim.region)
        .toList();
  }

  private void list(Claim claim) {
    claim.listedAt = version.get() + 1;
    setClaims(Stream.concat(claims.stream(), Stream.of(claim)).toList());
  }

  private void setClaims(List<Claim> changed) {
    claims = changed;
    version.incrementAndGet();
  }

  private void withdraw(Predicate<Claim> which) {
    try (var _ = locks.guard.hold()) {
      List<Claim> gone = claims.isEmpty() ? claims : claims.stream().filter(which).toList();
      if (!gone.isEmpty()) {
        setClaims(claims.stream().filter(which.negate()).toList());
        gone.forEach(claim -> claim.gone.complete(null));
      }
    }
  }

  /** See {@link Locks#trade}, whose caller has the guard. */
  void trade(Holder holder, int first, int last, Region region, Set<RowKey> listed) {
    Claim traded = new Claim(holder, last, region);
    traded.granted = true;
    for (Claim other : claims) {
      if (!other.granted && other.holder != holder) {
        other.traded.add(traded);
        other.suspects.addAll(listed);
      }
    }
    holder.holdsKeys = true;
    list(traded);
    withdraw(claim ->
        claim != traded && claim.holder == holder && claim.step >= first && claim.step <= last);
  }

  /** The caller has the guard. */
  void free(Holder holder, int first, int last) {
    if (claims.isEmpty()) {
      return;
    }
    withdraw(claim -> claim.holder == holder && claim.step >= first && claim.step <= last);
  }
}
