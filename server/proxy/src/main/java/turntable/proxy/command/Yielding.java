package turntable.proxy.command;

import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * How long CONCURRENTLY asks for a table's lock. Writers queue behind that wait, so it is brief,
 * every second time twice as long, and so on, and then they pass for much longer.
 */
final class Yielding {
  private static final int FIRST_WAIT_MILLIS = 40;
  private static final int MAX_DOUBLINGS = 5;
  private static final int PAUSE_PER_WAIT = 5;

  static final int LONGEST_WAIT_MILLIS = FIRST_WAIT_MILLIS << MAX_DOUBLINGS;

  /**
   * Unless a client keeps the lock, all this is a wait. After so long it waits its longest, in
   * which any other holder ends.
   */
  private static final Duration LONGEST_YIELDING = Duration.ofSeconds(2);

  private final LongSupplier nanoTime;
  private int attempts;
  private int waitMillis;
  private long since;
  private boolean pressed;

  Yielding(LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
    since = nanoTime.getAsLong();
  }

  int nextWaitMillis() {
    int doublings = Math.min(Integer.numberOfTrailingZeros(++attempts), MAX_DOUBLINGS);
    waitMillis = pressed ? LONGEST_WAIT_MILLIS : FIRST_WAIT_MILLIS << doublings;
    return waitMillis;
  }

  /** After a wait behind a client that keeps its lock. */
  void afterKeptLock(Consumer<Duration> pause) {
    pause.accept(Duration.ofMillis((long) PAUSE_PER_WAIT * waitMillis));
    // A shorter wait does not show that the longest would fail: that client may be about to end.
    if (waitMillis == LONGEST_WAIT_MILLIS) {
      since = nanoTime.getAsLong();
    }
    pressed = false;
  }

  /** After a wait that counted against the statement's deadline. */
  void afterMovingQueue(Consumer<Duration> pause) {
    pause.accept(Duration.ofMillis(PAUSE_PER_WAIT * FIRST_WAIT_MILLIS));
    pressed = nanoTime.getAsLong() - since > LONGEST_YIELDING.toNanos();
  }
}
