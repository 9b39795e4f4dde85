package turntable.net;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/** For channels that have no {@link Loop}. Whoever finds it idle runs the tasks. */
final class CallersStrand implements Strand {
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicInteger waiting = new AtomicInteger();

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    for (boolean more = waiting.getAndIncrement() == 0;
        more;
        more = waiting.decrementAndGet() > 0) {
      Strand.runApart(tasks.remove());
    }
  }

  @Override
  public void atNextRound(Runnable task) {
    execute(task);
  }

  @Override
  public void afterTick(Runnable task) {
    Thread.startVirtualThread(() -> {
      LockSupport.parkNanos(TICK.toNanos());
      execute(task);
    });
  }

  @Override
  public boolean isBusy() {
    return false;
  }
}
