package turntable.engine.write.lock;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import turntable.engine.run.AgainException;
import turntable.engine.run.Job;
import turntable.engineapi.EngineProtocol;
import turntable.engineapi.Futures;
import turntable.engineapi.Reply;
import turntable.net.Deadline;
import turntable.net.Transport;

/**
 * How one request waits for other transactions: for as long as it takes, unless it is cancelled or
 * closes a cycle.
 */
public final class Waiting {
  /** Most waits are over long before this, and never trouble the deadlock detector. */
  private static final long CHECK_EVERY_NANOS = Duration.ofMillis(25).toNanos();

  private static final long PAUSE_NANOS = Duration.ofMillis(1).toNanos();

  private final Job job;
  private final int step;
  private final Locks.Holder holder;
  private final long tableId;
  private final Waits waits;

  public Waiting(Job job, int step, Locks.Holder holder, long tableId, Waits waits) {
    this.tableId = tableId;
    this.job = job;
    this.step = step;
    this.holder = holder;
    this.waits = waits;
  }

  int step() {
    return step;
  }

  void pause() {
    job.checkCancelled();
    LockSupport.parkNanos(PAUSE_NANOS);
  }

  void until(CompletableFuture<Void> event, LongSupplier blocker) {
    repeat(() -> Futures.awaitFor(event, CHECK_EVERY_NANOS), blocker);
    Transport.await(event);
  }

  void until(BooleanSupplier condition, LongSupplier blocker) {
    repeat(
        () -> {
          Deadline next = new Deadline(System.nanoTime() + CHECK_EVERY_NANOS);
          while (!condition.getAsBoolean() && !next.passed()) {
            pause();
          }
          return condition.getAsBoolean();
        },
        blocker);
  }

  private void repeat(BooleanSupplier waitABit, LongSupplier blocker) {
    boolean reported = false;
    job.setIdle(true);
    long since = System.nanoTime();
    try {
      for (int checks = 0; !waitABit.getAsBoolean(); checks++) {
        job.checkCancelled();
        job.checkLockTimeout(since);
        if (waits.catalog().blamesCatalog(System.nanoTime() - since)) {
          throw new AgainException(Reply.Why.UNAVAILABLE);
        }
        waits
            .byRequest()
            .put(
                job.id(),
                new EngineProtocol.LockWait(
                    tableId,
                    job.owner(),
                    blocker.getAsLong(),
                    Duration.ofNanos(System.nanoTime() - since).toMillis()));
        // Nobody can be waiting for a transaction that holds nothing.
        if (checks % Deadlocks.CHECKS_PER_REPORT == 0 && (step > 1 || holder.holdsAny())) {
          reported = true;
          waits.deadlocks().report(job, blocker.getAsLong());
        }
      }
    } finally {
      job.setIdle(false);
      waits.byRequest().remove(job.id());
      if (reported) {
        waits.deadlocks().withdraw(job);
      }
    }
  }
}
