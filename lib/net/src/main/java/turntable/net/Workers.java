package turntable.net;

import static java.util.Objects.requireNonNull;

import java.util.EnumMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/**
 * A pool that runs turns by priority, and shares its threads among the roles of one. While its
 * threads are all stuck in turns that do not end, it grows. So work that never gives way slows the
 * rest down, but cannot stop it.
 */
final class Workers implements Executor {
  /** Far longer than work that gives way ever keeps a thread. */
  private static final long STUCK_MILLIS = 100;

  /** Bounds the memory of their stacks. */
  private static final int MAX_EXTRA_THREADS = 256;

  /**
   * After so many turns have passed it, a lower priority gets one. Its work may hold locks that the
   * higher ones need.
   */
  private static final int MOST_PASSES = 15;

  private final int threads;
  private final ThreadPoolExecutor pool;
  private final AtomicBoolean watching = new AtomicBoolean();
  private final AtomicLong begun = new AtomicLong();

  /** Each runs its turn, or says that it has had it already. */
  private final Queue<BooleanSupplier> late = new ConcurrentLinkedQueue<>();

  // Guarded by this. The executor has one task for each of these turns.
  private final FairQueue<Runnable> turns = new FairQueue<>();
  private final Map<Priority, Integer> passes = new EnumMap<>(Priority.class);

  Workers(String name, int threads) {
    this(name, threads, Thread.NORM_PRIORITY);
  }

  @SuppressWarnings("ThreadPriorityCheck") // Only waits depend on it.
  Workers(String name, int threads, int threadPriority) {
    this.threads = threads;
    this.pool =
        new ThreadPoolExecutor(
            threads,
            threads,
            1,
            TimeUnit.MINUTES,
            new LinkedTransferQueue<>(),
            Thread.ofPlatform().daemon().priority(threadPriority).name(name, 0).factory());
    pool.allowCoreThreadTimeOut(true);
  }

  @Override
  public void execute(Runnable turn) {
    execute(Share.OF_NODE, turn);
  }

  void execute(Share share, Runnable turn) {
    synchronized (this) {
      turns.add(share, turn);
    }
    pool.execute(this::runNext);
    watchIfNeeded();
  }

  private void runNext() {
    begun.incrementAndGet();
    takeNext().run();
    if (!late.isEmpty() && !highWaits()) {
      for (BooleanSupplier next = late.poll(); next != null && !next.getAsBoolean(); ) {
        next = late.poll();
      }
    }
  }

  private synchronized Runnable takeNext() {
    Priority highest = requireNonNull(turns.highest());
    Priority chosen = highest;
    for (Priority lower : Priority.HIGHEST_FIRST) {
      if (highest.isAbove(lower)
          && turns.has(lower)
          && passes.merge(lower, 1, Integer::sum) > MOST_PASSES
          && chosen == highest) {
        chosen = lower;
      }
    }
    passes.remove(chosen);
    return turns.take(chosen);
  }

  private synchronized boolean highWaits() {
    return turns.has(Priority.HIGH);
  }

  /**
   * Such turns also get every other place that a high priority leaves, so they pass a queue but
   * cannot stop it.
   */
  void executeLate(Share share, Runnable turn) {
    AtomicBoolean taken = new AtomicBoolean();
    BooleanSupplier once =
        () -> {
          boolean first = taken.compareAndSet(false, true);
          if (first) {
            turn.run();
          }
          return first;
        };
    late.add(once);
    execute(
        share,
        () -> {
          boolean _ = once.getAsBoolean();
        });
  }

  /**
   * Completes once as many turns have begun as wait now. A turn of the caller's own would not show
   * that, since it gets its fair place before those of a busy role.
   */
  CompletableFuture<?> passed() {
    CompletableFuture<?> passed = CompletableFuture.runAsync(() -> {}, pool);
    watchIfNeeded();
    return passed;
  }

  boolean hasQueue() {
    return !pool.getQueue().isEmpty();
  }

  private void watchIfNeeded() {
    if (!watching.get()
        && (hasQueue() || pool.getCorePoolSize() > threads)
        && watching.compareAndSet(false, true)) {
      long before = begun.get();
      CompletableFuture.delayedExecutor(STUCK_MILLIS, TimeUnit.MILLISECONDS)
          .execute(() -> resize(begun.get() == before && hasQueue()));
    }
  }

  /** A pool that shrinks below the number of stuck threads is found stuck again. */
  private void resize(boolean stuck) {
    int size = pool.getCorePoolSize();
    if (stuck) {
      int more = Math.min(pool.getActiveCount() + threads, threads + MAX_EXTRA_THREADS);
      pool.setMaximumPoolSize(Math.max(size, more));
      pool.setCorePoolSize(Math.max(size, more));
    } else if (size > threads && pool.getActiveCount() < size - 1) {
      pool.setCorePoolSize(size - 1);
      pool.setMaximumPoolSize(size - 1);
    }
    watching.set(false);
    watchIfNeeded();
  }
}
