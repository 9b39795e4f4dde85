package turntable.catalog.host;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.net.Deadline;
import turntable.net.Loop;

/** Real threads and the system's clocks. Tasks that arrive after closing are dropped. */
public final class ThreadScheduler implements Scheduler, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ThreadScheduler.class);

  /** One for a snapshot being written, and the others for large queries. */
  private static final int BACKGROUND_THREADS = 3;

  /**
   * Callers run tasks for up to half of the time. Beyond that, tasks come in bursts that share a
   * wake-up, and callers have their own work.
   */
  private static final int CALLERS_SHARE = 2;

  private static final long CALLERS_BURST_NANOS = Duration.ofMillis(20).toNanos();

  /** Less than it takes to wake the member's thread and then the caller's. */
  private static final Duration MAX_SPIN = Duration.ofNanos(80_000);

  private static final Duration LOAD_PERIOD = Duration.ofMillis(500);

  /** Held while an ordered task runs, on whichever thread. */
  private final ReentrantLock turn = new ReentrantLock();

  /** Callers have used their share up to this time. Guarded by {@code turn}. */
  private long callersPaidUntil = System.nanoTime();

  private final ThreadPoolExecutor syncs;
  private final ScheduledThreadPoolExecutor ordered;
  private final ThreadPoolExecutor beside;
  private final AtomicInteger waiting = new AtomicInteger();
  private volatile Deadline nextLoadReading = Deadline.after(LOAD_PERIOD);
  private volatile double machineLoad;

  public ThreadScheduler(String name) {
    ordered =
        new ScheduledThreadPoolExecutor(
            1,
            Thread.ofPlatform().name(name).daemon().factory(),
            new ThreadPoolExecutor.DiscardPolicy());
    ordered.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    beside = pool(BACKGROUND_THREADS, name + "-background-");
    syncs = pool(1, name + "-sync-");
  }

  private static ThreadPoolExecutor pool(int threads, String prefix) {
    return new ThreadPoolExecutor(
        threads,
        threads,
        0,
        TimeUnit.SECONDS,
        new LinkedBlockingQueue<>(),
        Thread.ofPlatform().name(prefix, 0).daemon().factory(),
        new ThreadPoolExecutor.DiscardPolicy());
  }

  @Override
  public void execute(Runnable task) {
    waiting.incrementAndGet();
    ordered.execute(() -> {
      runInTurn(task);
      waiting.decrementAndGet();
    });
  }

  @Override
  public void executeHere(Runnable task) {
    if (waiting.get() > 0 || turn.isHeldByCurrentThread() || !takeTurnSoon()) {
      execute(task);
      return;
    }
    try {
      long start = System.nanoTime();
      if (callersPaidUntil - start > CALLERS_BURST_NANOS || ordered.isShutdown()) {
        execute(task);
        return;
      }
      runLogged(task);
      callersPaidUntil =
          start
              + Math.max(0, callersPaidUntil - start)
              + CALLERS_SHARE * (System.nanoTime() - start);
    } finally {
      turn.unlock();
    }
  }

  /** The leader's own sync tends to end just as a follower's answer arrives. */
  private boolean takeTurnSoon() {
    for (Deadline end = Deadline.after(MAX_SPIN); !turn.tryLock(); Thread.onSpinWait()) {
      if (end.passed() || waiting.get() > 0) {
        return false;
      }
    }
    return true;
  }

  private void runInTurn(Runnable task) {
    turn.lock();
    try {
      runLogged(task);
    } finally {
      turn.unlock();
    }
  }

  @Override
  public void schedule(Runnable task, Duration delay) {
    var _ = ordered.schedule(() -> runInTurn(task), delay.toNanos(), TimeUnit.NANOSECONDS);
  }

  @Override
  public void unlessDoneWithin(Duration wait, CompletableFuture<?> future, Runnable task) {
    Loop loop = Loop.current();
    if (loop == null) {
      Scheduler.super.unlessDoneWithin(wait, future, task);
    } else {
      loop.unlessDoneWithin(wait, future, task);
    }
  }

  @Override
  public double machineLoad() {
    if (nextLoadReading.passed()) {
      nextLoadReading = Deadline.after(LOAD_PERIOD);
      background(() ->
          machineLoad =
              ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getCpuLoad());
    }
    return machineLoad;
  }

  @Override
  public void background(Runnable task) {
    beside.execute(() -> runLogged(task));
  }

  @Override
  public void sync(Runnable task) {
    syncs.execute(() -> runLogged(task));
  }

  @Override
  public void rest(Duration time) {
    LockSupport.parkNanos(time.toNanos());
  }

  private static void runLogged(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      LOG.error("a catalog task failed", e);
    }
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
    syncs.close();
  }
}
