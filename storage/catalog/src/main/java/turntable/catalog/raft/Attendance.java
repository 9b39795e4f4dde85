package turntable.catalog.raft;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.catalog.api.Absences;
import turntable.catalog.protocol.Protocol;
import turntable.catalog.protocol.Standing;
import turntable.net.Address;

/**
 * Chooses whom a leader takes out of the voters, and whom it puts back. Any choice would be safe.
 */
final class Attendance {
  private static final Logger LOG = LoggerFactory.getLogger(Attendance.class);

  /**
   * A process that has ended comes back suspect, and then needs the same majority as it does to be
   * put back. So little is lost by being quick.
   */
  private static final int GONE_TICKS = 20;

  /** A member that stores what is committed within this time has caught up, even on a slow disk. */
  private static final int LEVEL_TICKS = 60;

  /** Since when the member has been expected to store the entry. */
  private record Task(long index, long sinceTick, boolean lastWasPrompt) {}

  private final Peers peers;
  private final int behindTicks;
  private final Map<Address, Task> tasks = new HashMap<>();
  private final Map<Address, Long> goneTicks = new HashMap<>();
  private long ticks;

  /** A member that is cut off could still help the others, so it is left for longer. */
  Attendance(Peers peers, Tuning tuning) {
    this.peers = peers;
    behindTicks = (int) tuning.patience().dividedBy(TickClock.TICK);
  }

  /** A tick of a member that does not lead. */
  void rest(List<Address> others) {
    tasks.clear();
    countGone(others);
  }

  void tick(List<Address> others, Replication leading, long commitIndex) {
    ticks++;
    countGone(others);
    tasks.keySet().retainAll(others);
    for (Address member : others) {
      Task task = tasks.computeIfAbsent(member, _ -> new Task(commitIndex, ticks, false));
      if (leading.hasJustConfirmed(member, task.index())) {
        tasks.put(member, new Task(commitIndex, ticks, ticks - task.sinceTick() <= LEVEL_TICKS));
      }
    }
  }

  private void countGone(List<Address> others) {
    goneTicks.keySet().removeIf(member -> !others.contains(member) || !peers.hasEnded(member));
    others.stream()
        .filter(peers::hasEnded)
        .forEach(member -> goneTicks.merge(member, 1L, Long::sum));
  }

  /** The next step, if one is due. The last one must have been committed. */
  Optional<Absences> next(Standing self, Absences now) {
    for (Address member : now.out()) {
      if (!self.members().contains(member) || isLevel(self, member)) {
        if (!now.isExcused(member) && self.members().contains(member)) {
          LOG.info("{} has caught up, and is put back among the voters", member);
        }
        return Optional.of(now.stepBack(member));
      }
    }
    // Without a majority of the rest the entry could not commit, and nor could any after it.
    long voters =
        self.members().stream().filter(each -> !now.isOut(each) && isLevel(self, each)).count();
    if (voters < Protocol.majorityOf(self.members().size())) {
      return Optional.empty();
    }
    for (Address member : self.members()) {
      if (!now.isExcused(member) && isAway(member)) {
        if (!now.isOut(member)) {
          LOG.warn("{} is down or far behind, and is taken out of the voters", member);
        }
        return Optional.of(now.stepOut(member));
      }
    }
    return Optional.empty();
  }

  private boolean isAway(Address member) {
    Task task = tasks.get(member);
    return task != null
        && (ticks - task.sinceTick() >= behindTicks
            || goneTicks.getOrDefault(member, 0L) >= GONE_TICKS);
  }

  private boolean isLevel(Standing self, Address member) {
    Standing standing = peers.of(member);
    Task task = tasks.get(member);
    return member.equals(self.address())
        || (standing != null
            && standing.trust() == Standing.Trust.TRUSTED
            && task != null
            && task.lastWasPrompt()
            && !isAway(member));
  }
}
