package turntable.table.upkeep;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.blob.BlobException;

/** Runs one kind of upkeep on a few threads of its own, with each table queued at most once. */
public final class Background implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Background.class);

  /** Each commit asks again, so a table whose upkeep failed is left alone for this long. */
  private static final Duration REST_AFTER_FAILURE = Duration.ofSeconds(1);

  private final String job;

  /**
   * Whether work goes on unasked until the store takes it. A full tail takes no commit that would
   * ask.
   */
  private final boolean outlastsOutages;

  private final ScheduledExecutorService threads;

  /** The latest request for each table that is queued, under way or resting. */
  private final Map<Long, Runnable> requests = new ConcurrentHashMap<>();

  @SuppressWarnings("ThreadPriorityCheck") // Only the latency of short statements depends on it.
  public Background(String job, int threadCount, boolean outlastsOutages) {
    this.job = job;
    this.outlastsOutages = outlastsOutages;
    threads =
        Executors.newScheduledThreadPool(
            threadCount,
            Thread.ofPlatform()
                .daemon()
                .priority(Thread.MIN_PRIORITY)
                .name(job + "-", 0)
                .factory());
  }

  /**
   * One that comes during a run gets a run of its own: a full tail takes no commit to ask again.
   */
  public void request(long tableId, Runnable work) {
    if (requests.put(tableId, work) == null) {
      schedule(() -> run(tableId), Duration.ZERO);
    }
  }

  private void run(long tableId) {
    Runnable work = requireNonNull(requests.get(tableId));
    try {
      work.run();
      if (!requests.remove(tableId, work)) {
        schedule(() -> run(tableId), Duration.ZERO);
      }
    } catch (RuntimeException e) {
      LOG.warn(
          "The {} of table {} failed, and will be tried again: {}", job, tableId, e.toString());
      if (outlastsOutages
          && e instanceof BlobException blob
          && blob.reason() != BlobException.Reason.MISSING) {
        schedule(() -> run(tableId), REST_AFTER_FAILURE);
      } else {
        schedule(() -> requests.remove(tableId), REST_AFTER_FAILURE);
      }
    }
  }

  private void schedule(Runnable task, Duration delay) {
    try {
      var _ = threads.schedule(task, delay.toNanos(), TimeUnit.NANOSECONDS);
    } catch (RejectedExecutionException closed) {
      LOG.debug("No {} starts while the node is stopping", job);
    }
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }
}
