package turntable.proxy.dispatch;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import turntable.engineapi.Futures;
import turntable.net.Deadline;

/**
 * Bounds the short statements that one proxy has at the engines. A burst waits its turn. Once the
 * queue has stood for a while, statements that find no room are refused at once, which is cheap
 * enough that clients' own backlogs do not grow.
 */
final class Admission {
  /**
   * When to refuse.
   *
   * @param places statements at the engines; one that runs long, or waits for a lock, gives its
   *     place up
   * @param longQueue fewer statements than this only wait, as a few hundred eager clients are no
   *     overload
   * @param slowTurn a wait for a place that shows more than a burst, if the queue has not been
   *     empty for {@code standing}
   * @param calm refusing ends once none was needed for this long
   */
  record Limits(int places, int longQueue, Duration slowTurn, Duration standing, Duration calm) {
    /** Several times what keeps the engines busy, and longer than a pause or a failover. */
    static final Limits DEFAULT =
        new Limits(
            Math.max(64, 16 * Runtime.getRuntime().availableProcessors()),
            500,
            Duration.ofMillis(100),
            Duration.ofSeconds(2),
            Duration.ofMillis(200));
  }

  private final Limits limits;
  private final Semaphore places;
  private volatile long lastWithoutQueue = System.nanoTime();
  private volatile Deadline refusingUntil = Deadline.after(Duration.ZERO);

  Admission(Limits limits) {
    this.limits = limits;
    this.places = new Semaphore(limits.places(), true);
  }

  /** Takes a place, which the caller must give back. */
  void enter(Deadline deadline) {
    if (!places.hasQueuedThreads() && places.tryAcquire()) {
      lastWithoutQueue = System.nanoTime();
      return;
    }
    while (refusingUntil.passed() && !deadline.passed()) {
      long since = System.nanoTime();
      if (awaitPlace(deadline.atMost(limits.standing()))) {
        noteWait(since);
        return;
      }
      noteWait(since);
    }
    refusingUntil = Deadline.after(limits.calm());
    throw RetryBudget.refusal("the cluster is overloaded");
  }

  private void noteWait(long since) {
    long now = System.nanoTime();
    if (now - since > limits.slowTurn().toNanos()
        && now - lastWithoutQueue > limits.standing().toNanos()
        && places.getQueueLength() >= limits.longQueue()) {
      refusingUntil = Deadline.after(limits.calm());
    }
  }

  private boolean awaitPlace(Deadline deadline) {
    try {
      return places.tryAcquire(deadline.remainingNanos(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException _) {
      throw Futures.interrupted();
    }
  }

  void leave() {
    places.release();
  }
}
