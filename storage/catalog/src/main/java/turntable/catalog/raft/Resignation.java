package turntable.catalog.raft;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import turntable.catalog.host.Scheduler;
import turntable.catalog.protocol.Lag;
import turntable.catalog.protocol.Protocol;
import turntable.catalog.protocol.Standing;
import turntable.net.Deadline;

/**
 * Decides when a leader should make way, because it is much slower than a majority of the others.
 * It cannot take its term back, and reads need a leader. So that majority must first store a new
 * entry, since a disk that has just hung or filled still looks quick.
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

  /** The index of that entry, or 0. */
  private long probe;

  Resignation(Scheduler scheduler) {
    this.scheduler = scheduler;
    due = scheduler.after(SLOW_FOR);
    restUntil = scheduler.after(Duration.ZERO);
  }

  /**
   * To be asked at each tick. Gives the reason, if it is time.
   *
   * @param others the other members that answer
   * @param queueing of this member's calls to itself; a leader that is only busy stays, as the next
   *     would be no less so
   */
  Optional<String> due(
      Standing self,
      List<Standing> others,
      Lag queueing,
      boolean stalls,
      @Nullable Replication leading) {
    Optional<String> reason = reason(self, others, queueing, stalls);
    if (leading == null || reason.isEmpty()) {
      due = scheduler.after(SLOW_FOR);
      probe = 0;
    } else if (probe == 0) {
      if ((stalls || scheduler.passed(due)) && scheduler.passed(restUntil)) {
        probe = leading.probe();
      }
    } else if (leading.isHeldByOthers(probe)) {
      restUntil = scheduler.after(REST);
      return reason;
    }
    return Optional.empty();
  }

  private static Optional<String> reason(
      Standing self, List<Standing> others, Lag queueing, boolean stalls) {
    Predicate<Predicate<Standing>> ofAMajority =
        quick ->
            others.stream()
                    .filter(other -> other.counts() && !other.nearlyFull())
                    .filter(quick)
                    .count()
                >= Protocol.majorityOf(self.members().size());
    if (self.syncNanos() >= SLOW_SYNC_NANOS
        && ofAMajority.test(other -> other.syncNanos() * SLOWER_BY < self.syncNanos())) {
      return Optional.of("takes " + self.syncNanos() / 1_000_000 + " ms to sync its disk");
    }
    Lag lag = self.majorityLag();
    if (lag.standsOutFrom(queueing.usualMillis())
        && ofAMajority.test(other -> lag.standsOutFrom(other.majorityLag().usualMillis()))) {
      return Optional.of("takes " + lag.usualMillis() + " ms to reach a majority");
    }
    return stalls && ofAMajority.test(_ -> true) ? Optional.of("keeps stalling") : Optional.empty();
  }
}
