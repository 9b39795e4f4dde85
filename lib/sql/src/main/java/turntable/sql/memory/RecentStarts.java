package turntable.sql.memory;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import turntable.net.Deadline;
import turntable.net.Priority;

/**
 * The heavy queries that have just begun, and are at work. More of them than a node has processors
 * for would finish no sooner, and would crowd each other's state out to disk. One stops counting
 * after a moment, so that long queries keep nobody out, and never counts against a higher priority.
 * Safe for several threads.
 */
final class RecentStarts {
  static final Duration COUNTS_FOR = Duration.ofMillis(500);

  /** Each is equal only to itself. */
  static final class Start {
    private final Deadline old = Deadline.after(COUNTS_FOR);
    private final Priority priority;

    private Start(Priority priority) {
      this.priority = priority;
    }
  }

  private final int most;
  private final SequencedSet<Start> starts = new LinkedHashSet<>();

  RecentStarts(int most) {
    this.most = most;
  }

  synchronized boolean hasRoom(Priority priority) {
    while (!starts.isEmpty() && starts.getFirst().old.passed()) {
      starts.removeFirst();
    }
    return starts.size() < most
        || starts.stream().filter(start -> !priority.isAbove(start.priority)).count() < most;
  }

  synchronized Start add(Priority priority) {
    Start start = new Start(priority);
    starts.add(start);
    return start;
  }

  synchronized void remove(Start start) {
    starts.remove(start);
  }
}
