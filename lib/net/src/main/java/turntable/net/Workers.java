package turntable.net;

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
 * A pool that runs turns in order of arrival. While its threads are all stuck in turns that do not
 * end, it grows. So work that never gives way slows the rest down, but cannot stop it.
 */
final class Workers implements Executor {
  /** Far longer than work that gives way ever keeps a thread. */
  private static final long STUCK_MILLIS = 100;

  /** Bounds the memory of their stacks. */
  private static final int MAX_EXTRA_THREADS = 256;

  private final int threads;
  private final ThreadPoolExecutor pool;
  private final AtomicBoolean watching = new AtomicBoolean();
  private final AtomicLong begun = new AtomicLong();

  /** Each runs its turn, or says that it has had it already. */
  private final Queue<BooleanSupplier> late = new ConcurrentLinkedQueue<>();

  Workers(String name, int threads) {
    this.threads = threads;
    this.pool =
        new ThreadPoolExecutor(
            threads,
            threads,
            1,
            TimeUnit.MINUTES,
            new LinkedTransferQueue<>(),
            Thread.ofPlatform().daemon().name(name, 0).factory());
    pool.allowCoreThreadTimeOut(true);
  }

  @Override
  public void execute(Runnable turn) {
    pool.execute(() -> {
      begun.incrementAndGet();
      turn.run();
      for (BooleanSupplier next = late.poll(); next != null && !next.getAsBoolean(); ) {
        next = late.poll();
      }
    });
    watchIfNeeded();
  }

  /** Such turns also get every other place, so they pass a queue but cannot stop it. */
  void executeLate(Runnable turn) {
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
    execute(() -> {
      boolean _ = once.getAsBoolean();
    });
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
