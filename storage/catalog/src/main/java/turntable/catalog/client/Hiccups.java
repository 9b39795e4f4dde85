package turntable.catalog.client;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LongSummaryStatistics;
import turntable.catalog.protocol.Lag;

/**
 * Adds up the time for which this process was lately kept from running. Many short stops cost as
 * much as a few long ones, although each heartbeat may start almost on time.
 */
final class Hiccups {
  private static final Duration WINDOW = Duration.ofMillis(1_200);

  /** A thread on a crowded machine often waits this long for a processor. */
  private static final Duration SHORTEST = Duration.ofMillis(25);

  private static final Duration TOO_MUCH = Duration.ofMillis(250);

  private record Hiccup(long endedAt, long nanos) {}

  private final Deque<Hiccup> recent = new ArrayDeque<>();

  synchronized void note(long now, long lostNanos) {
    recent.removeIf(old -> now - old.endedAt() > WINDOW.toNanos());
    if (lostNanos >= SHORTEST.toNanos()) {
      recent.add(new Hiccup(now, lostNanos));
    }
  }

  /** As one stall, if they are too much. The longest is left out, since one pause is no limp. */
  synchronized Lag read() {
    LongSummaryStatistics all = recent.stream().mapToLong(Hiccup::nanos).summaryStatistics();
    long lost = recent.isEmpty() ? 0 : all.getSum() - all.getMax();
    int millis = Math.clamp(lost / 1_000_000, 0, (int) WINDOW.toMillis());
    return lost < TOO_MUCH.toNanos() ? Lag.NONE : new Lag(millis, millis);
  }
}
