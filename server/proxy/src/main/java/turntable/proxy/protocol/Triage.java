package turntable.proxy.protocol;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;

/**
 * Gives up some requests of many statements early, when a crowd of them is too slow to finish in
 * time. They share the cluster evenly, so all would otherwise be refused at the deadline, with all
 * their work lost.
 */
final class Triage {
  /** A longer request is a script, which earns more time as it goes. */
  static final int MOST_STATEMENTS = 150;

  /** A failover, or a busy row, delays fewer statements in a row than this. */
  private static final int SLOW_IN_A_ROW = 4;

  /** So few are not each other's trouble, and keep their chance. */
  private static final int SPARED = 4;

  /** The rest then show their new pace before too many have gone. */
  private static final int ONE_IN = 6;

  /** At this pace even the longest request has time. */
  private static final long HARMLESS_WAIT_NANOS = 10_000_000;

  private final AtomicInteger late = new AtomicInteger();
  private final AtomicInteger verdicts = new AtomicInteger();

  /** One session's present request. */
  final class Request {
    private int done;
    private int slow;

    /**
     * Says between two statements whether to give the request up.
     *
     * @param waitedNanos how long the last one waited
     * @param nanosLeft until the deadline
     * @param statementsLeft as far as they have arrived
     */
    boolean isGivenUp(long waitedNanos, long nanosLeft, IntSupplier statementsLeft) {
      done++;
      int left = waitedNanos < HARMLESS_WAIT_NANOS ? 0 : statementsLeft.getAsInt();
      if (waitedNanos * left <= nanosLeft || done + left > MOST_STATEMENTS) {
        catchUp();
        return false;
      }
      if (++slow == SLOW_IN_A_ROW) {
        late.incrementAndGet();
      }
      return slow >= SLOW_IN_A_ROW
          && late.get() > SPARED
          && verdicts.incrementAndGet() % ONE_IN == 0;
    }

    void end() {
      catchUp();
      done = 0;
    }

    private void catchUp() {
      if (slow >= SLOW_IN_A_ROW) {
        late.decrementAndGet();
      }
      slow = 0;
    }
  }
}
