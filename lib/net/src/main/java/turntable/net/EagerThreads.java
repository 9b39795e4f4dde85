package turntable.net;

import static java.util.Objects.requireNonNull;

import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.FastThreadLocal;
import io.netty.util.concurrent.FastThreadLocalThread;
import io.netty.util.internal.ThreadExecutorMap;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.lang.reflect.Constructor;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.AbstractOwnableSynchronizer;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Virtual threads for requests. The network thread that wakes one also runs it, until it next
 * waits, because waking a second processor costs more than most statements do. A thread that gives
 * way, or that a busy network thread wakes, runs in a pool instead.
 *
 * <p>The JDK has no public way to choose a scheduler yet, so this needs {@code --add-opens
 * java.base/java.lang}.
 */
public final class EagerThreads {
  private static final long LONG_TURN_NANOS = 2_000_000;
  private static final ThreadMXBean CLOCKS = ManagementFactory.getThreadMXBean();
  private static final Duration LENT = Duration.ofNanos(250_000);

  /** Nodes that share a machine are told their part of it. */
  private static final int OWN_PROCESSORS =
      Integer.getInteger(
          "jdk.virtualThreadScheduler.parallelism", Runtime.getRuntime().availableProcessors());

  /**
   * Strictly in order of arrival. The JDK's own pool takes a thread that gave way straight back.
   */
  private static final Executor POOL = pool("work-", OWN_PROCESSORS);

  /** Not at a low priority, since a long write ends by holding locks that short ones wait for. */
  private static final Executor LONG_WORK = pool("long-work-", OWN_PROCESSORS);

  private static final ScopedValue<Scheduler> OWN = ScopedValue.newInstance();
  private static final Constructor<?> BUILDER;
  private static final FastThreadLocal<Host> HOSTS =
      new FastThreadLocal<>() {
        @Override
        protected Host initialValue() {
          return new Host(ThreadExecutorMap.currentExecutor());
        }
      };

  static {
    try {
      BUILDER =
          Class.forName("java.lang.ThreadBuilders$VirtualThreadBuilder")
              .getDeclaredConstructor(Executor.class);
      BUILDER.setAccessible(true);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("Turntable needs JDK 25", e);
    }
  }

  private EagerThreads() {}

  public static Thread unstarted(String name, Runnable work) {
    return unstarted(name, work, null);
  }

  /** {@code cpuNanos} is told the processor time of each of the thread's turns. */
  public static Thread unstarted(String name, Runnable work, @Nullable LongConsumer cpuNanos) {
    Scheduler scheduler = new Scheduler(cpuNanos);
    try {
      Thread thread =
          ((Thread.Builder) BUILDER.newInstance(scheduler))
              .name(name)
              .unstarted(() -> ScopedValue.where(OWN, scheduler).run(work));
      scheduler.thread = thread;
      return thread;
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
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

  /** From its next turn on, this thread runs where no short request waits behind it. */
  public static void leaveForLongWork() {
    if (OWN.isBound()) {
      OWN.get().pool = LONG_WORK;
    }
  }

  /** For a thread that serves one request after another, once the long one has ended. */
  public static void returnFromLongWork() {
    if (OWN.isBound()) {
      OWN.get().pool = POOL;
    }
  }

  private static Executor pool(String name, int wanted) {
    int threads = Math.max(2, wanted);
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            threads,
            threads,
            1,
            TimeUnit.MINUTES,
            new LinkedTransferQueue<>(),
            Thread.ofPlatform().daemon().name(name, 0).factory());
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }

  /**
   * A network thread as a host. Between two looks at its sockets it runs turns for a short while,
   * and passes the rest to the pool. So the pool sleeps under light load, and takes most of the
   * work under heavy load.
   */
  private static final class Host {
    private final @Nullable EventExecutor loop;
    private final Queue<Runnable> turns = new ArrayDeque<>();
    private boolean posted;

    Host(@Nullable EventExecutor loop) {
      this.loop = loop;
    }

    boolean take(Runnable turn) {
      if (loop == null || loop.isShuttingDown()) {
        return false;
      }
      turns.add(turn);
      if (!posted) {
        posted = true;
        // As a task of its own, because a carrier must hold no monitor and the caller may.
        loop.execute(this::runTurns);
      }
      return true;
    }

    private void runTurns() {
      Deadline lent = Deadline.after(LENT);
      for (Runnable turn = turns.poll(); turn != null; turn = turns.poll()) {
        if (lent.passed()) {
          POOL.execute(turn);
        } else {
          turn.run();
        }
      }
      posted = false;
    }
  }

  private static final class Scheduler implements Executor {
    private volatile @Nullable Thread thread;

    /**
     * The JDK passes the same object for each turn of a thread. Any other is of a thread that this
     * one started.
     */
    private volatile @Nullable Runnable ownTurn;

    private volatile Executor pool = POOL;

    /**
     * Also true during a turn, so a thread that asks for its next one then, by giving way, leaves
     * its host.
     */
    private volatile boolean lastTurnWasLong;

    private final @Nullable LongConsumer cpuNanos;

    Scheduler(@Nullable LongConsumer cpuNanos) {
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
      } else if (lastTurnWasLong
          || pool != POOL
          || !(Thread.currentThread() instanceof FastThreadLocalThread)
          || awaitsLock()
          || !HOSTS.get().take(() -> run(turn))) {
        pool.execute(() -> run(turn));
      }
    }

    /** The host might queue for that lock behind this thread, and so never get to run it. */
    private boolean awaitsLock() {
      Object blocker = LockSupport.getBlocker(requireNonNull(thread));
      return blocker instanceof AbstractOwnableSynchronizer || blocker instanceof Condition;
    }

    private void run(Runnable turn) {
      long start = System.nanoTime();
      lastTurnWasLong = true;
      if (cpuNanos == null) {
        turn.run();
      } else {
        long before = CLOCKS.getCurrentThreadCpuTime();
        turn.run();
        cpuNanos.accept(CLOCKS.getCurrentThreadCpuTime() - before);
      }
      lastTurnWasLong = System.nanoTime() - start > LONG_TURN_NANOS;
    }
  }
}
