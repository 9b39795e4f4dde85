package turntable.net;

import static java.util.Objects.requireNonNull;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.lang.reflect.Constructor;
import java.lang.reflect.InaccessibleObjectException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.AbstractOwnableSynchronizer;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Virtual threads for requests. The network thread that wakes one also runs it, until it next
 * waits, because waking a second processor costs more than most statements do. A thread that gives
 * way, or that an overloaded network thread wakes, runs in a pool instead.
 *
 * <p>The JDK has no public way to choose a scheduler yet. Where its private one is closed or gone,
 * these are plain virtual threads, which are slower and otherwise the same.
 */
public final class EagerThreads {
  private static final long LONG_TURN_NANOS = 2_000_000;
  private static final long URGENT_TURN_NANOS = 10_000_000;
  private static final long NEW_TURN_NANOS = 100_000;

  /** More at a stretch is long by nature, and its turns among others are no wait. */
  private static final int SLICES_OF_SHORT_WORK = 25;

  /** Longer than a request takes on a full machine, where timers would add to the load. */
  private static final int BRIEF_TICKS = 4;

  /** Longer than a collection holds a turn up. */
  private static final long STARVED_NANOS = 80_000_000;

  private static final Duration STARVATION_LASTS = Duration.ofSeconds(3);
  private static final AtomicReference<@Nullable Deadline> STARVED_UNTIL = new AtomicReference<>();

  private static final ThreadMXBean CLOCKS = ManagementFactory.getThreadMXBean();

  /** Nodes that share a machine are told their part of it. */
  private static final int OWN_PROCESSORS =
      Integer.getInteger(
          "jdk.virtualThreadScheduler.parallelism", Runtime.getRuntime().availableProcessors());

  /** The JDK's own pool takes a thread that gave way straight back. */
  private static final Workers POOL = new Workers("work-", Math.max(2, OWN_PROCESSORS));

  /** Not at a low priority, since a long write ends by holding locks that short ones wait for. */
  private static final Workers LONG_WORK = new Workers("long-work-", Math.max(2, OWN_PROCESSORS));

  /** For long work that holds nobody up, while clients of a higher priority are about. */
  private static final Workers OUTRANKED_WORK =
      new Workers("outranked-", Math.max(2, OWN_PROCESSORS), Thread.MIN_PRIORITY);

  private static final Rivals RIVALS = new Rivals();
  private static final Share AHEAD_OF_ALL = new Share(Priority.HIGH, 0);

  private static final ScopedValue<Scheduler> OWN = ScopedValue.newInstance();
  private static final @Nullable Constructor<?> BUILDER = findBuilder();

  private EagerThreads() {}

  private static @Nullable Constructor<?> findBuilder() {
    try {
      Constructor<?> builder =
          Class.forName("java.lang.ThreadBuilders$VirtualThreadBuilder")
              .getDeclaredConstructor(Executor.class);
      builder.setAccessible(true);
      return builder;
    } catch (ReflectiveOperationException | InaccessibleObjectException e) {
      LoggerFactory.getLogger(EagerThreads.class)
          .warn("requests will run on the JDK's own scheduler, which is slower: {}", e.toString());
      return null;
    }
  }

  /** For short work that may block. A network thread that starts it runs it too. */
  public static void start(Runnable work) {
    unstarted("task", work).start();
  }

  public static Thread unstarted(String name, Runnable work) {
    return unstarted(name, work, null, false);
  }

  /**
   * The calling loop becomes the thread's home. {@code cpuNanos} is told the processor time of each
   * of its turns; on the JDK's scheduler, the time from its start to its end. See also {@link
   * #setCanWait}.
   */
  public static Thread unstarted(
      String name, Runnable work, @Nullable LongConsumer cpuNanos, boolean canWait) {
    return unstarted(name, work, cpuNanos, canWait, Share.OF_NODE);
  }

  /** The same, with the share that its first turn has too. */
  public static Thread unstarted(
      String name, Runnable work, @Nullable LongConsumer cpuNanos, boolean canWait, Share share) {
    Scheduler scheduler = new Scheduler(Loop.current(), cpuNanos);
    scheduler.canWait = canWait;
    scheduler.share = share;
    Runnable own = BUILDER == null && cpuNanos != null ? timed(work, cpuNanos) : work;
    Thread thread =
        builderOn(scheduler).name(name).unstarted(() -> ScopedValue.where(OWN, scheduler).run(own));
    scheduler.thread = thread;
    scheduler.trace = Trace.beingServed();
    return thread;
  }

  private static Thread.Builder builderOn(Scheduler scheduler) {
    try {
      return BUILDER == null ? Thread.ofVirtual() : (Thread.Builder) BUILDER.newInstance(scheduler);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }

  private static Runnable timed(Runnable work, LongConsumer nanos) {
    return () -> {
      long start = System.nanoTime();
      work.run();
      nanos.accept(System.nanoTime() - start);
    };
  }

  static @Nullable Loop home() {
    return OWN.isBound() ? OWN.get().home : null;
  }

  static void setHome(Loop loop) {
    OWN.get().home = loop;
  }

  /** A thread that holds nobody up can let the others on its loop go first. */
  public static void setCanWait(boolean canWait) {
    if (OWN.isBound()) {
      OWN.get().canWait = canWait;
    }
  }

  /** Says for whom this thread works, which decides the order of its turns. */
  public static void setShare(Share share) {
    if (OWN.isBound()) {
      OWN.get().share = share;
    }
  }

  /**
   * From then on, unless an earlier time has been given, this thread passes the others on its loop
   * and in the pool. Null ends that.
   */
  public static void beLateFrom(@Nullable Deadline time) {
    if (OWN.isBound()) {
      Scheduler own = OWN.get();
      Deadline given = own.lateFrom;
      if (time == null || given == null || time.nanoTime() - given.nanoTime() < 0) {
        own.lateFrom = time;
      }
    }
  }

  /** For a thread that others are likely to be waiting for. */
  public static void beLate() {
    beLateFrom(Deadline.after(Duration.ZERO));
  }

  static @Nullable Trace trace() {
    return OWN.isBound() ? OWN.get().trace : null;
  }

  /** From now on this thread's turns and calls join the trace, or none if it is null. */
  public static void setTrace(@Nullable Trace trace) {
    if (OWN.isBound()) {
      Scheduler own = OWN.get();
      own.trace = trace;
      if (trace != null) {
        trace.beginTurn(Trace.WORK, own.turnStart);
      }
    }
  }

  /**
   * Waits until the future is done, but for no more than about 50 ms, and maybe not at all. Call it
   * before a wait with a time limit, which wakes the JDK's timer thread even if it ends early.
   */
  public static void awaitBriefly(CompletableFuture<?> future) {
    Loop home = home();
    if (home != null && !future.isDone()) {
      CompletableFuture<Boolean> woken = new CompletableFuture<>();
      var _ = future.whenComplete((_, _) -> woken.complete(true));
      endAfter(BRIEF_TICKS, home, woken);
      woken.join();
    }
  }

  /**
   * Ends with the future or after so long, by a timer of this thread's loop. Null if it has none.
   * The JDK's timed waits cost two more wake-ups and a stack trace, which thousands of waiting
   * statements would turn into an overload.
   */
  public static @Nullable CompletableFuture<?> orAfter(CompletableFuture<?> future, long nanos) {
    Loop home = home();
    CompletableFuture<?> timer = home == null ? null : home.timer(nanos);
    if (timer == null) {
      return null;
    }
    // Unlike a listener, this leaves nothing behind on a future that is awaited again and again.
    CompletableFuture<?> first = CompletableFuture.anyOf(future, timer);
    var _ = first.whenComplete((_, _) -> timer.complete(null));
    return first;
  }

  private static void endAfter(int ticks, Loop home, CompletableFuture<Boolean> wait) {
    if (ticks == 0) {
      wait.complete(false);
    } else if (!wait.isDone()) {
      home.afterTick(() -> endAfter(ticks - 1, home, wait));
    }
  }

  /**
   * Goes on in the pool, behind whatever waits there. Call it before work that would hold up a
   * network thread.
   */
  @SuppressWarnings("ThreadPriorityCheck") // For a virtual thread, yielding is the way to requeue.
  public static void giveWay() {
    if (Thread.currentThread().isVirtual()) {
      Thread.yield();
    }
  }

  /**
   * As {@link #giveWay}, for work that asks often. It stays, with its caches warm, if its turn has
   * only just begun or nothing waits in its pool.
   */
  public static void giveWayIfDue() {
    if (!OWN.isBound() || OWN.get().isDue()) {
      giveWay();
    }
  }

  /** Completes once the pool for short work has got through a queue as long as its present one. */
  public static CompletableFuture<?> poolPassed() {
    return POOL.passed();
  }

  /** From its next turn on, this thread runs where no short request waits behind it. */
  public static void leaveForLongWork() {
    if (OWN.isBound()) {
      Scheduler own = OWN.get();
      own.pool = own.canWait && RIVALS.outrank(own.share) ? OUTRANKED_WORK : LONG_WORK;
    }
  }

  /**
   * For work that holds others up until it ends. While it is long work, its turns are much longer
   * than those of the rest.
   */
  public static void hurry() {
    if (OWN.isBound()) {
      OWN.get().urgent = true;
    }
  }

  /** For a thread that serves one request after another, once the long one has ended. */
  public static void returnFromLongWork() {
    if (OWN.isBound()) {
      OWN.get().pool = POOL;
    }
  }

  /**
   * Tells, on any thread, how long the calling one has worked: on a processor, or as {@link
   * #countAsWork} says. Turns on the JDK's scheduler are not timed.
   */
  public static LongSupplier workWatch() {
    return OWN.isBound() ? OWN.get()::workedNanos : () -> 0;
  }

  /** For time in which this thread had another do its work, and was not held up. */
  public static void countAsWork(long nanos) {
    if (OWN.isBound()) {
      OWN.get().worked.addAndGet(nanos);
      OWN.get().servedAt = System.nanoTime();
    }
  }

  /** Tells, on any thread, how long ago another last did the calling one's work. */
  public static LongSupplier unservedWatch() {
    if (!OWN.isBound()) {
      return () -> Long.MAX_VALUE;
    }
    Scheduler own = OWN.get();
    own.servedAt = System.nanoTime();
    return () -> System.nanoTime() - own.servedAt;
  }

  /** How long this thread has waited for its turns since {@link #restartQueueClock}. */
  public static long queuedNanos() {
    return OWN.isBound() ? OWN.get().queuedNanos : 0;
  }

  /** Whether short work has lately waited long for a turn in this process. */
  public static boolean areStarved() {
    Deadline until = STARVED_UNTIL.get();
    return until != null && !until.passed();
  }

  public static void restartQueueClock() {
    if (OWN.isBound()) {
      Scheduler own = OWN.get();
      own.queuedNanos = 0;
      own.slices = 0;
    }
  }

  /** Gives way on any scheduler, for work that has used up a slice of time. */
  public static void endSlice() {
    if (!OWN.isBound() || !OWN.get().running) {
      LockSupport.parkNanos(1);
      return;
    }
    Scheduler own = OWN.get();
    long before = own.queuedNanos;
    giveWayIfDue();
    if (++own.slices > SLICES_OF_SHORT_WORK) {
      own.queuedNanos = before;
    }
  }

  /** How much of the time since this reading of the clock lies in the thread's present turn. */
  public static long ranSince(long nanoTime) {
    long now = System.nanoTime();
    return OWN.isBound() && OWN.get().running
        ? Math.min(now - nanoTime, now - OWN.get().turnStart)
        : now - nanoTime;
  }

  /** Tells, on any thread, whether the calling one is ready to run and waits for its turn. */
  public static BooleanSupplier queueWatch() {
    if (!OWN.isBound()) {
      return () -> false;
    }
    Scheduler own = OWN.get();
    return () -> own.queued;
  }

  /**
   * As {@link #queueWatch}, but only until the thread has done more than a short statement does.
   */
  public static BooleanSupplier shortWorkQueueWatch() {
    if (!OWN.isBound()) {
      return () -> false;
    }
    Scheduler own = OWN.get();
    long before = own.worked.get();
    return () -> own.queued && own.worked.get() - before < LONG_TURN_NANOS;
  }

  private static final class Scheduler implements Executor, Loop.Turn {
    private volatile @Nullable Loop home;

    // Of the present turn: the loop or the pool that runs it, and when it began.
    private @Nullable Loop host;
    private @Nullable Workers hostPool;
    private volatile long turnStart;
    private boolean urgent;
    private boolean canWait;
    private Share share = Share.OF_NODE;
    private @Nullable Deadline lateFrom;

    private volatile @Nullable Thread thread;
    private volatile @Nullable Trace trace;
    private long wokenAt;
    private long queuedNanos;
    private long slices;
    private volatile boolean queued;
    private volatile boolean running;
    private volatile long servedAt;

    /** Without the present turn. */
    private final AtomicLong worked = new AtomicLong();

    /**
     * The JDK passes the same object for each turn of a thread. Any other is of a thread that this
     * one started.
     */
    private volatile @Nullable Runnable ownTurn;

    private volatile Workers pool = POOL;

    /**
     * Also true during a turn, so a thread that asks for its next one then, by giving way, leaves
     * its host.
     */
    private volatile boolean lastTurnWasLong;

    private final @Nullable LongConsumer cpuNanos;

    Scheduler(@Nullable Loop home, @Nullable LongConsumer cpuNanos) {
      this.home = home;
      this.cpuNanos = cpuNanos;
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    public void execute(Runnable turn) {
      if (ownTurn == null) {
        ownTurn = turn;
      }
      if (turn != ownTurn) {
        POOL.execute(turn);
        return;
      }
      queued = true;
      wokenAt = System.nanoTime();
      if ((pool != POOL || share.priority() == Priority.LOW)
          && (awaitsLock() || isMonitorsHeir())) {
        // No other waiter gets the lock until this one has run, be it a network thread.
        POOL.execute(AHEAD_OF_ALL, () -> run(null, POOL));
        return;
      }
      Loop waker = OWN.isBound() ? OWN.get().host : Loop.ofThisThread();
      if (waker == null || lastTurnWasLong || pool != POOL || awaitsLock() || !waker.take(this)) {
        runInPool();
      }
    }

    /** The JDK has a thread of its own for waking those whose turn at a monitor has come. */
    private static boolean isMonitorsHeir() {
      return Thread.currentThread().getName().equals("VirtualThread-unblocker");
    }

    /** The host might queue for that lock behind this thread, and so never get to run it. */
    private boolean awaitsLock() {
      Object blocker = LockSupport.getBlocker(requireNonNull(thread));
      return blocker instanceof AbstractOwnableSynchronizer || blocker instanceof Condition;
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    public void runInPool() {
      Workers chosen = pool;
      if (isLate() && chosen == POOL) {
        chosen.executeLate(share, () -> run(null, chosen));
      } else {
        chosen.execute(share, () -> run(null, chosen));
      }
    }

    @Override
    public boolean canWait() {
      return canWait && share.priority() != Priority.HIGH && !isLate();
    }

    private boolean isLate() {
      Deadline from = lateFrom;
      return from != null && wokenAt - from.nanoTime() >= 0;
    }

    @Override
    public void runOn(Loop loop) {
      run(loop, null);
    }

    @SuppressWarnings("ReferenceEquality")
    boolean isDue() {
      if (host != null && pool == POOL) {
        return System.nanoTime() - turnStart > NEW_TURN_NANOS;
      }
      boolean staysOn =
          urgent && pool == LONG_WORK && System.nanoTime() - turnStart < URGENT_TURN_NANOS;
      return hostPool != pool || (!staysOn && pool.hasQueue());
    }

    long workedNanos() {
      return worked.get() + (running ? System.nanoTime() - turnStart : 0);
    }

    private void run(@Nullable Loop loop, @Nullable Workers workers) {
      Runnable turn = requireNonNull(ownTurn);
      long start = System.nanoTime();
      queued = false;
      queuedNanos += start - wokenAt;
      if (start - wokenAt > STARVED_NANOS && (workers == null || workers.equals(POOL))) {
        STARVED_UNTIL.set(Deadline.after(STARVATION_LASTS));
      }
      RIVALS.note(share, start);
      host = loop;
      hostPool = workers;
      turnStart = start;
      running = true;
      lastTurnWasLong = true;
      Trace traced = trace;
      if (traced != null) {
        traced.beginTurn(
            loop != null ? "queue for loop" : "queue for pool",
            wokenAt,
            loop != null ? Trace.WORK : "work in pool",
            start);
      }
      if (cpuNanos == null) {
        turn.run();
      } else {
        long before = CLOCKS.getCurrentThreadCpuTime();
        turn.run();
        cpuNanos.accept(CLOCKS.getCurrentThreadCpuTime() - before);
      }
      long took = System.nanoTime() - start;
      // Its next turn may have begun on another carrier.
      if (turnStart == start) {
        running = false;
      }
      worked.addAndGet(took);
      lastTurnWasLong = took > LONG_TURN_NANOS;
      traced = trace;
      if (traced != null) {
        traced.endTurn(start);
      }
    }
  }
}
