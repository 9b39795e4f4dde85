package turntable.catalog.raft;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import turntable.catalog.store.SegmentedLog;

/**
 * Syncs the log beside the member's thread, which goes on taking entries and sending heartbeats
 * meanwhile. Whatever promises that an entry is on disk must wait here.
 */
final class LogSyncs {
  /** One sync that takes this long counts as slow before it has ended. */
  private static final long STUCK_NANOS = Duration.ofSeconds(1).toNanos();

  /** A wait for the disk: for earlier syncs and for threads, and then for the sync itself. */
  record Wait(long queuedNanos, long syncNanos) {
    static final Wait NONE = new Wait(0, 0);
  }

  interface AfterSync {
    void run(Wait waited) throws IOException;
  }

  private record Waiter(long records, long since, AfterSync task) {}

  private final RaftThread thread;
  private final SegmentedLog log;
  private final Queue<Waiter> waiters = new ArrayDeque<>();
  private final long[] recentNanos = new long[3];
  private int nextRecent;
  private volatile long quickestNanos;
  private volatile @Nullable Long runningSince;

  LogSyncs(RaftThread thread, SegmentedLog log) {
    this.thread = thread;
    this.log = log;
  }

  /** Runs the task once all that the log now holds is on disk, and after earlier such tasks. */
  void then(AfterSync task) throws IOException {
    if (waiters.isEmpty() && log.flushed() == log.added()) {
      task.run(Wait.NONE);
    } else {
      waiters.add(new Waiter(log.added(), thread.scheduler().nanoTime(), task));
      start();
    }
  }

  /** Whether a task has been waiting for over a tick. */
  boolean areBehind() {
    return !waiters.isEmpty()
        && thread.scheduler().nanoTime() - waiters.element().since() > TickClock.TICK.toNanos();
  }

  void start() {
    if (runningSince == null && (!waiters.isEmpty() || log.flushed() < log.added())) {
      runningSince = thread.scheduler().nanoTime();
      thread.sync(() -> {
        long start = thread.scheduler().nanoTime();
        log.flush();
        long nanos = thread.scheduler().nanoTime() - start;
        thread.postOrRun(() -> ended(nanos));
      });
    }
  }

  private void ended(long nanos) throws IOException {
    recentNanos[nextRecent] = nanos;
    nextRecent = (nextRecent + 1) % recentNanos.length;
    quickestNanos = Math.min(recentNanos[0], Math.min(recentNanos[1], recentNanos[2]));
    runningSince = null;
    long flushed = log.flushed();
    if (flushed < log.added()) {
      start();
    }
    while (!waiters.isEmpty() && waiters.element().records() <= flushed) {
      Waiter waiter = waiters.remove();
      long waited = thread.scheduler().nanoTime() - waiter.since();
      waiter.task().run(new Wait(Math.max(0, waited - nanos), Math.min(waited, nanos)));
    }
  }

  /**
   * For any thread: the quickest of the last three syncs, so that one short stall does not count.
   */
  long nanos() {
    Long since = runningSince;
    long running = since == null ? 0 : thread.scheduler().nanoTime() - since;
    return running > STUCK_NANOS ? running : quickestNanos;
  }
}
