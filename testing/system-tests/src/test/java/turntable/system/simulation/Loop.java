package turntable.system.simulation;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.locks.LockSupport;
import turntable.catalog.host.Scheduler;
import turntable.catalog.simulation.World;

/** A thread of a simulated process that runs tasks in order. Its timers may run fast or slow. */
final class Loop implements Scheduler {
  private final World world;
  private final Threads.Group process;
  private final double timerRate;
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private Thread idle;

  Loop(World world, Threads.Group process) {
    this.world = world;
    this.process = process;
    timerRate =
        world.oneIn(process.weather().skewedTimer()) ? world.random.nextDouble(0.5, 1.3) : 1;
    process.start(this::run);
  }

  private void run() {
    while (true) {
      Runnable task = tasks.poll();
      if (task != null) {
        task.run();
      } else {
        idle = Thread.currentThread();
        LockSupport.park();
        idle = null;
      }
    }
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    LockSupport.unpark(idle);
  }

  @Override
  public void schedule(Runnable task, Duration delay) {
    world.at(world.now() + (long) (delay.toNanos() * timerRate), () -> execute(task));
  }

  @Override
  public void background(Runnable task) {
    world.within(Duration.ofMillis(20), () -> process.start(task));
  }

  @Override
  public void sync(Runnable task) {
    process.start(task);
  }

  @Override
  public long nanoTime() {
    return world.now();
  }

  @Override
  public long wallClockMillis() {
    return (long) (world.now() * timerRate / 1_000_000);
  }
}
