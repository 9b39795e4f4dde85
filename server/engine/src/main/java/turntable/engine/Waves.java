package turntable.engine;

import java.time.Duration;
import turntable.catalog.api.Fleet;

/**
 * How much of its share a node takes that joins a busy engine. It is cold, and may have a slower
 * machine than its peers, so it takes more only while it keeps up, and gives half back when it does
 * not.
 */
final class Waves {
  /** A longer queue for a thread shows a node that has all the work that it can do. */
  private static final Duration LONGEST_QUEUE = Duration.ofMillis(50);

  /** Longer than a collection takes. */
  private static final Duration TOO_FAR_BEHIND = Duration.ofMillis(400);

  private static final Duration SHORTEST_CALM = Duration.ofMillis(500);

  /** Each move of a table costs its writer's caches, so a node that stays slow tries seldom. */
  private static final Duration LONGEST_CALM = Duration.ofSeconds(16);

  /** From then on it is like any other node, whose load is no reason to move its tables. */
  private static final Duration PROVEN = Duration.ofSeconds(30);

  private int share = 1;
  private long calmNanos;
  private long behindNanos;
  private long neededCalmNanos = SHORTEST_CALM.toNanos();
  private boolean fellBehind;

  /** In sixteenths. */
  int share() {
    return share;
  }

  boolean areOver() {
    return share == Fleet.WHOLE_SHARE && calmNanos >= PROVEN.toNanos();
  }

  /** For a spell of {@code nanos}, at whose end a task waited {@code queuedNanos} for a thread. */
  void note(long nanos, long queuedNanos) {
    if (queuedNanos > LONGEST_QUEUE.toNanos()) {
      calmNanos = 0;
      behindNanos += nanos;
      if (behindNanos >= TOO_FAR_BEHIND.toNanos()) {
        giveBack();
      }
    } else {
      behindNanos = Math.max(0, behindNanos - nanos);
      calmNanos += nanos;
      if (share < Fleet.WHOLE_SHARE && calmNanos >= neededCalmNanos) {
        takeMore();
      }
    }
  }

  private void giveBack() {
    share /= 2;
    behindNanos = 0;
    if (!fellBehind) {
      neededCalmNanos = Math.min(4 * neededCalmNanos, LONGEST_CALM.toNanos());
    }
    fellBehind = true;
  }

  private void takeMore() {
    share++;
    calmNanos = 0;
    neededCalmNanos = Math.max(neededCalmNanos * 3 / 4, SHORTEST_CALM.toNanos());
    fellBehind = false;
  }
}
