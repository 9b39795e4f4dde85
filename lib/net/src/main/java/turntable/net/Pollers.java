package turntable.net;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;

/**
 * Lets one or two of a node's network threads serve all of its loops without sleeping, while the
 * load is light. Waking an idle processor takes longer than most requests do. An idle node, a busy
 * one, and one on a busy machine leave each loop to its own thread, which sleeps.
 */
final class Pollers {
  private static final long LOOK_NANOS = 50_000_000;
  private static final int LOOKS_PER_LOAD_CHECK = 10;

  /** More than heartbeats cause. */
  private static final double LEAST_EVENTS_PER_SECOND = 300;

  /** A poller that works for more of its time keeps too many requests waiting. */
  private static final double WORK_PER_POLLER = 0.2;

  /** Polling stops at this much work for each poller that is allowed, and starts well below it. */
  private static final double MOST_WORK = 0.7;

  private static final double MOST_WORK_TO_START = 0.55;
  private static final double MAX_MACHINE_LOAD = 0.7;

  /** The weight of the last look in the averages. */
  private static final double RECENT = 0.1;

  private final int most;
  private final List<Thread> threads = new CopyOnWriteArrayList<>();
  private final AtomicInteger polling = new AtomicInteger();
  private final LongAdder events = new LongAdder();
  private final LongAdder workedNanos = new LongAdder();
  private volatile SharedLoop[] loops = {};
  private volatile int wanted;
  private volatile long scannedAt;

  /** With {@code most} at zero, nothing ever polls. */
  Pollers(int most) {
    this.most = most;
  }

  /** Called by each loop's thread as it starts. */
  synchronized void enlist(SharedLoop loop) {
    SharedLoop[] more = Arrays.copyOf(loops, loops.length + 1);
    more[loops.length] = loop;
    loops = more;
    threads.add(Thread.currentThread());
    if (most > 0 && more.length == 1) {
      Thread.ofPlatform().daemon().name("pollers").start(() -> adjustUntilEndOf(loop));
    }
  }

  boolean areWanted() {
    return wanted > 0;
  }

  void noteEvent() {
    if (most > 0) {
      events.increment();
    }
  }

  /** Polls, or rests if enough others do. */
  void serveWhileWanted() {
    while (areWanted()) {
      int others = polling.get();
      if (others >= wanted) {
        LockSupport.park(this);
      } else if (polling.compareAndSet(others, others + 1)) {
        pollWhileNeeded();
      }
    }
  }

  @SuppressWarnings("ThreadPriorityCheck")
  private void pollWhileNeeded() {
    for (int now = polling.get();
        now <= wanted || !polling.compareAndSet(now, now - 1);
        now = polling.get()) {
      long start = System.nanoTime();
      scannedAt = start;
      for (SharedLoop loop : loops) {
        if (loop.poll()) {
          long end = System.nanoTime();
          events.increment();
          workedNanos.add(end - start);
          start = end;
        }
      }
      // The kernel often queues a thread that this one woke on this very processor.
      Thread.yield();
    }
  }

  private void adjustUntilEndOf(SharedLoop loop) {
    double rate = 0;
    double work = 0;
    boolean spare = false;
    long cpu = cpuNanos();
    for (long look = 0, at = System.nanoTime(); !loop.isShuttingDown(); look++) {
      LockSupport.parkNanos(LOOK_NANOS);
      double nanos = System.nanoTime() - at;
      at += (long) nanos;
      long cpuBefore = cpu;
      cpu = cpuNanos();
      long polledWork = workedNanos.sumThenReset();
      double lastWork = (areWanted() ? polledWork : cpu - cpuBefore) / nanos;
      rate += RECENT * (events.sumThenReset() * 1e9 / nanos - rate);
      work += RECENT * (lastWork - work);
      boolean often = rate > (areWanted() ? 0.8 : 1) * LEAST_EVENTS_PER_SECOND;
      if (often && look % LOOKS_PER_LOAD_CHECK == 0) {
        spare = machineLoad() < MAX_MACHINE_LOAD;
      }
      int allowed = Math.min(most, loops.length);
      boolean light = work < allowed * (areWanted() ? MOST_WORK : MOST_WORK_TO_START);
      // A turn that blocks must hold up only its own loop.
      boolean held = areWanted() && at - scannedAt > LOOK_NANOS;
      want(
          often && spare && light && !held
              ? Math.clamp((long) Math.ceil(work / WORK_PER_POLLER), 1, allowed)
              : 0);
    }
    want(0);
  }

  void want(int count) {
    if (count != wanted) {
      wanted = count;
      threads.forEach(LockSupport::unpark);
    }
  }

  private long cpuNanos() {
    return threads.stream()
        .mapToLong(
            thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()))
        .sum();
  }

  private static double machineLoad() {
    return ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getCpuLoad();
  }
}
