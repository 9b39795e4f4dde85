package turntable.engine.write.lock;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.engine.run.AgainException;
import turntable.engineapi.EngineProtocol;
import turntable.engineapi.LockMode;
import turntable.engineapi.StagedPart;
import turntable.net.Deadline;
import turntable.net.TimeLimits;
import turntable.sql.memory.Futures;

/**
 * One table's locks: on the table, on keys, and claims on all the keys of a change that is too
 * large to list. The monitor guards every mutable field.
 */
public final class Locks {
  /** How long a claim at first holds new writers back while it waits for those ahead of it. */
  private static final Duration FIRST_CLAIM_PATIENCE = Duration.ofMillis(20);

  /** Most are far from the claim, and cost less to test than the monitor does to take. */
  private static final int SUSPECTS_AT_ONCE = 64;

  /** The keys of a large change. They are tested outside the monitor, as that may read files. */
  public interface Region {
    boolean covers(RowKey key);

    boolean overlaps(Region other);

    /** How a covered key is locked. */
    LockMode modeAt(RowKey key);
  }

  private static final class Claim {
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

  private final LongSupplier ids;
  private final BooleanSupplier superseded;
  private final Places places = new Places();
  private final Set<Holder> holders = new LinkedHashSet<>();
  private final Lock table = new Lock(null);

  /** Linked, so that going through it is quick again once a large write has left. */
  private final Map<RowKey, Lock> keys = new LinkedHashMap<>();

  private final Headroom headroom = new Headroom();
  private volatile List<Claim> claims = List.of();

  /** Tells when a test of the regions is out of date. */
  private volatile long claimsVersion;

  /** See {@link LockTrace}. No other writer grants under it meanwhile. */
  private long tenure;

  /** No commit that kept writers off the table is known to have come after this position. */
  private volatile long lockedUntil;

  /** Whether a tenure has ended here. */
  private boolean broken;

  private boolean retired;

  /** Whether it has retired before its successor asked, and has its locks still to pass on. */
  private boolean outdated;

  /** {@code superseded} asks the catalog whether the table has moved on to another writer. */
  public Locks(LongSupplier ids, BooleanSupplier superseded) {
    this.ids = ids;
    this.superseded = superseded;
    this.tenure = ids.getAsLong();
  }

  public Places places() {
    return places;
  }

  public synchronized void join(Holder holder) {
    requireOpen(holder);
    holders.add(holder);
  }

  private void requireOpen(Holder holder) {
    if (holder.ended || retired) {
      throw AgainException.overtaken();
    }
  }

  /** Throws if the holder may have lost a lock since it joined. */
  public synchronized long tenureOf(Holder holder) {
    requireOpen(holder);
    return tenure;
  }

  public long lockedUntil() {
    return lockedUntil;
  }

  /** For what happened under earlier writers. */
  public synchronized void noteLockedUntil(long position) {
    lockedUntil = Math.max(lockedUntil, position);
  }

  /** Will tell whether a row was changed under the lock that now keeps this holder from it. */
  synchronized BooleanSupplier watchObstacle(Holder holder, RowKey key, LockMode mode) {
    Lock lock = keys.get(key);
    Lock.Hold hold = lock == null ? null : lock.oldestObstacle(holder, mode);
    return () -> {
      synchronized (this) {
        return hold == null || hold.coversChange();
      }
    };
  }

  synchronized boolean isSharedThroughChange(Holder holder, RowKey key) {
    Lock lock = keys.get(key);
    return lock != null && lock.isSharedThroughChange(holder);
  }

  public synchronized List<RowKey> lockedAgainst(Holder holder, LockMode mode) {
    List<RowKey> locked = new ArrayList<>();
    keys.forEach((key, lock) -> {
      Lock.Hold obstacle = lock.obstacle(holder, mode);
      if (obstacle != null && !obstacle.holder.leaving) {
        locked.add(key);
      }
    });
    return locked;
  }

  /**
   * Locks a key, or with null the table. If another is in the way, this waits, or without {@code
   * patient} returns false.
   */
  boolean acquire(
      Holder holder,
      @Nullable RowKey key,
      LockMode mode,
      int step,
      boolean patient,
      Waiting waiting) {
    // Increments take turns, or a busy row would never be free of them.
    boolean inTurn =
        key == null ? mode != LockMode.READ : mode == LockMode.INCREMENT || mode == LockMode.TURN;
    return acquire(holder, key, mode, step, patient, inTurn, waiting);
  }

  /**
   * Locks a key as PostgreSQL does an advisory lock: in turn, and without {@code patient} not ahead
   * of any waiter that it conflicts with, even one that waits for this holder.
   */
  boolean acquireAdvisory(
      Holder holder, RowKey key, LockMode mode, int step, boolean patient, Waiting waiting) {
    boolean inTurn = mode != LockMode.READ;
    return (patient || !inTurn || !isWantedAgainst(holder, key, mode))
        && acquire(holder, key, mode, step, patient, inTurn, waiting);
  }

  private synchronized boolean isWantedAgainst(Holder holder, RowKey key, LockMode mode) {
    Lock lock = keys.get(key);
    return lock != null && lock.isWantedAgainst(holder, mode);
  }

  private boolean acquire(
      Holder holder,
      @Nullable RowKey key,
      LockMode mode,
      int step,
      boolean patient,
      boolean inTurn,
      Waiting waiting) {
    awaitPlaces(holder, key, mode, waiting);
    long apartThrough = 0;
    while (true) {
      long version = claimsVersion;
      Claim claim = key == null ? null : claimOver(key, mode, holder, apartThrough);
      if (claim == null) {
        apartThrough = version;
      }
      // One who holds keys passes a claim that is still waiting, as it may be waiting for them.
      if (claim != null && (claim.granted || !holder.holdsKeys)) {
        if (claim.granted && !patient && !claim.holder.leaving) {
          return false;
        }
        awaitEnd(holder, claim.gone, claim.holder, waiting);
        continue;
      }
      Lock lock;
      Lock.Waiter waiter;
      synchronized (this) {
        if (key != null && version != claimsVersion) {
          continue;
        }
        requireOpen(holder);
        if (claim != null) {
          claim.suspects.add(requireNonNull(key));
        }
        lock = key == null ? table : keys.computeIfAbsent(key, Lock::new);
        if (lock.obstacle(holder, mode) == null && lock.ahead(holder, mode, inTurn).isEmpty()) {
          lock.grant(holder, mode, step);
          places.take(waiting.session(), key);
          return true;
        }
        if (!patient
            && (lock.queueLength() > 0
                || !lock.blockers(holder, mode).stream().allMatch(each -> each.leaving))) {
          return false;
        }
        waiting.requirePatienceFor(lock.expectedWaitNanos(step));
        waiter = new Lock.Waiter(holder, mode, step, inTurn, new CompletableFuture<>());
        lock.enqueue(waiter);
        holder.waits.add(waiter.granted());
        holder.session = waiting.session();
        places.take(waiting.session(), key);
      }
      awaitTurn(lock, waiter, waiting);
      return true;
    }
  }

  private void awaitPlaces(Holder holder, @Nullable RowKey key, LockMode mode, Waiting waiting) {
    while (true) {
      Places.Kept kept = places.ahead(waiting.session(), key, mode);
      if (kept == null) {
        return;
      }
      await(
          holder,
          kept.gone(),
          new Waiting.Blockers(List.of(), List.of(kept.place().holder())),
          waiting);
    }
  }

  private void awaitTurn(Lock lock, Lock.Waiter waiter, Waiting waiting) {
    Holder holder = waiter.holder();
    try {
      waiting.until(
          waiter.granted(),
          new Waiting.Cause() {
            @Override
            public Waiting.Blockers blockers() {
              synchronized (Locks.this) {
                return new Waiting.Blockers(
                    lock.blockers(holder, waiter.mode()),
                    lock.ahead(holder, waiter.mode(), waiter.inTurn()));
              }
            }

            @Override
            public void passQueue() {
              synchronized (Locks.this) {
                lock.promote(waiter);
              }
            }

            @Override
            public boolean isTableLock() {
              return lock.key == null;
            }
          });
      // After a flip the fence would turn one waiter after another away, and they would race.
      if (hasJustResumed(lock)) {
        requireCurrent(lock);
      }
    } finally {
      synchronized (this) {
        holder.stopWaiting(waiter.granted());
        holder.noteKeptFor(0);
        if (waiter.granted().isCompletedExceptionally()) {
          lock.dequeue(waiter);
          dropIfFree(lock);
        }
      }
    }
  }

  private synchronized boolean hasJustResumed(Lock lock) {
    return lock.hasJustResumed();
  }

  private void requireCurrent(Lock lock) {
    if (superseded.getAsBoolean()) {
      retireEarly();
      throw AgainException.overtaken();
    }
    synchronized (this) {
      lock.restartTurn();
    }
  }

  private void awaitEnd(
      Holder holder, CompletableFuture<Void> end, Holder blocker, Waiting waiting) {
    await(holder, end, new Waiting.Blockers(List.of(blocker), List.of()), waiting);
  }

  private void await(
      Holder holder, CompletableFuture<Void> end, Waiting.Blockers blockers, Waiting waiting) {
    CompletableFuture<Void> own = end.copy();
    synchronized (this) {
      requireOpen(holder);
      holder.waits.add(own);
      holder.session = waiting.session();
    }
    try {
      waiting.until(own, () -> blockers);
    } finally {
      synchronized (this) {
        holder.stopWaiting(own);
      }
    }
  }

  /**
   * A granted claim goes first, since one that is waiting may overlap it. Those that were listed by
   * the version {@code apartThrough} are known not to be in the way.
   */
  private @Nullable Claim claimOver(RowKey key, LockMode mode, Holder holder, long apartThrough) {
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
  boolean claim(Holder holder, Region region, int step, boolean patient, Waiting waiting) {
    for (Duration patience = FIRST_CLAIM_PATIENCE; ; patience = patience.multipliedBy(2)) {
      Claim claim = new Claim(holder, step, region);
      Claim rival = rivalOrAnnounce(claim);
      for (; rival != null && patient; rival = rivalOrAnnounce(claim)) {
        awaitEnd(holder, rival.gone, rival.holder, waiting);
      }
      if (rival != null) {
        return false;
      }
      // Claiming a region again replaces the claim. Those who hold keys can then pass, and finish.
      withdraw(each -> each != claim && each.region.equals(region));
      Deadline giveUp = Deadline.after(patience);
      Obstacle obstacle = obstacleOrGrant(claim, waiting);
      while (obstacle != null
          && patient
          && Futures.awaitFor(obstacle.gone(), giveUp.remainingNanos())) {
        obstacle = obstacleOrGrant(claim, waiting);
      }
      if (obstacle == null) {
        return true;
      }
      withdraw(each -> each == claim);
      if (!patient) {
        return false;
      }
      awaitEnd(holder, obstacle.gone(), obstacle.holder(), waiting);
    }
  }

  private @Nullable Claim rivalOrAnnounce(Claim claim) {
    Set<Claim> apart = new HashSet<>();
    while (true) {
      List<Claim> unknown;
      synchronized (this) {
        requireOpen(claim.holder);
        unknown =
            claims.stream()
                .filter(other -> other.holder != claim.holder && !apart.contains(other))
                .toList();
        if (unknown.isEmpty()) {
          keys.forEach((key, lock) -> {
            if (lock.obstacleToClaim(claim.holder, LockMode.CHANGE_KEY) != null) {
              claim.suspects.add(key);
            }
          });
          list(claim);
          return null;
        }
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
      synchronized (this) {
        requireOpen(claim.holder);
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
        synchronized (this) {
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

  private synchronized void list(Claim claim) {
    claim.listedAt = claimsVersion + 1;
    setClaims(Stream.concat(claims.stream(), Stream.of(claim)).toList());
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

  /** Of the keys that a step locked, leaves only these, and each in no more than its mode. */
  synchronized void weaken(Holder holder, int step, Map<RowKey, LockMode> needed) {
    List<Lock.Hold> spare = new ArrayList<>(0);
    for (Holder.Use use : holder.remove(step, step)) {
      Lock.Hold hold = use.hold();
      LockMode mode = hold.lock.key == null ? hold.mode : needed.get(hold.lock.key);
      if (mode != null && mode.covers(hold.mode) && hold.mode != LockMode.LOOK) {
        holder.add(step, hold);
      } else {
        if (mode != null && hold.mode.covers(mode)) {
          hold.lock.grant(holder, mode, step);
        }
        spare.add(hold);
      }
    }
    spare.forEach(this::release);
  }

  /**
   * Trades the keys and claims of steps {@code first} to {@code last} for one claim and the listed
   * keys, which must lock no less. So nothing is waited for, and no waiter is let in.
   *
   * @param part stands for those steps from now on; null if the last is still running
   */
  synchronized void trade(
      Holder holder,
      int first,
      int last,
      Region region,
      Map<RowKey, LockMode> listed,
      @Nullable StagedPart part) {
    requireOpen(holder);
    List<Holder.Use> uses = holder.remove(first, last);
    listed.forEach((key, mode) -> keys.computeIfAbsent(key, Lock::new).grant(holder, mode, last));
    Set<LockMode> onTable = EnumSet.noneOf(LockMode.class);
    for (Holder.Use use : uses) {
      Lock.Hold hold = use.hold();
      if (hold.lock.key == null ? onTable.add(hold.mode) : hold.lock.queueLength() > 0) {
        holder.add(last, hold);
      } else {
        release(hold);
      }
    }
    Claim traded = new Claim(holder, last, region);
    traded.granted = true;
    for (Claim other : claims) {
      if (!other.granted && other.holder != holder) {
        other.traded.add(traded);
        other.suspects.addAll(listed.keySet());
      }
    }
    holder.holdsKeys = true;
    list(traded);
    withdraw(claim ->
        claim != traded && claim.holder == holder && claim.step >= first && claim.step <= last);
    holder.forgetKept(first, last);
    if (part != null) {
      holder.keep(part);
    }
  }

  /** Whether the holder has this key in a way that would keep increments from being added to it. */
  public synchronized boolean keepsIncrementsOff(Holder holder, RowKey key) {
    Lock lock = keys.get(key);
    return holder.holdsKeys
        && lock != null
        && (lock.blockedBy(holder) & LockMode.INCREMENT.bit()) != 0;
  }

  public synchronized boolean isIncrementedByOthers(Holder holder, RowKey key) {
    return headroom.isReservedByOthers(holder, key);
  }

  /** Whether an ordinary write to the key would have to wait for another. */
  public synchronized boolean isBusy(Holder holder, RowKey key) {
    Lock lock = keys.get(key);
    return lock != null && lock.obstacle(holder, LockMode.CHANGE) != null;
  }

  /** Notes that an increment has found its row, and returns since when it has surely been there. */
  public synchronized long noteFound(RowKey key, long rowId, long position) {
    return headroom.noteFound(key, rowId, position);
  }

  /** For the holder of the key's TURN. */
  public synchronized long nextTurn(Holder holder, RowKey key) {
    return headroom.nextTurn(holder, key);
  }

  /** The transaction that must commit before this increment, or zero. */
  public synchronized long predecessor(Increment increment) {
    Holder before = headroom.predecessor(increment);
    return before == null ? 0 : before.transaction;
  }

  /** Waits until all those whose turns came before this increment's have ended. */
  void awaitPredecessors(Holder holder, Increment increment, Waiting waiting) {
    while (true) {
      Holder before;
      CompletableFuture<Void> end;
      synchronized (this) {
        before = headroom.predecessor(increment);
        if (before == null) {
          return;
        }
        end = requireNonNull(keys.get(increment.key())).holdOf(before).gone();
      }
      awaitEnd(holder, end, before, waiting);
    }
  }

  /** Lets the next holders in, for a transaction that has sent its commit. */
  public synchronized void passTurns(Holder holder) {
    holder.passedTurns = true;
    for (Holder.Use use : List.copyOf(holder.uses)) {
      if (use.hold().mode == LockMode.TURN) {
        holder.uses.remove(use);
        use.hold().lock.grant(holder, LockMode.INCREMENT, use.step());
        release(use.hold());
      }
    }
  }

  synchronized Map<Integer, Headroom.Reach> reserve(Holder holder, int step, Increment increment) {
    requireOpen(holder);
    return headroom.reserve(holder, step, increment);
  }

  synchronized void unreserve(Holder holder, int step) {
    headroom.free(holder, step, step);
  }

  /** Notes that a step has ended well. {@code withTenure} makes its part. */
  synchronized StagedPart keep(Holder holder, LongFunction<StagedPart> withTenure) {
    StagedPart part = withTenure.apply(tenureOf(holder));
    holder.keep(part);
    return part;
  }

  /** Whether a step that has ended well locked the table at least so. */
  synchronized boolean keepsTable(Holder holder, LockMode mode, Predicate<StagedPart> counts) {
    return holder.kept.reversed().stream()
        .filter(counts)
        .anyMatch(part -> requireNonNull(part.grant()).table().covers(mode));
  }

  synchronized Set<Long> keptParts(Holder holder) {
    return holder.kept.stream().map(StagedPart::id).collect(Collectors.toSet());
  }

  /** Frees what was locked in steps {@code first} to {@code last}. */
  public synchronized void release(Holder holder, int first, int last) {
    headroom.free(holder, first, last);
    holder.remove(first, last).forEach(use -> release(use.hold()));
    holder.forgetKept(first, last);
    withdraw(claim -> claim.holder == holder && claim.step >= first && claim.step <= last);
  }

  /** Takes back a step's latest lock on a key. */
  synchronized void release(Holder holder, int step, RowKey key) {
    Holder.Use use = holder.removeLast(step, key);
    if (use != null) {
      release(use.hold());
    }
  }

  private void release(Lock.Hold hold) {
    hold.lock.release(hold);
    dropIfFree(hold.lock);
  }

  private void dropIfFree(Lock lock) {
    if (lock.key != null && lock.isFree()) {
      keys.remove(lock.key, lock);
    }
  }

  /** Frees all that a transaction held, at its own word. {@code position} is its commit's, or 0. */
  public synchronized void end(Holder holder, long position) {
    holder.ended = true;
    if (holder.keepsWritersOff) {
      lockedUntil = Math.max(lockedUntil, position);
    }
    interrupt(holder);
    release(holder, 0, Integer.MAX_VALUE);
    holders.remove(holder);
  }

  /** Frees all that a transaction held, although it may yet try to commit. */
  public synchronized void revoke(Holder holder) {
    if (!holder.ended && (holder.holdsKeys || !holder.kept.isEmpty())) {
      endTenure();
    }
    end(holder, 0);
  }

  /** For when a commit may still apply whose locks are free again. */
  public synchronized void endTenure() {
    broken = true;
    tenure = ids.getAsLong();
  }

  /** For when every lock of the last writer has been granted here. */
  public synchronized void continueTenure(long inherited) {
    if (!broken) {
      tenure = inherited;
    }
  }

  private static void interrupt(Holder holder) {
    if (!holder.waits.isEmpty()) {
      List.copyOf(holder.waits)
          .forEach(wait -> wait.completeExceptionally(AgainException.overtaken()));
    }
  }

  /** Grants no more. Whoever wants a lock here must start again, at the table's next writer. */
  public synchronized void retire() {
    if (!retired) {
      notePlaces();
    }
    retired = true;
    holders.forEach(Locks::interrupt);
  }

  /** A statement that waits will start again, so what it has locked is a first place too. */
  private void notePlaces() {
    Stream<Places.Place> held =
        holders.stream()
            .filter(holder -> !holder.waits.isEmpty())
            .flatMap(Holder::unkept)
            .filter(hold -> hold.lock.queueLength() > 0)
            .map(hold ->
                new Places.Place(hold.holder.session, hold.holder, hold.lock.key, hold.mode));
    Stream<Places.Place> queued =
        Stream.concat(Stream.of(table), keys.values().stream())
            .filter(lock -> lock.queueLength() > 0)
            .flatMap(Lock::places);
    places.keep(
        Stream.of(held, queued, places.handOver().stream())
            .flatMap(each -> each)
            .filter(place -> place.session() != 0)
            .toList(),
        TimeLimits.SILENCE);
  }

  /** As {@link #retire}, before the next writer has asked for the locks. */
  public synchronized void retireEarly() {
    outdated |= !retired;
    retire();
  }

  public synchronized boolean retireIfUnused() {
    retired |= holders.isEmpty();
    return holders.isEmpty();
  }

  public synchronized boolean retired() {
    return retired;
  }

  /** Retires, and gives up the tenure and the locks. Null if it has none to give. */
  public synchronized EngineProtocol.@Nullable TableLocks handOver(long epoch, long definedAt) {
    if (retired && !outdated) {
      return null;
    }
    outdated = false;
    retire();
    EngineProtocol.TableLocks given =
        new EngineProtocol.TableLocks(
            epoch,
            definedAt,
            tenure,
            lockedUntil,
            holders.stream()
                .filter(holder -> !holder.kept.isEmpty())
                .map(holder ->
                    new EngineProtocol.Holding(
                        holder.transaction,
                        holder.caller,
                        holder.keptNanos(),
                        holder.passedTurns,
                        List.copyOf(holder.kept)))
                .toList(),
            places.handOver().stream().map(Places.Place::toGive).toList());
    // Otherwise each flip would leave another copy of an open transaction's locks behind.
    holders.forEach(holder -> release(holder, 0, Integer.MAX_VALUE));
    return given;
  }
}
