package turntable.system.simulation;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import turntable.catalog.simulation.World;

/**
 * Gives every virtual thread its turns as events of a simulated world, and groups threads into
 * processes.
 */
final class Threads implements Hooks.Host {
  private static final long WAKE_UP_NANOS = 60_000;
  private static final long STALL_NANOS = 20_000_000;
  private static final long RARE_STALL_NANOS = 2_000_000;

  /** A place in the code is rare if it has had less than one in so many of all steps. */
  private static final int RARE_SHARE = 500;

  private static final long MONITOR_RETRY_NANOS = 500_000;
  private static final Method UNBLOCK;

  static {
    try {
      UNBLOCK = Class.forName("java.lang.VirtualThread").getDeclaredMethod("unblock");
      UNBLOCK.setAccessible(true);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }

  private final World world;
  private final Weather weather;
  private final Map<Thread, Group> adopted = new HashMap<>();
  private Group current;
  private long drawnAt;
  private long draws;

  private boolean stallsInRareCode;
  private final Int2LongOpenHashMap visits = new Int2LongOpenHashMap();
  private long steps;

  /** For the thread that is about to yield. */
  private long nextStallNanos;

  Threads(World world, Weather weather) {
    this.world = world;
    this.weather = weather;
  }

  /** The threads of one process. Each belongs to the process that started it. */
  final class Group {
    final String name;
    private final List<Runnable> held = new ArrayList<>();
    private final List<Thread> started = new ArrayList<>();
    private boolean frozen;
    private boolean dead;
    private boolean excused;
    private long awakeNanos;
    private long countedUntil = world.now();

    Group(String name) {
      this.name = name;
    }

    /** Its own clients' stalls do not count, since it is the node at fault. */
    void excuse() {
      excused = true;
    }

    boolean isExcused() {
      return excused;
    }

    Weather weather() {
      return weather;
    }

    boolean isDead() {
      return dead;
    }

    /** A clock that stands still while the process is frozen or dead. */
    long awakeNanos() {
      countTime();
      return awakeNanos;
    }

    private void countTime() {
      awakeNanos += frozen || dead ? 0 : world.now() - countedUntil;
      countedUntil = world.now();
    }

    void kill() {
      countTime();
      dead = true;
    }

    void freeze() {
      countTime();
      frozen = true;
    }

    void thaw() {
      countTime();
      frozen = false;
      held.forEach(this::soon);
      held.clear();
    }

    /** Where each thread that is at work stands. */
    List<String> stacks() {
      return started.stream()
          .map(thread ->
              Stream.of(thread.getStackTrace())
                  .filter(
                      frame -> frame.getClassName().matches("turntable\\.(engine|proxy|table).*"))
                  .map(frame -> frame.getFileName() + ":" + frame.getLineNumber())
                  .limit(8)
                  .collect(Collectors.joining(" ")))
          .filter(stack -> !stack.isEmpty())
          .toList();
    }

    /** The calling thread, and any that it starts, now stop and go on with this process. */
    void adoptCaller() {
      adopted.put(Thread.currentThread(), this);
      current = this;
    }

    /** Starts a thread, from outside any. */
    void start(Runnable task) {
      soon(() -> Thread.startVirtualThread(task));
    }

    private void soon(Runnable turn) {
      long stall = nextStallNanos;
      nextStallNanos = 0;
      world.at(
          world.now()
              + stall
              + world.random.nextLong(
                  world.oneIn(weather.stalledThread()) ? STALL_NANOS : WAKE_UP_NANOS),
          () -> {
            if (frozen) {
              held.add(turn);
            } else if (!dead) {
              current = this;
              turn.run();
              current = null;
            }
          });
    }
  }

  @Override
  public long now() {
    return world.now();
  }

  /**
   * Apart from the world's own numbers, since a library may draw some once in a JVM, as it loads.
   */
  @Override
  public long random() {
    draws = drawnAt == world.now() ? draws + 1 : 0;
    drawnAt = world.now();
    return new SplittableRandom(drawnAt * 1_000_003 + draws).nextLong();
  }

  @Override
  public Executor schedulerOf(Thread thread) {
    Group process = Objects.requireNonNull(current, "a thread was made outside the simulation");
    process.started.add(thread);
    return turn ->
        adopted
            .getOrDefault(thread, process)
            .soon(() -> {
              turn.run();
              if (thread.getState() == Thread.State.BLOCKED) {
                world.at(world.now() + MONITOR_RETRY_NANOS, () -> unblock(thread));
              }
            });
  }

  private static void unblock(Thread thread) {
    try {
      UNBLOCK.invoke(thread);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public Future<?> schedule(Runnable task, long nanos) {
    FutureTask<?> timer = new FutureTask<>(task, null);
    world.at(world.now() + Math.min(nanos, Long.MAX_VALUE / 2), timer);
    return timer;
  }

  @Override
  public boolean preempts(int site) {
    if (stallsInRareCode && visits.addTo(site, 1) < ++steps / RARE_SHARE && world.oneIn(2)) {
      nextStallNanos = world.random.nextLong(RARE_STALL_NANOS);
      return true;
    }
    return world.oneIn(weather.preemption());
  }

  void setStallsInRareCode(boolean on) {
    stallsInRareCode = on;
  }
}
