package turntable.catalog.simulation;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import turntable.catalog.host.Scheduler;

/** One run of a program: it can be frozen and killed, and its timers run fast or slow. */
public final class SimulatedProcess implements Scheduler {
  private final World world;
  private final double timerRate;
  private final Deque<Runnable> held = new ArrayDeque<>();
  private boolean frozen;
  private boolean dead;
  private long clockSteps;
  private long syncNanos;
  private long blockedUntil;
  private boolean beside;

  public SimulatedProcess(World world) {
    this.world = world;
    timerRate = world.oneIn(4) ? world.random.nextDouble(0.3, 1.5) : 1;
  }

  boolean isDead() {
    return dead;
  }

  void kill() {
    dead = true;
  }

  void stepClock(Duration step) {
    clockSteps += step.toMillis();
  }

  /** For the syncs that begin from now on. */
  void slowSyncsBy(Duration time) {
    syncNanos = time.toNanos();
  }

  /** A sync in an ordered task holds up all the others. */
  void noteSync() {
    if (!beside) {
      blockedUntil = Math.max(blockedUntil, world.now()) + syncNanos;
    }
  }

  private void runBeside(Runnable task) {
    run(() -> {
      beside = true;
      task.run();
      beside = false;
    });
  }

  void freeze() {
    frozen = true;
  }

  void thaw() {
    frozen = false;
    while (!held.isEmpty()) {
      run(held.remove());
    }
  }

  /** What arrived over different connections may be read in any order. */
  void thawNewestFirst() {
    frozen = false;
    while (!held.isEmpty()) {
      run(held.removeLast());
    }
  }

  void run(Runnable task) {
    if (frozen) {
      held.add(task);
    } else if (world.now() < blockedUntil) {
      world.at(blockedUntil, () -> run(task));
    } else if (!dead) {
      task.run();
    }
  }

  @Override
  public void execute(Runnable task) {
    schedule(task, Duration.ZERO);
  }

  @Override
  public void schedule(Runnable task, Duration delay) {
    world.at(world.now() + (long) (delay.toNanos() * timerRate), () -> run(task));
  }

  @Override
  public void background(Runnable task) {
    world.within(Duration.ofMillis(200), () -> runBeside(task));
  }

  @Override
  public void sync(Runnable task) {
    long usual = world.random.nextLong(Duration.ofMillis(world.oneIn(50) ? 100 : 1).toNanos());
    world.at(world.now() + usual + syncNanos, () -> runBeside(task));
  }

  @Override
  public double machineLoad() {
    return world.machineLoad;
  }

  @Override
  public long nanoTime() {
    return world.now();
  }

  @Override
  public long wallClockMillis() {
    return (long) (world.now() * timerRate / 1_000_000) + clockSteps;
  }
}
