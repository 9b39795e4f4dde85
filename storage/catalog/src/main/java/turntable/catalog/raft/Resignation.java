package turntable.catalog.raft;

import java.time.Duration;
import java.util.List;
import turntable.catalog.host.Scheduler;
import turntable.catalog.protocol.Protocol;
import turntable.catalog.protocol.Standing;
import turntable.net.Deadline;

/**
 * Decides when a leader should make way because its disk is much slower than the others'. It syncs
 * on its only thread, so every commit waits for that disk.
 */
final class Resignation {
  /** Below this a commit is quick enough, whatever the others' disks could do. */
  private static final long SLOW_SYNC_NANOS = Duration.ofMillis(10).toNanos();

  private static final int SLOWER_BY = 4;

  /** Outlasts a hiccup, and old reports from members that share the disk. */
  private static final Duration SLOW_FOR = Duration.ofMillis(500);

  /** The others may be unable to elect anyone, and each try then costs a second. */
  private static final Duration REST = Duration.ofSeconds(30);

  private final Scheduler scheduler;
  private Deadline due;
  private Deadline restUntil;

  Resignation(Scheduler scheduler) {
    this.scheduler = scheduler;
    due = scheduler.after(SLOW_FOR);
    restUntil = scheduler.after(Duration.ZERO);
  }

  /** To be asked at each tick. {@code others} holds the other members that answer. */
  boolean isDue(Standing self, List<Standing> others) {
    if (!self.leads()
        || self.syncNanos() < SLOW_SYNC_NANOS
        || others.stream()
                .filter(other ->
                    other.trust() == Standing.Trust.TRUSTED
                        && other.syncNanos() * SLOWER_BY < self.syncNanos())
                .count()
            < Protocol.majorityOf(self.members().size())) {
      due = scheduler.after(SLOW_FOR);
      return false;
    }
    if (!scheduler.passed(due) || !scheduler.passed(restUntil)) {
      return false;
    }
    restUntil = scheduler.after(REST);
    return true;
  }
}
