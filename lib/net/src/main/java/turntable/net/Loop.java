package turntable.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.FastThreadLocal;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One network thread's sockets and work. Between two looks at its sockets it runs the turns of the
 * {@link EagerThreads} that it has woken, and only then sends what they wrote, so a burst shares
 * packets. Turns that may hold locks go first, or a backlog would also become a queue on each busy
 * row.
 */
public final class Loop implements Strand {
  /** After this long it sends what was written and looks at its sockets, though turns are left. */
  private static final long BURST_NANOS = 1_000_000;

  /** A turn that has waited so long goes to the pool, where other processors can help. */
  private static final long LONGEST_WAIT_NANOS = 20_000_000;

  private static final ThreadMXBean CLOCKS = ManagementFactory.getThreadMXBean();
  private static final FastThreadLocal<Loop> OF_THREAD = new FastThreadLocal<>();

  /** A stretch of an eager thread's work, up to its next wait. */
  interface Turn {
    void runOn(Loop host);

    void runInPool();

    /** Whether nobody but its own client waits for it. */
    boolean canWait();
  }

  private record Queued(Turn turn, long since) {}

  /**
   * Work in rounds of {@code roundNanos}, until a time.
   *
   * @param crowding for how many loops this one has the clients
   */
  record Pace(long roundNanos, int crowding, Deadline until) {}

  private final EventLoop events;
  private volatile @Nullable Pace pace;
  private volatile boolean full;
  private volatile long threadId;
  private final AtomicLong nanosInTasks = new AtomicLong();
  private final Queue<Runnable> awaitingTick = new ConcurrentLinkedQueue<>();
  private final Set<Runnable> timers = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean ticking = new AtomicBoolean();

  // Only this thread, and the turns that it runs, use these.
  private final Queue<Queued> pressing = new ArrayDeque<>();
  private final Queue<Queued> turns = new ArrayDeque<>();
  private final List<Runnable> dueAtTick = new ArrayList<>();
  private boolean turnsPosted;

  Loop(EventLoop events) {
    this.events = events;
    events.terminationFuture().addListener(_ -> timers.forEach(Runnable::run));
  }

  void runsOnThisThread() {
    OF_THREAD.set(this);
    threadId = Thread.currentThread().threadId();
  }

  /** Empty for a group that no Network has made. */
  static List<Loop> allOf(EventLoopGroup group) {
    List<Loop> loops = new ArrayList<>();
    for (EventExecutor events : group) {
      if (events instanceof PacedLoop paced) {
        loops.add(paced.loop());
      }
    }
    return List.copyOf(loops);
  }

  long cpuNanos() {
    return threadId == 0 ? 0 : CLOCKS.getThreadCpuTime(threadId);
  }

  void noteTasks(long workedNanos) {
    nanosInTasks.addAndGet(workedNanos);
  }

  /** Unlike {@link #cpuNanos}, this has its waits for a processor in it. */
  long nanosInTasks() {
    return nanosInTasks.get();
  }

  void setFull(boolean isFull) {
    full = isFull;
  }

  @Override
  public boolean isBusy() {
    return full || roundNanos() > 0;
  }

  @Override
  public void atNextRound(Runnable task) {
    ((PacedLoop) events).atNextRound(task);
  }

  void setPace(@Nullable Pace next) {
    pace = next;
  }

  /** Zero unless it works in rounds. */
  long roundNanos() {
    Pace present = pace;
    return present == null || present.until().passed() ? 0 : present.roundNanos();
  }

  /**
   * How many times the usual number of requests it has under way. It may have the clients of
   * several loops.
   */
  public int crowding() {
    Pace present = pace;
    return present == null ? 1 : present.crowding();
  }

  /**
   * Makes a channel this loop's, unless it is waiting for its socket. Call it on the channel's
   * present loop, and leave the channel alone until {@code done} is told whether it has moved.
   */
  void takeOver(Channel channel, Consumer<Boolean> done) {
    ChannelOutboundBuffer unsent = channel.unsafe().outboundBuffer();
    if (unsent == null
        || unsent.totalPendingWriteBytes() > 0
        || !channel.config().isAutoRead()
        || !channel.eventLoop().inEventLoop()
        || events.isShuttingDown()) {
      done.accept(false);
      return;
    }
    channel
        .deregister()
        .addListener(
            _ -> events.register(channel).addListener(joined -> done.accept(joined.isSuccess())));
  }

  /** The loop that the calling thread is, or the one that made it. */
  public static @Nullable Loop current() {
    Loop itself = ofThisThread();
    return itself != null ? itself : EagerThreads.home();
  }

  /** The {@link #current} loop. Without one, a task runs at once on the thread that submits it. */
  public static Executor currentOrCaller() {
    Loop loop = current();
    return loop == null ? Runnable::run : loop;
  }

  static @Nullable Loop ofThisThread() {
    return Thread.currentThread() instanceof FastThreadLocalThread ? OF_THREAD.getIfExists() : null;
  }

  EventLoop events() {
    return events;
  }

  /** Runs a task after the present burst of turns, or at once if the loop has stopped. */
  @Override
  public void execute(Runnable task) {
    try {
      events.execute(task);
    } catch (RejectedExecutionException _) {
      task.run();
    }
  }

  /** Runs a task here if the future takes longer. On this thread, that wakes no other. */
  public void unlessDoneWithin(Duration wait, CompletableFuture<?> future, Runnable task) {
    try {
      Future<?> timer = events.schedule(task, wait.toNanos(), TimeUnit.NANOSECONDS);
      var _ = future.whenComplete((_, _) -> timer.cancel(false));
    } catch (RejectedExecutionException _) {
      // The loop has stopped, and its calls have failed.
    }
  }

  /** Ends after so long, or when the loop stops. Null if it is stopping. */
  @Nullable CompletableFuture<?> timer(long nanos) {
    CompletableFuture<Boolean> ended = new CompletableFuture<>();
    Runnable end = () -> ended.complete(true);
    try {
      Future<?> timer = events.schedule(end, nanos, TimeUnit.NANOSECONDS);
      timers.add(end);
      var _ =
          ended.whenComplete((_, _) -> {
            timers.remove(end);
            timer.cancel(false);
          });
    } catch (RejectedExecutionException _) {
      return null;
    }
    return events.isShuttingDown() ? null : ended;
  }

  /** Only for this thread and its turns. False if the loop is stopping. */
  boolean take(Turn turn) {
    if (events.isShuttingDown()) {
      return false;
    }
    (turn.canWait() ? turns : pressing).add(new Queued(turn, System.nanoTime()));
    postTurns();
    return true;
  }

  /** Only for this thread and its turns. */
  void postTurns() {
    if (!turnsPosted && !(turns.isEmpty() && pressing.isEmpty())) {
      turnsPosted = true;
      // As a task of its own, because a carrier must hold no monitor and the caller may.
      events.execute(this::runTurns);
    }
  }

  private void runTurns() {
    long began = System.nanoTime();
    while (!turns.isEmpty() && began - turns.element().since() > LONGEST_WAIT_NANOS) {
      turns.remove().turn().runInPool();
    }
    for (long now = began; now - began < BURST_NANOS; now = System.nanoTime()) {
      Queued next = pressing.isEmpty() ? turns.poll() : pressing.poll();
      if (next == null) {
        break;
      } else if (now - next.since() > LONGEST_WAIT_NANOS) {
        next.turn().runInPool();
      } else {
        next.turn().runOn(this);
      }
    }
    turnsPosted = false;
  }

  /** For its own thread, which will look at its sockets no more. */
  void stopped() {
    pressing.forEach(left -> left.turn().runInPool());
    turns.forEach(left -> left.turn().runInPool());
    pressing.clear();
    turns.clear();
  }

  /**
   * Runs a task here in one to two ticks, unless the loop stops. One timer serves all, since
   * setting one costs a system call or wakes a thread.
   */
  @Override
  public void afterTick(Runnable task) {
    awaitingTick.add(task);
    keepTicking();
  }

  private void keepTicking() {
    if (!ticking.get() && !events.isShuttingDown() && ticking.compareAndSet(false, true)) {
      var _ = events.schedule(this::tick, TICK.toNanos(), TimeUnit.NANOSECONDS);
    }
  }

  private void tick() {
    dueAtTick.forEach(Strand::runApart);
    dueAtTick.clear();
    ticking.set(false);
    for (Runnable task = awaitingTick.poll(); task != null; task = awaitingTick.poll()) {
      dueAtTick.add(task);
    }
    if (!dueAtTick.isEmpty()) {
      keepTicking();
    }
  }
}
