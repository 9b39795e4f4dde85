package turntable.engine.write.lock;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import turntable.engine.run.AgainException;
import turntable.engine.run.Job;
import turntable.engine.run.Services;
import turntable.engineapi.EngineProtocol;
import turntable.engineapi.Reply;
import turntable.net.Address;
import turntable.net.Transport;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/**
 * Who is waiting for a lock on this node. Waiters sleep until their turn. While there are any, one
 * thread looks them over, and ends the waits that are cancelled, too long, or part of a deadlock.
 */
public final class Waits {
  /** Most waits are over long before this, and are never looked at. */
  private static final long LOOK_EVERY_NANOS = Duration.ofMillis(20).toNanos();

  private static final class Wait {
    final Job job;
    final long tableId;
    final CompletableFuture<Void> event;
    final Waiting.Cause cause;
    final long since = System.nanoTime();

    /** Whether it closed a cycle at the last look. Only the looking thread uses it. */
    boolean suspect;

    Wait(Job job, long tableId, CompletableFuture<Void> event, Waiting.Cause cause) {
      this.job = job;
      this.tableId = tableId;
      this.event = event;
      this.cause = cause;
    }

    long nanos() {
      return System.nanoTime() - since;
    }
  }

  private final Deadlocks deadlocks;
  private final CatalogWatch catalog;
  private final Map<Long, Wait> byRequest = new ConcurrentHashMap<>();
  private final AtomicBoolean looking = new AtomicBoolean();

  public Waits(Services services, Address self) {
    this.deadlocks = new Deadlocks(services, self);
    this.catalog = new CatalogWatch(services.catalog());
  }

  public Waiting of(Job job, long tableId) {
    return new Waiting() {
      @Override
      public void until(CompletableFuture<Void> event, Cause cause) {
        await(new Wait(job, tableId, event, cause));
      }

      @Override
      public void giveWay() {
        job.checkCancelled();
      }
    };
  }

  private void await(Wait wait) {
    wait.job.setIdle(true);
    byRequest.put(wait.job.id(), wait);
    if (!looking.get() && looking.compareAndSet(false, true)) {
      Thread.startVirtualThread(this::keepLooking);
    }
    try {
      Transport.await(wait.event);
    } finally {
      byRequest.remove(wait.job.id());
      wait.job.setIdle(false);
    }
  }

  private void keepLooking() {
    do {
      try {
        LockSupport.parkNanos(LOOK_EVERY_NANOS);
        look();
      } finally {
        looking.set(false);
      }
    } while ((!byRequest.isEmpty() || deadlocks.hasReported())
        && looking.compareAndSet(false, true));
  }

  private void look() {
    List<Wait> waits =
        byRequest.values().stream()
            .filter(wait -> goesOn(wait) && wait.nanos() > LOOK_EVERY_NANOS)
            .sorted(Comparator.comparingLong(wait -> wait.since))
            .toList();
    List<Deadlocks.Verdict> verdicts =
        deadlocks.report(
            waits.stream()
                .map(wait -> new Deadlocks.Edge(wait.job.owner(), wait.cause.blockers()))
                .toList());
    for (int i = 0; i < verdicts.size(); i++) {
      Wait wait = waits.get(i);
      Deadlocks.Verdict verdict = verdicts.get(i);
      // Another node's waits may just have ended, so a cycle must be seen twice.
      if (wait.suspect && verdict == Deadlocks.Verdict.DEADLOCK) {
        wait.event.completeExceptionally(
            new SqlException(SqlState.DEADLOCK_DETECTED, "deadlock detected"));
      } else if (wait.suspect && verdict == Deadlocks.Verdict.PASS_QUEUE) {
        wait.cause.passQueue();
      }
      wait.suspect = verdict != Deadlocks.Verdict.WAIT;
    }
  }

  private boolean goesOn(Wait wait) {
    try {
      wait.job.throwIfCancelled();
      wait.job.checkLockTimeout(wait.since);
      if (catalog.blamesCatalog(wait.nanos())) {
        throw new AgainException(Reply.Why.UNAVAILABLE);
      }
    } catch (SqlException | AgainException reason) {
      wait.event.completeExceptionally(reason);
    }
    return !wait.event.isDone();
  }

  public EngineProtocol.LockWaits list() {
    return new EngineProtocol.LockWaits(
        byRequest.values().stream()
            .filter(wait -> !wait.event.isDone())
            .map(wait ->
                new EngineProtocol.LockWait(
                    wait.tableId,
                    wait.job.owner(),
                    wait.cause.blockers().first(),
                    Duration.ofNanos(wait.nanos()).toMillis()))
            .filter(wait -> wait.holder() != 0)
            .toList());
  }
}
