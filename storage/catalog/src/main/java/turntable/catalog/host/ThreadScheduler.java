package turntable.catalog.host;

import java.time.Duration;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.net.Deadline;
import turntable.net.Polling;

/** Real threads and the system's clocks. Tasks that arrive after closing are dropped. */
public final class ThreadScheduler implements Scheduler, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ThreadScheduler.class);

  /** One for a snapshot being written, and the others for large queries. */
  private static final int BACKGROUND_THREADS = 3;

  /** Polling does not see timers, so they may be this late. */
  private static final Duration MAX_POLL = Duration.ofMillis(5);

  private final ScheduledThreadPoolExecutor ordered;
  private final ThreadPoolExecutor beside;
  private final AtomicInteger waiting = new AtomicInteger();
  private final Polling polling = new Polling();

  public ThreadScheduler(String name) {
    ordered =
        new ScheduledThreadPoolExecutor(
            1,
            Thread.ofPlatform().name(name).daemon().factory(),
            new ThreadPoolExecutor.DiscardPolicy());
    ordered.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    beside =
        new ThreadPoolExecutor(
            BACKGROUND_THREADS,
            BACKGROUND_THREADS,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name(name + "-background-", 0).daemon().factory(),
            new ThreadPoolExecutor.DiscardPolicy());
  }

  @Override
  public void execute(Runnable task) {
    Runnable logged = logged(task);
    waiting.incrementAndGet();
    ordered.execute(() -> {
      logged.run();
      pollForNext();
    });
  }

  private void pollForNext() {
    waiting.decrementAndGet();
    polling.noteEvent();
    for (Deadline end = Deadline.after(MAX_POLL);
        waiting.get() == 0 && polling.isWorthIt() && !end.passed(); ) {
      Thread.onSpinWait();
    }
  }

  @Override
  public void schedule(Runnable task, Duration delay) {
    var _ = ordered.schedule(logged(task), delay.toNanos(), TimeUnit.NANOSECONDS);
  }

  @Override
  public void background(Runnable task) {
    beside.execute(logged(task));
  }

  private static Runnable logged(Runnable task) {
    return () -> {
      try {
        task.run();
      } catch (RuntimeException | Error e) {
        LOG.error("a catalog task failed", e);
      }
    };
  }

  @Override
  public long nanoTime() {
    return System.nanoTime();
  }

  @Override
  public long wallClockMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public void close() {
    ordered.close();
    beside.close();
  }
}
