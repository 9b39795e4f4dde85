package turntable.bench;

import static java.util.Objects.requireNonNull;

import java.util.NavigableMap;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import turntable.bench.work.Operation;
import turntable.bench.work.Workload;

/**
 * Draws each statement and the time at which it falls due, whatever the server does. One thread
 * draws a little ahead, so that those who send share no lock.
 */
final class Arrivals {
  private static final long AHEAD_NANOS = TimeUnit.MILLISECONDS.toNanos(30);
  private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  record Due(Operation operation, long nanoTime) {}

  private final Workload workload;
  private final SplittableRandom random;

  /** By starting time, so that a generator that is behind still draws at the rate of that time. */
  private final NavigableMap<Long, Double> rates = new ConcurrentSkipListMap<>();

  private final Queue<Due> drawn = new ConcurrentLinkedQueue<>();
  private final Lock taking = new ReentrantLock();
  private final Thread drawing =
      Thread.ofPlatform().daemon().name("arrivals").unstarted(this::draw);

  Arrivals(Workload workload, long seed) {
    this.workload = workload;
    this.random = new SplittableRandom(seed);
  }

  /** The first call starts the arrivals, and a rate of 0 ends them. */
  void setRate(double perSecond) {
    rates.put(System.nanoTime(), perSecond);
    if (rates.size() == 1) {
      drawing.start();
    }
  }

  private void draw() {
    long dueAt = rates.firstKey();
    for (double rate = rateAt(dueAt); rate > 0; rate = rateAt(dueAt)) {
      dueAt += (long) (random.nextExponential() * 1e9 / (rate * workload.arrivalsPerStatement()));
      while (dueAt - System.nanoTime() > AHEAD_NANOS) {
        LockSupport.parkNanos(PAUSE_NANOS);
      }
      Operation operation = workload.next();
      if (operation != null) {
        drawn.add(new Due(operation, dueAt));
      }
    }
  }

  private double rateAt(long nanoTime) {
    return requireNonNull(rates.floorEntry(nanoTime)).getValue();
  }

  /** Null once all that fell due before the end has been given out. */
  @Nullable Due next() {
    while (true) {
      boolean more = drawing.isAlive();
      Due due = drawn.poll();
      if (due != null || !more) {
        return due;
      }
      LockSupport.parkNanos(PAUSE_NANOS);
    }
  }

  /** The next statement, if it has fallen due. */
  @Nullable Due dueBy(long nanoTime) {
    // No statement may go early, so the look and the taking are one step.
    if (!taking.tryLock()) {
      return null;
    }
    try {
      Due next = drawn.peek();
      return next != null && next.nanoTime() - nanoTime <= 0 ? drawn.poll() : null;
    } finally {
      taking.unlock();
    }
  }

  boolean haveEnded() {
    return !drawing.isAlive() && drawn.isEmpty();
  }
}
