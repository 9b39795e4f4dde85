package turntable.engine.write.piece;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import turntable.engine.run.AgainException;
import turntable.engine.run.Job;
import turntable.engine.write.lock.Holder;
import turntable.engine.write.lock.Waiting;
import turntable.engineapi.Reply;
import turntable.engineapi.Terms;
import turntable.net.Address;
import turntable.net.TimeLimits;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.memory.Futures;

/**
 * The pieces that wait for the same locks. They hold nothing, and share one place in each lock's
 * queue, so they all run in one batch when their turn comes. Its monitor guards the members.
 */
final class SharedWait {
  /** With so many round trips, longer than the few transactions that are under way hold a row. */
  private static final Duration BRIEF = Duration.ofMillis(50);

  private static final int BRIEF_TRIPS = 30;
  private static final Duration LONGEST_BRIEF = Duration.ofMillis(500);

  /**
   * Pieces that have waited so long go back to their first places in the queues. Until then they go
   * to the end, where others can join them.
   */
  private static final Duration SENIOR = Duration.ofMillis(200);

  /** So long at most, a piece waits for a lock that an error at its partner may spare it. */
  private static final Duration UNHEARD = Duration.ofMillis(300);

  private static final int WAITS_WITHOUT_KEEPING = 2;

  private final PieceContext context;
  private final Lane lane;
  private final List<Need> path;
  private final Arrival first;
  private final boolean senior;

  /** When the first piece first met each lock. */
  private final Map<Need, Long> since = new HashMap<>(2);

  private final Map<Arrival, CompletableFuture<Void>> members = new LinkedHashMap<>();
  private boolean over;

  /** Those of the members, for a flip to keep their places. */
  private final Queue<Integer> sessions = new ConcurrentLinkedQueue<>();

  private volatile BooleanSupplier isFollowed = () -> false;

  private Runnable giveUp = () -> {};

  /** Under which it has the earlier locks of its path, or zero. */
  private volatile long owner;

  private volatile BooleanSupplier hasItsLocks = () -> false;

  /** Completes once it has its locks, or has failed to get them. */
  final CompletableFuture<Void> turn = new CompletableFuture<>();

  /** Whether its members are in a batch that counts on its locks. Its lane guards this. */
  boolean expected;

  /** The lock that is waited for now, and who is in the way. */
  private volatile Need awaited;

  private volatile Waiting.Cause cause = () -> new Waiting.Blockers(List.of(), List.of());

  SharedWait(PieceContext context, Lane lane, List<Need> path, Arrival first) {
    this.context = context;
    this.lane = lane;
    this.path = path;
    this.first = first;
    this.awaited = path.getFirst();
    path.forEach(need -> since.put(need, first.waitingSince(need)));
    this.senior = first.askedInVain || hasWaitedFor(SENIOR);
    var _ = join(first);
  }

  private boolean hasWaitedFor(Duration time) {
    long now = System.nanoTime();
    return since.values().stream().anyMatch(met -> now - met > time.toNanos());
  }

  List<Need> path() {
    return path;
  }

  Need awaited() {
    return awaited;
  }

  @Nullable Address partner() {
    return first.piece().partner();
  }

  long owner() {
    return owner;
  }

  /** Those who have the lock that it waits for. */
  List<Holder> holders() {
    return cause.blockers().holders();
  }

  /** Whether it has been granted the last of them, and so is about to end. */
  boolean hasItsLocks() {
    return hasItsLocks.getAsBoolean();
  }

  /** False if it is too late, or the piece would pass others who wait, or lose its own place. */
  synchronized boolean join(Arrival piece) {
    Need need = awaited;
    long younger = piece.waitingSince(need) - requireNonNull(since.get(need));
    boolean cameTogether = senior && younger < BRIEF.toNanos();
    boolean older = -younger > SENIOR.toNanos() || piece.mayPass(first);
    if (over || older || (!cameTogether && isFollowed.getAsBoolean())) {
      return false;
    }
    CompletableFuture<Void> dismissed = new CompletableFuture<>();
    members.put(piece, dismissed);
    sessions.add(piece.job().terms().session());
    Thread.startVirtualThread(() -> attend(piece, dismissed));
    return true;
  }

  /** Null if the locks could not be had. The members have then been sent back. */
  @Nullable Loan awaitLocks() {
    try {
      try {
        return awaitAll(path);
      } catch (AgainException gaveUp) {
        if (awaited.equals(path.getFirst())) {
          throw gaveUp;
        }
        return awaitAll(List.of(awaited));
      }
    } catch (RuntimeException failure) {
      if (failure instanceof SqlException full && full.state() == SqlState.SERIALIZATION_FAILURE) {
        // Statement by statement, they would only hold the row for longer.
        dismiss().forEach(piece -> piece.reply().completeExceptionally(full));
        return null;
      }
      Reply.Why why = failure instanceof AgainException again ? again.why() : Reply.Why.WOULD_WAIT;
      dismiss().forEach(piece -> piece.sendBack(why));
      return null;
    }
  }

  /** It keeps the earlier locks only while the queue for the next one moves. */
  private Loan awaitAll(List<Need> needs) {
    Loan loan = new Loan(context, first.piece().partner());
    owner = loan.id();
    try {
      Job job = standInFor(loan);
      boolean holdsOthers = false;
      long waited =
          Math.max(
              System.nanoTime() - requireNonNull(since.get(needs.getFirst())),
              PieceWaiting.spentNanos(first.request()));
      for (Need need : needs) {
        awaited = need;
        switch (need) {
          case Need.AtPartner there ->
              loan.partner().await(there, first, holdsOthers, seniorityNanos(need));
          case Need.Here here ->
              await(here, loan, context.waits().unlisted(job, holdsOthers, waited));
        }
        loan.awaited().add(need);
        holdsOthers = true;
      }
      return loan;
    } catch (RuntimeException failure) {
      loan.abandon();
      throw failure;
    }
  }

  private void await(Need.Here need, Loan loan, Waiting waiting) {
    Holder holder = loan.holderIn(need.writer());
    holder.waitFor(sessions, System.nanoTime() - seniorityNanos(need));
    if (need.equals(path.getLast())) {
      holder.beBrief(this::noteTurnNear);
    }
    isFollowed = () -> need.writer().locks().hasWaitersBehind(holder, need.key());
    loan.await(
        need,
        new PieceWaiting(
            first.request(),
            first.job()::patienceNanos,
            (event, inTheWay) -> {
              cause = inTheWay;
              hasItsLocks =
                  () -> need.equals(path.getLast()) && event.state() == Future.State.SUCCESS;
              waiting.until(event, inTheWay);
            }));
  }

  private void noteTurnNear() {
    if (partner() != null && isAllHere() && !first.askedInVain) {
      Thread.startVirtualThread(() -> lane.askAhead(this));
    }
  }

  private boolean isAllHere() {
    return path.stream().allMatch(Need.Here.class::isInstance);
  }

  private long seniorityNanos(Need need) {
    return senior ? System.nanoTime() - requireNonNull(since.get(need)) : 0;
  }

  private synchronized Job standInFor(Loan loan) {
    if (over) {
      throw AgainException.overtaken();
    }
    Job job = loan.standIn(first.request(), Terms.NONE);
    giveUp =
        () -> {
          job.cancel();
          loan.abandon();
        };
    return job;
  }

  /**
   * A piece that kept its row while it asked its partner would make the next one wait, and so on
   * for ever. So one that is alone first tries as if it had just arrived, unless turns are slow to
   * come.
   */
  synchronized boolean isBetterWithoutLocks() {
    return members.size() == 1
        && first.piece().partner() != null
        && first.waits() <= WAITS_WITHOUT_KEEPING
        && !first.hasLostItsTurn()
        && !hasWaitedFor(TimeLimits.LOCK_KEPT)
        && isAllHere();
  }

  /** Returns the members that are left, in the order in which they came. */
  synchronized List<Arrival> dismiss() {
    over = true;
    List<Arrival> left = List.copyOf(members.keySet());
    members.values().forEach(dismissed -> dismissed.complete(null));
    members.clear();
    return left;
  }

  /** For one whose members have been dismissed before its turn. It frees what it has. */
  synchronized void giveUp() {
    giveUp.run();
  }

  synchronized List<Arrival> remove(Predicate<Arrival> which) {
    List<Arrival> chosen = members.keySet().stream().filter(which).toList();
    chosen.forEach(this::leave);
    return chosen;
  }

  /** Waits as the piece's own request, which may be cancelled or run out of time. */
  private void attend(Arrival piece, CompletableFuture<Void> dismissed) {
    long began = System.nanoTime();
    boolean timed = piece.job().terms().lockTimeoutMillis() != 0;
    long brief =
        BRIEF.toNanos() + (timed ? 0 : BRIEF_TRIPS) * context.services().catalog().roundTripNanos();
    if (Futures.awaitFor(dismissed, Math.min(brief, LONGEST_BRIEF.toNanos()))) {
      return;
    }
    try {
      if (!piece.hasLostItsTurn() && !isCrowded(began)) {
        disband();
      } else if (timed) {
        if (awaited instanceof Need.Here need) {
          need.writer().locks().noteWaited(piece.job().terms().session(), need.key(), began);
        }
        throw new AgainException(Reply.Why.WOULD_WAIT);
      }
      if (piece.piece().holdsLocks() && !Futures.awaitFor(dismissed, LONGEST_BRIEF.toNanos())) {
        // The holder may be waiting for one of those locks, and no one would see that deadlock.
        throw new AgainException(Reply.Why.WOULD_WAIT);
      }
      CompletableFuture<Void> end =
          piece.unheard
              ? dismissed.copy().completeOnTimeout(null, UNHEARD.toNanos(), TimeUnit.NANOSECONDS)
              : dismissed;
      context.waits().of(piece.job(), awaited.tableId()).until(end, () -> cause.blockers());
      if (leave(piece)) {
        piece.mustBeHeard = true;
        lane.runAgain(piece);
      }
    } catch (RuntimeException reason) {
      if (leave(piece)) {
        piece.reply().completeExceptionally(reason);
      }
    }
  }

  /** They go on statement by statement, and the row is kept for them in their order. */
  private synchronized void disband() {
    long place = requireNonNull(since.get(awaited));
    for (Arrival piece : List.copyOf(members.keySet())) {
      if (!piece.hasLostItsTurn()) {
        if (awaited instanceof Need.Here need) {
          place = Math.max(place + 1, piece.waitingSince(need));
          need.reserve(piece.job(), place);
        }
        var _ = leave(piece);
        piece.sendBack(Reply.Why.WOULD_WAIT);
      }
    }
  }

  /** A busy row's own queue is short if the crowd is still waiting for the rows before it. */
  private boolean isCrowded(long sinceNanos) {
    if (context.waits().isCongested(awaited.tableId())) {
      return true;
    }
    int others =
        awaited instanceof Need.Here need ? need.writer().locks().queueLength(need.key()) - 1 : 0;
    return lane.isCrowded(others, sinceNanos);
  }

  synchronized int size() {
    return members.size();
  }

  /** False if the piece has been dismissed meanwhile, and so may be running. */
  private synchronized boolean leave(Arrival piece) {
    CompletableFuture<Void> dismissed = members.remove(piece);
    if (dismissed == null) {
      return false;
    }
    dismissed.complete(null);
    sessions.remove(piece.job().terms().session());
    over = members.isEmpty();
    if (over) {
      giveUp.run();
    }
    return true;
  }
}
