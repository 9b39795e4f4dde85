package turntable.engine.write.lock;

import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;
import turntable.engine.run.Job;
import turntable.engineapi.PlanHash;
import turntable.net.Deadline;
import turntable.sql.memory.Futures;

/**
 * Lets the statements that have lost their rows to other runs of their plan pick the next ones
 * first, in the order in which they lost. None is waited for while it waits for a lock, so no
 * deadlock can come of it.
 */
public final class RightOfWay {
  private static final Duration MAX_WAIT = Duration.ofSeconds(1);
  private static final long LOOK_EVERY_NANOS = Duration.ofMillis(2).toNanos();

  private final Queue<Picker> losers = new ConcurrentLinkedQueue<>();

  /** One statement that picks rows. */
  public final class Picker implements AutoCloseable {
    private final PlanHash plan;
    private final Job job;
    private final CompletableFuture<Void> over = new CompletableFuture<>();
    private boolean lost;

    private Picker(PlanHash plan, Job job) {
      this.plan = plan;
      this.job = job;
    }

    public void noteLoss() {
      if (!lost) {
        lost = losers.add(this);
      }
    }

    /** Before it locks the rows that it has picked. */
    public void giveWay() {
      Deadline giveUp = Deadline.after(MAX_WAIT);
      for (Picker other; (other = computingAhead()) != null && !giveUp.passed(); ) {
        Futures.awaitFor(other.over, LOOK_EVERY_NANOS);
        job.startSlice();
        job.checkCancelled();
      }
    }

    private @Nullable Picker computingAhead() {
      return losers.stream()
          .takeWhile(other -> !other.equals(this))
          .filter(other -> other.plan.equals(plan))
          .filter(other -> !other.job.queueing().isWaiting())
          .reduce((_, later) -> later)
          .orElse(null);
    }

    @Override
    public void close() {
      if (lost) {
        losers.remove(this);
        over.complete(null);
      }
    }
  }

  public Picker of(PlanHash plan, Job job) {
    return new Picker(plan, job);
  }
}
