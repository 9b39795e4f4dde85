package turntable.engine.write.lock;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.engine.run.AgainException;
import turntable.engine.run.Job;
import turntable.engine.run.Queueing;
import turntable.engine.run.Services;
import turntable.engineapi.EngineProtocol;
import turntable.engineapi.WaitReports;
import turntable.net.Address;
import turntable.net.TimeLimits;
import turntable.net.Trace;
import turntable.net.Transport;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/**
 * Who is waiting for a lock on this node. Waiters sleep until their turn. While there are any, one
 * thread looks them over, and ends the waits that are cancelled, too long, or part of a deadlock. A
 * wait counts against its statement's deadline unless a client is keeping the lock.
 */
public final class Waits {
  /** Most waits are over long before this, and are never looked at. */
  private static final long LOOK_EVERY_NANOS = Duration.ofMillis(20).toNanos();

  /** However many wait, looking at them takes no more than one part in this many of a core. */
  private static final int REST_PER_LOOK = 20;

  /** A queue that has not moved for this long is behind an idle client, or in a deadlock. */
  private static final long STANDSTILL_NANOS = Duration.ofMillis(200).toNanos();

  private static final long LONGEST_STANDSTILL_NANOS = Duration.ofSeconds(1).toNanos();

  /** Well past the time after which a wait behind a kept lock is excused. */
  private static final long CONGESTED_NANOS = 2 * TimeLimits.LOCK_KEPT.toNanos();

  private static final long UNLISTED = 0;

  private static final class Wait {
    final Job job;
    final long tableId;

    /** It gives up once its queue has stood still for this long. Zero if it never does. */
    final long yieldsAfterNanos;

    final CompletableFuture<Void> event;
    final Waiting.Cause cause;
    final long since = System.nanoTime();

    // Only the looking thread uses these.
    long lastLook = since;
    @Nullable Holder behind;
    long behindSince = since;

    /** The time behind that holder which will be excused if it turns out to keep its lock. */
    long pendingNanos;

    /** Zero until it is first reported. */
    long id;

    Wait(
        Job job,
        long tableId,
        long yieldsAfterNanos,
        CompletableFuture<Void> event,
        Waiting.Cause cause) {
      this.job = job;
      this.tableId = tableId;
      this.yieldsAfterNanos = yieldsAfterNanos;
      this.event = event;
      this.cause = cause;
    }

    long nanos() {
      return System.nanoTime() - since;
    }
  }

  private final Deadlocks deadlocks;
  private final Confirmations confirmations;
  private final CatalogWatch catalog;
  private final Map<Long, Wait> byRequest = new ConcurrentHashMap<>();
  private final AtomicBoolean looking = new AtomicBoolean();

  private volatile Set<Long> congested = Set.of();

  /** Only the looking thread uses it. */
  private long lastId;

  /** {@code release} takes in a proxy's word that has been missed. */
  public Waits(Services services, Address self, Consumer<EngineProtocol.Release> release) {
    this.confirmations = new Confirmations(services.transport(), release);
    this.deadlocks = new Deadlocks(services, self);
    this.catalog = new CatalogWatch(services.catalog());
  }

  /**
   * For one that only keeps a place for others, whose own waits are listed. If it {@code
   * holdsOthers}, it gives up once its queue stands still, and so is never part of a deadlock. The
   * longer those have waited, the longer a turn may take, or a slow queue would starve them.
   */
  public Waiting unlisted(Job job, boolean holdsOthers, long waitedNanos) {
    long standstill = Math.clamp(waitedNanos / 2, STANDSTILL_NANOS, LONGEST_STANDSTILL_NANOS);
    return of(job, UNLISTED, holdsOthers ? standstill : 0);
  }

  /** For a request that is sent back where it would wait. */
  public static Waiting none(Job job) {
    return new Waiting() {
      @Override
      public void until(CompletableFuture<Void> event, Cause cause) {
        NEVER.until(event, cause);
      }

      @Override
      public boolean mayWait() {
        return false;
      }

      @Override
      public int session() {
        return job.terms().session();
      }

      @Override
      public long patienceNanos() {
        return job.patienceNanos();
      }

      @Override
      public void giveWay() {
        job.checkCancelled();
      }
    };
  }

  public Waiting of(Job job, long tableId) {
    return of(job, tableId, 0);
  }

  private Waiting of(Job job, long tableId, long yieldsAfterNanos) {
    return new Waiting() {
      @Override
      public void until(CompletableFuture<Void> event, Cause cause) {
        await(new Wait(job, tableId, yieldsAfterNanos, event, cause));
      }

      @Override
      public int session() {
        return job.terms().session();
      }

      @Override
      public long statementTime() {
        return job.queueing().statementTime();
      }

      @Override
      public void ifSentBack(Queueing.PlaceKeeper action) {
        job.queueing().ifSentBack(action);
      }

      @Override
      public long patienceNanos() {
        return job.patienceNanos();
      }

      @Override
      public void giveWay() {
        job.checkCancelled();
      }

      @Override
      public boolean mayBeTurnedAway() {
        return true;
      }

      @Override
      public void requirePatienceFor(long nanos) {
        // A queue that has yet to move may be behind a client that keeps its lock.
        if (nanos > Math.max(job.patienceNanos(), TimeLimits.LOCK_KEPT.toNanos())) {
          throw tooLong();
        }
      }
    };
  }

  static SqlException tooLong() {
    return new SqlException(
            SqlState.SERIALIZATION_FAILURE, "the queue for a lock is too long or too slow")
        .with('H', "Nothing was changed. Send it again.");
  }

  private void await(Wait wait) {
    wait.job.queueing().begin();
    wait.job.setIdle(true);
    byRequest.put(wait.job.id(), wait);
    if (!looking.get() && looking.compareAndSet(false, true)) {
      Thread.startVirtualThread(this::keepLooking);
    }
    Trace.awaiting("lock wait");
    try {
      Transport.await(wait.event);
    } finally {
      Trace.awaiting(null);
      byRequest.remove(wait.job.id());
      wait.job.setIdle(false);
      wait.job.queueing().end();
    }
  }

  private void keepLooking() {
    long rest = LOOK_EVERY_NANOS;
    do {
      try {
        LockSupport.parkNanos(rest);
        rest = Math.clamp(REST_PER_LOOK * look(), LOOK_EVERY_NANOS, TimeLimits.RELEASE.toNanos());
      } finally {
        looking.set(false);
      }
    } while ((!byRequest.isEmpty() || !congested.isEmpty() || deadlocks.hasReported())
        && looking.compareAndSet(false, true));
  }

  /** Returns how long its own part took. */
  private long look() {
    long start = System.nanoTime();
    List<Wait> waits = new ArrayList<>();
    List<WaitReports.Edge> edges = new ArrayList<>();
    for (Wait wait :
        byRequest.values().stream().sorted(Comparator.comparingLong(each -> each.since)).toList()) {
      Waiting.Blockers blockers = wait.cause.blockers();
      blockers.holders().forEach(holder -> holder.makesWayFor(wait.job.caller()));
      excuse(wait, blockers.chief());
      if (goesOn(wait, blockers) && wait.yieldsAfterNanos == 0 && wait.nanos() > LOOK_EVERY_NANOS) {
        waits.add(wait);
        wait.id = wait.id == 0 ? ++lastId : wait.id;
        edges.add(
            Deadlocks.edge(wait.id, wait.job.owner(), wait.job.terms().companion(), blockers));
      }
    }
    congested =
        waits.stream()
            .filter(wait -> wait.job.queueing().countedNanos() > CONGESTED_NANOS)
            .map(wait -> wait.tableId)
            .collect(Collectors.toSet());
    long took = System.nanoTime() - start;
    heed(deadlocks.report(edges, confirmations.take()), waits);
    return took;
  }

  private void heed(WaitReports.Verdicts verdicts, List<Wait> waits) {
    for (int i = 0; i < verdicts.byEdge().size(); i++) {
      Wait wait = waits.get(i);
      WaitReports.Verdict verdict = verdicts.byEdge().get(i);
      switch (verdict) {
        case DEADLOCK, DEADLOCK_BY_FAILURE ->
            wait.event.completeExceptionally(WaitReports.errorOf(verdict));
        case PASS_QUEUE -> wait.cause.passQueue();
        case WAIT -> {}
      }
      if (!wait.event.isDone()
          && Arrays.stream(verdicts.suspects()).anyMatch(id -> id == wait.id)) {
        confirmations.seek(wait.id, verdicts.receipt(), wait.job, wait.cause);
      }
    }
  }

  private void excuse(Wait wait, @Nullable Holder holder) {
    long now = System.nanoTime();
    long nanos = now - wait.lastLook;
    wait.lastLook = now;
    if (holder == null || !holder.equals(wait.behind) || holder.isStalled()) {
      wait.pendingNanos = 0;
    }
    wait.behindSince = Objects.equals(holder, wait.behind) ? wait.behindSince : now;
    wait.behind = holder;
    if (holder != null && !holder.isStalled() && !catalog.blamesCatalog(wait.nanos())) {
      wait.pendingNanos += Math.min(nanos, holder.keptNanos());
      if (holder.keptNanos() > TimeLimits.LOCK_KEPT.toNanos()) {
        wait.job.queueing().excuse(wait.pendingNanos);
        wait.pendingNanos = 0;
      }
    }
  }

  private boolean goesOn(Wait wait, Waiting.Blockers blockers) {
    try {
      wait.job.throwIfCancelled();
      if (wait.yieldsAfterNanos > 0 && wait.lastLook - wait.behindSince > wait.yieldsAfterNanos) {
        throw AgainException.overtaken();
      }
      if (!blockers.areBorrowers()) {
        wait.job.checkLockTimeout(wait.since);
      }
      if (wait.job.patienceNanos() < 0) {
        throw tooLong();
      }
    } catch (SqlException | AgainException reason) {
      wait.event.completeExceptionally(reason);
    }
    return !wait.event.isDone();
  }

  /** Whether a request has stood long in that table's queues, though no client keeps its lock. */
  public boolean isCongested(long tableId) {
    return congested.contains(tableId);
  }

  public EngineProtocol.LockWaits list() {
    return new EngineProtocol.LockWaits(
        Stream.concat(
                deadlocks.listed().stream(),
                byRequest.values().stream()
                    .filter(wait -> !wait.event.isDone() && wait.tableId != UNLISTED)
                    .flatMap(wait ->
                        Stream.ofNullable(wait.cause.blockers().chief())
                            .map(holder ->
                                new EngineProtocol.LockWait(
                                    wait.tableId,
                                    wait.job.owner(),
                                    Holder.partyOf(holder.transaction),
                                    Duration.ofNanos(wait.nanos()).toMillis(),
                                    wait.job.terms().session(),
                                    wait.cause.isTableLock()))))
            .toList());
  }
}
