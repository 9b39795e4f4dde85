package turntable.engine.write.lock;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.LockHistory;
import turntable.engine.run.AgainException;
import turntable.engine.write.chain.BriefLock;
import turntable.engine.write.rows.RowKey;
import turntable.engineapi.EngineProtocol;
import turntable.engineapi.LockMode;
import turntable.engineapi.RevokedLocks;
import turntable.engineapi.StagedPart;
import turntable.net.Address;
import turntable.net.TimeLimits;
import turntable.sql.memory.Futures;

/**
 * One table's locks, on the table and on keys, and the tenure that they are granted under. Its
 * guard covers every mutable field, also of its {@link Claims}.
 */
public final class Locks {
  /** The keys of a large change. They are tested outside the guard, as that may read files. */
  public interface Region {
    boolean covers(RowKey key);

    boolean overlaps(Region other);

    /** How a covered key is locked. */
    LockMode modeAt(RowKey key);
  }

  /** A row stands idle for a request that was sent back, so that gets a few slow trips at most. */
  private static final Duration RESERVED_FOR = TimeLimits.SILENCE.dividedBy(2);

  /** Not a monitor, where virtual threads would pile up behind a holder that lost its core. */
  final BriefLock guard = new BriefLock();

  private final LongSupplier lineages;
  private final BooleanSupplier superseded;
  private final Places places = new Places();
  private final FreedRows freedRows = new FreedRows();
  private final Seniority seniority = new Seniority();
  private final Set<Holder> holders = new LinkedHashSet<>();
  private final Lock table = new Lock(null);

  /** Linked, so that going through it is quick again once a large write has left. */
  private final Map<RowKey, Lock> keys = new LinkedHashMap<>();

  private final Lines lines = new Lines(this);
  private final Claims claims = new Claims(this, keys);

  /** For its tenure, see {@link LockTrace}. No other writer grants under that meanwhile. */
  private Revocations revocations;

  /** Whoever gets a lock from now on builds on every commit up to this position. */
  private long followedThrough;

  /** No commit that kept writers off the table is known to have come after this position. */
  private volatile long lockedUntil;

  private volatile long fencePassedAt = System.nanoTime() - Lock.LONG_TURN_NANOS;

  /** Whether a tenure has ended here. */
  private boolean broken;

  private boolean retired;

  /** Whether it has retired before its successor asked, and has its locks still to pass on. */
  private boolean outdated;

  /**
   * {@code lineages} gives the first tenure of a new one. {@code superseded} asks the catalog
   * whether the table has moved on to another writer.
   */
  public Locks(LongSupplier lineages, BooleanSupplier superseded) {
    this.lineages = lineages;
    this.superseded = superseded;
    this.revocations = Revocations.none(lineages.getAsLong());
  }

  public Places places() {
    return places;
  }

  public FreedRows freedRows() {
    return freedRows;
  }

  Seniority seniority() {
    return seniority;
  }

  Lines lines() {
    return lines;
  }

  public Claims claims() {
    return claims;
  }

  public void join(Holder holder) {
    try (var _ = guard.hold()) {
      requireOpen(holder);
      holders.add(holder);
    }
  }

  void requireOpen(Holder holder) {
    if (holder.ended || retired) {
      throw AgainException.overtaken();
    }
  }

  /** Throws if the holder may have lost a lock since it joined. */
  public long tenureOf(Holder holder) {
    try (var _ = guard.hold()) {
      requireOpen(holder);
      return revocations.tenure();
    }
  }

  /** How many wait for a key, or with null for the table. */
  public int queueLength(@Nullable RowKey key) {
    try (var _ = guard.hold()) {
      Lock lock = key == null ? table : keys.get(key);
      return lock == null ? 0 : lock.queueLength();
    }
  }

  public boolean hasWaitersBehind(Holder holder, @Nullable RowKey key) {
    try (var _ = guard.hold()) {
      Lock lock = key == null ? table : keys.get(key);
      return lock != null && lock.hasWaitersBehind(holder);
    }
  }

  /** Whether another waits for one of the holder's locks. */
  public boolean isAwaited(Holder holder) {
    try (var _ = guard.hold()) {
      return holder.uses.stream().anyMatch(use -> use.hold().isAwaited());
    }
  }

  /** Whether the holder could lock the key at once. */
  public boolean isFree(Holder holder, RowKey key, LockMode mode) {
    if (claims.over(key, mode, holder, 0) != null) {
      return false;
    }
    try (var _ = guard.hold()) {
      Lock lock = keys.get(key);
      return lock == null || lock.obstacle(holder, mode) == null;
    }
  }

  /** See {@link Seniority}. */
  public void noteWaited(int session, @Nullable RowKey key, long since) {
    try (var _ = guard.hold()) {
      var _ = seniority.note(session, _ -> true, key, since);
    }
  }

  /** As {@link #noteWaited}, and no later request gets the row while the session is on its way. */
  public void reserve(int session, Address proxy, RowKey key, LockMode mode, long since) {
    try (var _ = guard.hold()) {
      reserveUntil(seniority.note(session, _ -> true, key, since), proxy, key, mode, since);
    }
  }

  private void reserveUntil(
      CompletableFuture<Void> back, Address proxy, RowKey key, LockMode mode, long since) {
    Holder keeper = new Holder(0, proxy);
    keeper.borrow();
    keeper.reservedSince = OptionalLong.of(since);
    keys.computeIfAbsent(key, Lock::new).grant(keeper, withoutChange(mode), 0);
    Thread.startVirtualThread(() -> {
      Futures.awaitFor(back, RESERVED_FOR.toNanos());
      release(keeper, 0, 0);
    });
  }

  private static LockMode withoutChange(LockMode mode) {
    return mode == LockMode.CHANGE
        ? LockMode.FOR_NO_KEY_UPDATE
        : mode == LockMode.CHANGE_KEY ? LockMode.FOR_UPDATE : mode;
  }

  public long lockedUntil() {
    return lockedUntil;
  }

  /** For what happened under earlier writers. */
  public void noteLockedUntil(long position) {
    try (var _ = guard.hold()) {
      lockedUntil = Math.max(lockedUntil, position);
    }
  }

  /** Will tell whether a row was changed under the lock that now keeps this holder from it. */
  public BooleanSupplier watchObstacle(Holder holder, RowKey key, LockMode mode) {
    try (var _ = guard.hold()) {
      Lock lock = keys.get(key);
      Lock.Hold hold = lock == null ? null : lock.oldestObstacle(holder, mode);
      return () -> {
        try (var _ = guard.hold()) {
          return hold == null || hold.coversChange();
        }
      };
    }
  }

  public boolean isSharedThroughChange(Holder holder, RowKey key) {
    try (var _ = guard.hold()) {
      Lock lock = keys.get(key);
      return lock != null && lock.isSharedThroughChange(holder);
    }
  }

  public List<RowKey> lockedAgainst(Holder holder, LockMode mode) {
    try (var _ = guard.hold()) {
      List<RowKey> locked = new ArrayList<>();
      keys.forEach((key, lock) -> {
        Lock.Hold obstacle = lock.obstacle(holder, mode);
        if (obstacle != null && !obstacle.holder.makesWayFor(holder.caller)) {
          locked.add(key);
        }
      });
      return locked;
    }
  }

  /**
   * Locks a key, or with null the table. If another is in the way, this waits, or without {@code
   * patient} returns false.
   */
  public boolean acquire(
      Holder holder,
      @Nullable RowKey key,
      LockMode mode,
      int step,
      boolean patient,
      Waiting waiting) {
    boolean inTurn = key == null && mode != LockMode.READ;
    return acquire(holder, key, mode, step, patient, inTurn, waiting);
  }

  /**
   * Locks a key or the table as PostgreSQL does for LOCK and advisory locks: in turn, and without
   * {@code patient} not ahead of any waiter that it conflicts with, even one that waits for this
   * holder.
   */
  public boolean acquireInTurn(
      Holder holder,
      @Nullable RowKey key,
      LockMode mode,
      int step,
      boolean patient,
      Waiting waiting) {
    awaitPlaces(holder, key, mode, waiting);
    boolean inTurn = mode != LockMode.READ;
    return (patient || !inTurn || !isWantedAgainst(holder, key, mode))
        && acquire(holder, key, mode, step, patient, inTurn, waiting);
  }

  private boolean isWantedAgainst(Holder holder, @Nullable RowKey key, LockMode mode) {
    try (var _ = guard.hold()) {
      Lock lock = key == null ? table : keys.get(key);
      return lock != null && lock.isWantedAgainst(holder, mode);
    }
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
    Lock lock;
    Lock.Waiter waiter;
    try (Lines.Visit visit = lines.visit(new Places.Place(waiting.session(), holder, key, mode))) {
      for (Runnable wait = null; ; ) {
        if (wait != null) {
          wait.run();
          wait = null;
        }
        long version = claims.version();
        Claims.Claim claim = key == null ? null : claims.over(key, mode, holder, apartThrough);
        if (claim == null) {
          apartThrough = version;
        }
        // One who holds keys passes a claim that is still waiting, as it may be waiting for them.
        if (claim != null && (claim.granted || !holder.holdsKeys)) {
          if (claim.granted && !patient && !claim.holder.makesWayFor(holder.caller)) {
            return false;
          }
          visit.await(claim.gone, claim.holder, waiting);
          continue;
        }
        try (var _ = guard.hold()) {
          if (key != null && version != claims.version()) {
            continue;
          }
          requireOpen(holder);
          wait = patient && key != null ? waitInLine(visit, holder, key, mode, waiting) : null;
          if (wait != null) {
            continue;
          }
          if (claim != null) {
            claim.suspects.add(requireNonNull(key));
          }
          lock = key == null ? table : keys.computeIfAbsent(key, Lock::new);
          if (lock.obstacle(holder, mode) == null && lock.ahead(holder, mode, inTurn).isEmpty()) {
            lock.grant(holder, mode, step);
            places.take(waiting.session(), key, mode);
            return true;
          }
          if (!patient
              && (lock.isWantedByClient()
                  || !lock.blockers(holder, mode).stream()
                      .allMatch(each -> each.makesWayFor(holder.caller)))) {
            return false;
          }
          waiting.requirePatienceFor(lock.expectedWaitNanos(step));
          if (!inTurn && waiting.mayBeTurnedAway() && lock.isFullFor(holder)) {
            throw Waits.tooLong();
          }
          waiter = enqueue(lock, holder, mode, step, inTurn, waiting);
          holder.waits.add(waiter.granted());
          holder.session = waiting.session();
          places.take(waiting.session(), key, mode);
          if (key != null && lock.obstacle(holder, mode) == null) {
            // Only later requests have reserved the row.
            lock.admit();
          }
          break;
        }
      }
    }
    awaitTurn(lock, waiter, waiting);
    return true;
  }

  private Lock.Waiter enqueue(
      Lock lock, Holder holder, LockMode mode, int step, boolean inTurn, Waiting waiting) {
    return seniority.rejoin(
        waiting,
        lock.key,
        since -> {
          Lock.Waiter waiter =
              new Lock.Waiter(
                  holder, mode, step, inTurn, since, waiting, new CompletableFuture<>());
          lock.enqueue(waiter);
          return waiter;
        });
  }

  /** What keeps a request for a key behind those who came earlier and stand in no queue, if any. */
  private @Nullable Runnable waitInLine(
      Lines.Visit visit, Holder holder, RowKey key, LockMode mode, Waiting waiting) {
    CompletableFuture<Void> earlier = visit.earlierTurns();
    if (earlier != null) {
      return () -> visit.standBack(earlier, waiting);
    }
    Lock lock = lines.isEmpty() || holder.borrowed ? null : keys.get(key);
    // One who strengthens a lock goes first, as the others may be waiting for it.
    Lock.Hold hold =
        lock == null || lock.blockedBy(holder) != 0 ? null : lock.obstacle(holder, mode);
    if (hold == null || !lines.isAwaited(hold.gone())) {
      return null;
    }
    CompletableFuture<Void> gone = hold.gone();
    return () -> visit.await(gone, hold.holder, waiting);
  }

  void awaitPlaces(Holder holder, @Nullable RowKey key, LockMode mode, Waiting waiting) {
    while (true) {
      Places.Kept kept = places.ahead(waiting.session(), key, mode);
      if (kept == null) {
        return;
      }
      await(
          holder,
          kept.gone(),
          () -> new Waiting.Blockers(List.of(), List.of(kept.place().holder())),
          waiting);
    }
  }

  private void awaitTurn(Lock lock, Lock.Waiter waiter, Waiting waiting) {
    Holder holder = waiter.holder();
    if (lock.key != null && waiting.session() != 0) {
      waiting.ifSentBack(reserves -> {
        try (var _ = guard.hold()) {
          CompletableFuture<Void> back =
              seniority.note(
                  waiting.session(),
                  time -> time == waiting.statementTime(),
                  lock.key,
                  waiter.since());
          if (reserves) {
            reserveUntil(back, holder.caller, lock.key, waiter.mode(), waiter.since());
          }
        }
      });
    }
    try {
      waiting.until(
          waiter.granted(),
          new Waiting.Cause() {
            @Override
            public Waiting.Blockers blockers() {
              try (var _ = guard.hold()) {
                return new Waiting.Blockers(
                    lock.blockers(holder, waiter.mode()),
                    lock.ahead(holder, waiter.mode(), waiter.inTurn()));
              }
            }

            @Override
            public List<Integer> stepsOf(Holder blocker) {
              return stepsHolding(
                  blocker, hold -> hold.lock == lock && hold.mode.blocks(waiter.mode()));
            }

            @Override
            public boolean followsLoss(boolean strayed) {
              return hasLostLocks(holder, strayed);
            }

            @Override
            public void passQueue() {
              try (var _ = guard.hold()) {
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
        requireCurrent();
        try (var _ = guard.hold()) {
          lock.restartTurn();
        }
      }
    } finally {
      try (var _ = guard.hold()) {
        holder.stopWaiting(waiter.granted());
        holder.noteKeptFor(0);
        if (waiter.granted().isCompletedExceptionally()) {
          lock.dequeue(waiter);
          dropIfFree(lock);
        }
      }
    }
  }

  List<Integer> stepsHolding(Holder holder, Predicate<Lock.Hold> which) {
    try (var _ = guard.hold()) {
      return holder.uses.stream()
          .filter(use -> which.test(use.hold()))
          .map(Holder.Use::step)
          .toList();
    }
  }

  /**
   * Whether its transaction's locks were taken away or left behind, and have not been reclaimed.
   */
  boolean hasLostLocks(Holder holder, boolean strayed) {
    try (var _ = guard.hold()) {
      return holder.kept.stream().allMatch(part -> part.id() == Holder.UNSTAGED)
          && (strayed
              || revocations.revoked().stream()
                  .anyMatch(lost -> lost.transaction() == holder.transaction));
    }
  }

  private boolean hasJustResumed(Lock lock) {
    try (var _ = guard.hold()) {
      return mayBeAwaited(lock) && lock.hasJustResumed(fencePassedAt);
    }
  }

  private boolean mayBeAwaited(Lock lock) {
    return lock.queueLength() > 0 || (lock.key != null && !lines.isEmpty());
  }

  /** For when a commit that this writer sealed has just applied, so the table has not flipped. */
  public void noteFencePassed() {
    fencePassedAt = System.nanoTime();
  }

  boolean hasJustPassedFence() {
    return System.nanoTime() - fencePassedAt <= Lock.LONG_TURN_NANOS;
  }

  void requireCurrent() {
    if (superseded.getAsBoolean()) {
      retireEarly();
      throw AgainException.overtaken();
    }
  }

  void await(Holder holder, CompletableFuture<Void> end, Waiting.Cause cause, Waiting waiting) {
    CompletableFuture<Void> own = end.copy();
    try (var _ = guard.hold()) {
      requireOpen(holder);
      holder.waits.add(own);
      holder.session = waiting.session();
    }
    try {
      waiting.until(own, cause);
    } finally {
      try (var _ = guard.hold()) {
        holder.stopWaiting(own);
      }
    }
  }

  /** Of the keys that a step locked, leaves only these, and each in no more than its mode. */
  public void weaken(Holder holder, int step, Map<RowKey, LockMode> needed) {
    try (var _ = guard.hold()) {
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
  }

  /**
   * Trades the keys and claims of steps {@code first} to {@code last} for one claim and the listed
   * keys, which must lock no less. So nothing is waited for, and no waiter is let in.
   *
   * @param part stands for those steps from now on; null if the last is still running
   */
  public void trade(
      Holder holder,
      int first,
      int last,
      Region region,
      Map<RowKey, LockMode> listed,
      @Nullable StagedPart part) {
    try (var _ = guard.hold()) {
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
      claims.trade(holder, first, last, region, listed.keySet());
      holder.forgetKept(first, last);
      if (part != null) {
        holder.keep(part);
      }
    }
  }

  /** Notes that a step has ended well. {@code withTenure} makes its part. */
  public StagedPart keep(Holder holder, LongFunction<StagedPart> withTenure) {
    try (var _ = guard.hold()) {
      StagedPart part = withTenure.apply(tenureOf(holder));
      holder.keep(part);
      return part;
    }
  }

  /** Whether a step that has ended well locked the table at least so. */
  public boolean keepsTable(Holder holder, LockMode mode, Predicate<StagedPart> counts) {
    try (var _ = guard.hold()) {
      return holder.kept.reversed().stream()
          .filter(counts)
          .anyMatch(part -> requireNonNull(part.grant()).table().covers(mode));
    }
  }

  public Set<Long> keptParts(Holder holder) {
    try (var _ = guard.hold()) {
      return holder.kept.stream().map(StagedPart::id).collect(Collectors.toSet());
    }
  }

  /** Frees what was locked in steps {@code first} to {@code last}. */
  public void release(Holder holder, int first, int last) {
    try (var _ = guard.hold()) {
      holder.remove(first, last).forEach(use -> release(use.hold()));
      holder.forgetKept(first, last);
      claims.free(holder, first, last);
    }
  }

  /** Takes back a step's latest lock on a key. */
  public void release(Holder holder, int step, RowKey key) {
    try (var _ = guard.hold()) {
      Holder.Use use = holder.removeLast(step, key);
      if (use != null) {
        release(use.hold());
      }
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
  public void end(Holder holder, long position) {
    try (var _ = guard.hold()) {
      holder.ended = true;
      if (holder.keepsWritersOff) {
        lockedUntil = Math.max(lockedUntil, position);
      }
      interrupt(holder);
      release(holder, 0, Integer.MAX_VALUE);
      holders.remove(holder);
    }
  }

  /** See {@link Holder#lapse}. It leaves its queues, where it would hold others up in turn. */
  public void lapse(Holder holder, Runnable free) {
    try (var _ = guard.hold()) {
      holder.lapse(free);
      interrupt(holder);
    }
  }

  /** Whoever wanted one of that proxy's lapsed locks would otherwise meet the rest one by one. */
  public void forfeitAllOf(Address proxy) {
    try (var _ = guard.hold()) {
      holders.stream()
          .filter(holder -> holder.hasLapsed() && !holder.leaving && holder.caller.equals(proxy))
          .forEach(Holder::forfeit);
    }
  }

  /** Frees all that a transaction held, although it may yet try to commit. */
  public void revoke(Holder holder) {
    try (var _ = guard.hold()) {
      if (!holder.ended && (holder.holdsKeys || !holder.kept.isEmpty())) {
        FreedRows.Rows rows = new FreedRows.Rows(Revocations.keysOf(holder), claims.of(holder));
        RevokedLocks taken = Revocations.locksOf(holder, rows, followedThrough);
        if (taken.keys() == null && !holder.borrowed) {
          freedRows.keep(revocations.tenure(), rows);
        }
        broken = true;
        if (revocations.hasRoomFor(taken)) {
          revocations = revocations.then(taken);
        } else {
          endTenure();
        }
      }
      end(holder, 0);
    }
  }

  /** For when the writer has caught up with a read point, which shows this history. */
  public void noteFollowed(long position, LockHistory history) {
    try (var _ = guard.hold()) {
      noteLockedUntil(position);
      followedThrough = Math.max(followedThrough, position);
      revocations = revocations.after(history);
    }
  }

  /** Notes what the history shows, and returns what is known then. */
  public Revocations revocationsAfter(LockHistory history) {
    try (var _ = guard.hold()) {
      revocations = revocations.after(history);
      return revocations;
    }
  }

  /** For when a commit may still apply whose locks are free again. */
  public void endTenure() {
    try (var _ = guard.hold()) {
      broken = true;
      revocations = Revocations.none(lineages.getAsLong());
    }
  }

  /** For when every lock of the last writer has been granted here. */
  public void continueTenure(Revocations inherited) {
    try (var _ = guard.hold()) {
      if (!broken) {
        revocations = inherited;
      }
    }
  }

  private static void interrupt(Holder holder) {
    if (!holder.waits.isEmpty()) {
      List.copyOf(holder.waits)
          .forEach(wait -> wait.completeExceptionally(AgainException.overtaken()));
    }
  }

  /** Grants no more. Whoever wants a lock here must start again, at the table's next writer. */
  public void retire() {
    try (var _ = guard.hold()) {
      if (!retired) {
        notePlaces();
      }
      retired = true;
      holders.forEach(Locks::interrupt);
    }
  }

  /** A statement that waits will start again, so what it has locked is a first place too. */
  private void notePlaces() {
    Stream<Places.Place> held =
        holders.stream()
            .filter(holder -> !holder.waits.isEmpty())
            .flatMap(Holder::unkept)
            .filter(hold ->
                hold.lock.queueLength() > 0
                    || (mayBeAwaited(hold.lock) && hold.lock.hasJustResumed(fencePassedAt)))
            .map(hold ->
                new Places.Place(hold.holder.session, hold.holder, hold.lock.key, hold.mode));
    Stream<Places.Place> queued =
        Stream.concat(Stream.of(table), keys.values().stream())
            .filter(lock -> lock.queueLength() > 0)
            .flatMap(Lock::places);
    places.keep(
        Stream.of(held, queued, lines.places(), places.handOver().stream())
            .flatMap(each -> each)
            .filter(place -> place.session() != 0)
            .toList(),
        TimeLimits.SILENCE);
  }

  /** As {@link #retire}, before the next writer has asked for the locks. */
  public void retireEarly() {
    try (var _ = guard.hold()) {
      outdated |= !retired;
      retire();
    }
  }

  public boolean retireIfUnused() {
    try (var _ = guard.hold()) {
      retired |= holders.isEmpty();
      return holders.isEmpty();
    }
  }

  public boolean retired() {
    try (var _ = guard.hold()) {
      return retired;
    }
  }

  /** Retires, and gives up the tenure and the locks. Null if it has none to give. */
  public EngineProtocol.@Nullable TableLocks handOver(long epoch, long definedAt) {
    try (var _ = guard.hold()) {
      if (retired && !outdated) {
        return null;
      }
      outdated = false;
      retire();
      EngineProtocol.TableLocks given =
          new EngineProtocol.TableLocks(
              epoch,
              definedAt,
              revocations.tenure(),
              lockedUntil,
              holders.stream()
                  .filter(holder -> !holder.kept.isEmpty())
                  .map(holder ->
                      new EngineProtocol.Holding(
                          holder.transaction,
                          holder.caller,
                          holder.keptNanos(),
                          holder.hasLapsed(),
                          List.copyOf(holder.kept),
                          holder.borrowed))
                  .toList(),
              places.handOver().stream().map(Places.Place::toGive).toList(),
              revocations.revoked());
      // Otherwise each flip would leave another copy of an open transaction's locks behind.
      holders.forEach(holder -> release(holder, 0, Integer.MAX_VALUE));
      return given;
    }
  }
}
