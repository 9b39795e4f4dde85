package turntable.engine.write.lock;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.engine.write.rows.RowKey;
import turntable.engineapi.LockMode;
import turntable.net.TimeLimits;

/**
 * The holders of one key, or of the table, and the queue for it. As in PostgreSQL, a request for
 * the table or for an advisory lock also waits behind earlier requests that conflict with it, and
 * one for a row does not. The guard of the table's {@link Locks} covers it.
 */
final class Lock {
  private static final int LONG_QUEUE = 16;
  private static final long LEAST_TURN_NANOS = 100_000;

  /** About what a flip takes. */
  static final long LONG_TURN_NANOS = 5_000_000;

  /** One holder's lock in one mode. Holds form a list, as thousands may share a table's lock. */
  static final class Hold {
    final Lock lock;
    final Holder holder;
    final LockMode mode;
    private final int changesBefore;
    private int uses;
    private @Nullable Hold previous;
    private @Nullable Hold next;
    private @Nullable CompletableFuture<Void> gone;

    private Hold(Lock lock, Holder holder, LockMode mode) {
      this.lock = lock;
      this.holder = holder;
      this.mode = mode;
      this.changesBefore = lock.changes;
    }

    /** Whether the row has been locked for a change under this hold. */
    boolean coversChange() {
      return lock.changes != changesBefore;
    }

    boolean isAwaited() {
      return gone != null || (!lock.waiters.isEmpty() && lock.isWantedAgainst(holder, mode));
    }

    @SuppressWarnings("ReferenceEquality")
    boolean endsWith(CompletableFuture<Void> end) {
      return end == gone;
    }

    CompletableFuture<Void> gone() {
      if (gone == null) {
        gone = uses == 0 ? CompletableFuture.completedFuture(null) : new CompletableFuture<>();
      }
      return gone;
    }
  }

  /** With {@code inTurn}, it stays behind earlier requests that conflict with it. */
  record Waiter(
      Holder holder,
      LockMode mode,
      int step,
      boolean inTurn,
      long since,
      Waiting waiting,
      CompletableFuture<Void> granted) {
    Waiter {
      since = holder.waitingSince(since);
    }

    boolean cameBefore(Waiter other) {
      return other.since - since > 0 ? !other.reclaimsTurnFrom(this) : reclaimsTurnFrom(other);
    }

    /** A piece that is sent again is new here, but the time that it has left shows its age. */
    private boolean reclaimsTurnFrom(Waiter other) {
      return waiting.hasLostItsTurn()
          && Waiting.isSurelyOlder(waiting.patienceNanos(), other.waiting.patienceNanos());
    }
  }

  /** Null for the table. */
  final @Nullable RowKey key;

  private final List<Waiter> waiters = new ArrayList<>(0);
  private @Nullable Hold first;

  // Sets of modes that spare most searches. Each may have more modes than are true.
  private int blockedByHolds;
  private int wantedByWaiters;

  private long lastPassedAt;
  private long firstQueuedAt;
  private boolean lastTurnWasLong;

  /** How often it has been granted for a change. */
  private int changes;

  /**
   * About the median time between two turns. It moves by a small step toward each sample, so that
   * one stall does not turn everyone away.
   */
  private long turnNanos = LEAST_TURN_NANOS;

  /** Null until its queue has moved. */
  private @Nullable QueuePace pace;

  /** Whether it last went to a piece that changes the row. Its turn waits for no client. */
  private boolean lent;

  Lock(@Nullable RowKey key) {
    this.key = key;
  }

  boolean isFree() {
    return first == null && waiters.isEmpty();
  }

  boolean hasWaitersBehind(Holder holder) {
    return waiters.stream().anyMatch(waiter -> waiter.holder() == holder)
        && waiters.getLast().holder() != holder;
  }

  boolean isWantedByClient() {
    return waiters.stream().anyMatch(waiter -> !waiter.holder().borrowed);
  }

  int queueLength() {
    return waiters.size();
  }

  /** Whether a newcomer is to be refused. One who has the row already may hold the others up. */
  boolean isFullFor(Holder holder) {
    return pace != null
        && pace.isFull(waiters.size(), System.nanoTime() - lastPassedAt)
        && blockedBy(holder) == 0;
  }

  /** How long a newcomer would wait, as far as the queue has been seen to move. */
  long expectedWaitNanos(int step) {
    return key == null ? 0 : placeFor(step) * turnNanos;
  }

  /**
   * A transaction past its first step most likely holds other locks, and a long wait would pass
   * this queue on to those. So such waiters get every other turn.
   */
  private int placeFor(int step) {
    if (key == null || step <= 1 || waiters.size() < LONG_QUEUE) {
      return waiters.size();
    }
    int last = waiters.size() - 1;
    while (last >= 0 && waiters.get(last).step() <= 1) {
      last--;
    }
    return BriefWaiters.placeBehind(waiters, Math.min(last + 2, waiters.size()));
  }

  private void noteTurn() {
    long now = System.nanoTime();
    long turn = now - (lastPassedAt != 0 ? lastPassedAt : firstQueuedAt);
    if (lastPassedAt != 0 && turn < TimeLimits.LOCK_KEPT.toNanos()) {
      turnNanos =
          Math.max(LEAST_TURN_NANOS, turnNanos + (turn > turnNanos ? turnNanos : -turnNanos) / 16);
    }
    if (key != null && lastPassedAt != 0) {
      pace = pace != null ? pace : new QueuePace();
      pace.noteTurn(turn);
    }
    lastTurnWasLong = turn > LONG_TURN_NANOS && !lent;
    lastPassedAt = now;
  }

  /**
   * Whether a queue is left, which stood still for long before it last moved. Time before {@code
   * since} does not count.
   */
  boolean hasJustResumed(long since) {
    return lastTurnWasLong && lastPassedAt - since > LONG_TURN_NANOS;
  }

  /** Leaves the time so far out of the present turn. */
  void restartTurn() {
    lastPassedAt = System.nanoTime();
  }

  Stream<Places.Place> places() {
    return waiters.stream()
        .filter(waiter -> !waiter.granted().isDone())
        .flatMap(waiter ->
            Stream.concat(Stream.of(waiter.holder().session), waiter.holder().waitsFor.stream())
                .map(session -> new Places.Place(session, waiter.holder(), key, waiter.mode())));
  }

  /** Another's hold that keeps the holder from this mode, or null. A reservation comes last. */
  @Nullable Hold obstacle(Holder holder, LockMode mode) {
    if ((blockedByHolds & mode.bit()) == 0) {
      return null;
    }
    int blocked = 0;
    Hold reservation = null;
    for (Hold hold = first; hold != null; hold = hold.next) {
      if (keepsOff(hold, holder, mode)) {
        if (hold.holder.reservedSince.isEmpty()) {
          return hold;
        }
        reservation = hold;
      }
      blocked |= hold.mode.blocked();
    }
    blockedByHolds = blocked;
    return reservation;
  }

  private boolean keepsOff(Hold hold, Holder holder, LockMode mode) {
    if (hold.holder == holder
        || !hold.mode.blocks(mode)
        || holder.lenders.contains(hold.holder.transaction)
        || (hold.mode == LockMode.GLANCE
            && hold.holder.onlyOrdersCommits
            && holder.commitsFromHere)) {
      return false;
    }
    OptionalLong reserved = hold.holder.reservedSince;
    return reserved.isEmpty() || !cameBefore(holder, reserved.getAsLong());
  }

  private boolean cameBefore(Holder holder, long nanoTime) {
    return blockedBy(holder) != 0
        || waiters.stream().anyMatch(each -> each.holder() == holder && each.since - nanoTime <= 0);
  }

  /** As {@link #obstacle}, but the one that was granted first. */
  @Nullable Hold oldestObstacle(Holder holder, LockMode mode) {
    Hold oldest = null;
    for (Hold hold = first; hold != null; hold = hold.next) {
      if (keepsOff(hold, holder, mode)) {
        oldest = hold;
      }
    }
    return oldest;
  }

  /** Whether another has had the row FOR KEY SHARE since before a change to it. */
  boolean isSharedThroughChange(Holder holder) {
    for (Hold hold = first; hold != null; hold = hold.next) {
      if (hold.holder != holder && hold.mode == LockMode.FOR_KEY_SHARE && hold.coversChange()) {
        return true;
      }
    }
    return false;
  }

  /** The transactions whose holds keep the holder from this mode. A reservation is none. */
  List<Holder> blockers(Holder holder, LockMode mode) {
    List<Holder> blockers = new ArrayList<>(1);
    for (Hold hold = first; hold != null; hold = hold.next) {
      if (keepsOff(hold, holder, mode) && hold.holder.reservedSince.isEmpty()) {
        blockers.add(hold.holder);
      }
    }
    return blockers;
  }

  /** The earlier requests that this one stands behind, or would if it joined the queue. */
  List<Holder> ahead(Holder holder, LockMode mode, boolean inTurn) {
    if (!inTurn || waiters.isEmpty()) {
      return List.of();
    }
    List<Holder> ahead = new ArrayList<>(1);
    int seen = 0;
    for (Waiter waiter : waiters.subList(0, placeInTurn(holder))) {
      // The first of each mode stands for the rest, which keeps a long queue cheap.
      if (waiter.mode().blocks(mode) && (seen & waiter.mode().bit()) == 0) {
        seen |= waiter.mode().bit();
        ahead.add(waiter.holder());
      }
    }
    return ahead;
  }

  /** Its place if it has one. Otherwise it goes before the first who waits for it. */
  private int placeInTurn(Holder holder) {
    int blockedByOwn = blockedBy(holder);
    int place = waiters.size();
    for (int i = 0; i < waiters.size(); i++) {
      if (waiters.get(i).holder() == holder) {
        return i;
      }
      if ((blockedByOwn & waiters.get(i).mode().bit()) != 0) {
        place = Math.min(place, i);
      }
    }
    return place;
  }

  /** Whether another is waiting for a mode that conflicts with this one. */
  boolean isWantedAgainst(Holder holder, LockMode mode) {
    return waiters.stream()
        .anyMatch(waiter -> waiter.holder() != holder && waiter.mode().blocks(mode));
  }

  /** The set of modes that the holder's own holds block. */
  int blockedBy(Holder holder) {
    int blocked = 0;
    for (Hold hold = first; hold != null; hold = hold.next) {
      blocked |= hold.holder == holder ? hold.mode.blocked() : 0;
    }
    return blocked;
  }

  /** A hold that must go before a large change can have this key in that mode, or null. */
  @Nullable Hold obstacleToClaim(Holder holder, LockMode mode) {
    Hold obstacle = obstacle(holder, mode);
    // A waiter would be let in behind the claim's back.
    return obstacle == null && !waiters.isEmpty() && blockedBy(holder) == 0 ? first : obstacle;
  }

  void grant(Holder holder, LockMode mode, int step) {
    lent = holder.borrowed && mode == LockMode.CHANGE;
    Hold hold = first;
    if (hold == null || hold.holder != holder || hold.mode != mode) {
      hold = new Hold(this, holder, mode);
      hold.next = first;
      if (first != null) {
        first.previous = hold;
      }
      first = hold;
      blockedByHolds |= mode.blocked();
    }
    hold.uses++;
    if (mode == LockMode.CHANGE || mode == LockMode.CHANGE_KEY) {
      changes++;
    }
    holder.add(step, hold);
  }

  /** Ends one use of a hold, and lets in the waiters that then fit. */
  void release(Hold hold) {
    if (--hold.uses > 0) {
      return;
    }
    if (hold.previous == null) {
      first = hold.next;
    } else {
      hold.previous.next = hold.next;
    }
    if (hold.next != null) {
      hold.next.previous = hold.previous;
    }
    if (first == null) {
      blockedByHolds = 0;
    }
    if (hold.gone != null) {
      hold.gone.complete(null);
    }
    admit();
  }

  /** One who strengthens a lock goes first, as the others may be waiting for it. */
  void enqueue(Waiter waiter) {
    waiter.holder().inGroup = false;
    if (lastPassedAt == 0 && waiters.isEmpty()) {
      firstQueuedAt = System.nanoTime();
    }
    if (blockedBy(waiter.holder()) != 0
        && ahead(waiter.holder(), waiter.mode(), waiter.inTurn()).isEmpty()) {
      waiters.addFirst(waiter);
    } else {
      int place = waiter.inTurn() ? placeInTurn(waiter.holder()) : placeFor(waiter.step());
      while (place > 0
          && waiter.cameBefore(waiters.get(place - 1))
          && blockedBy(waiters.get(place - 1).holder()) == 0) {
        place--;
      }
      waiters.add(place, waiter);
    }
    wantedByWaiters |= waiter.mode().bit();
  }

  void dequeue(Waiter waiter) {
    if (waiters.remove(waiter)) {
      admit();
    }
  }

  /** Lets a waiter pass those ahead of it, if no holder is in its way. */
  void promote(Waiter waiter) {
    if (waiters.remove(waiter)) {
      waiters.addFirst(waiter);
      admit();
    }
  }

  void admit() {
    int blockedByEarlier = 0;
    int blockedByAdmitted = 0;
    boolean opensGroup = false;
    boolean isFirst = true;
    for (Iterator<Waiter> queue = waiters.iterator(); queue.hasNext(); ) {
      Waiter waiter = queue.next();
      LockMode mode = waiter.mode();
      if (waiter.granted().isDone()) {
        queue.remove();
      } else if ((!waiter.inTurn() || (blockedByEarlier & mode.bit()) == 0)
          && obstacle(waiter.holder(), mode) == null) {
        queue.remove();
        noteTurn();
        grant(waiter.holder(), mode, waiter.step());
        waiter.holder().noteKeptFor(0);
        // A request that was sent again may be further back, and must not wait for itself.
        blockedByAdmitted |= waiter.holder().waits.size() == 1 ? mode.blocked() : 0;
        opensGroup |= key != null && BriefWaiters.opensGroup(waiter, isFirst);
        waiter.granted().complete(null);
        if ((wantedByWaiters & ~blockedByAdmitted) == 0) {
          break;
        }
      } else {
        blockedByEarlier |= mode.blocked();
        isFirst = false;
      }
    }
    if (waiters.isEmpty()) {
      wantedByWaiters = 0;
    } else if (opensGroup) {
      if (waiters.size() >= LONG_QUEUE) {
        BriefWaiters.gather(waiters);
      }
      BriefWaiters.call(waiters);
    }
  }
}
