package turntable.proxy.dispatch;

import java.time.Duration;
import turntable.net.Deadline;

/**
 * How long read points have just been kept waiting. A statement gets its read point in one call and
 * runs in another, and both must fit in one allowance.
 */
final class ReadPointDelay {
  private static final long WORTH_NOTING_NANOS = Duration.ofMillis(100).toNanos();

  /** Enough for those statements to be bound and start. */
  private static final Duration NOTED_FOR = Duration.ofMillis(500);

  private record Delay(long nanos, Deadline until) {}

  private volatile Delay last = new Delay(0, Deadline.after(Duration.ZERO));

  void note(long waitedNanos) {
    if (waitedNanos > WORTH_NOTING_NANOS && waitedNanos > recentNanos()) {
      last = new Delay(waitedNanos, Deadline.after(NOTED_FOR));
    }
  }

  long recentNanos() {
    Delay delay = last;
    return delay.until().passed() ? 0 : delay.nanos();
  }
}
