package turntable.catalog.raft;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.catalog.api.Absences;
import turntable.catalog.protocol.Protocol;
import turntable.catalog.protocol.Standing;
import turntable.net.Address;

/**
 * Chooses whom a leader takes out of the voters, and whom it puts back. Any choice would be safe.
 * But the fault may be the leader's own, so a member stays for as long as any other finds it sound.
 * testing/model/cuts.pml checks that this leaves the sound members a majority of voters.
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

  /** For how long nobody has found each member sound. */
  private final Map<Address, Long> missedTicks = new HashMap<>();

  private long ticks;
  private long lastCommitIndex;
  private boolean commitsGoOn;

  /** A member that is cut off could still help the others, so it is left for longer. */
  Attendance(Peers peers, Tuning tuning) {
    this.peers = peers;
    behindTicks = (int) tuning.patience().dividedBy(TickClock.TICK);
  }

  /** A tick of a member that does not lead. */
  void rest(List<Address> others) {
    tasks.clear();
    countGone(others, _ -> false);
  }

  void tick(List<Address> others, Replication leading, long commitIndex) {
    ticks++;
    countGone(others, leading::isSilent);
    commitsGoOn = commitIndex > lastCommitIndex || leading.hasCommittedAll();
    lastCommitIndex = commitIndex;
    tasks.keySet().retainAll(others);
    for (Address member : others) {
      Task task = tasks.computeIfAbsent(member, _ -> new Task(commitIndex, ticks, false));
      if (leading.hasJustConfirmed(member, task.index())) {
        tasks.put(member, new Task(commitIndex, ticks, ticks - task.sinceTick() <= LEVEL_TICKS));
      }
    }
  }

  private void countGone(List<Address> others, Predicate<Address> silent) {
    count(goneTicks, others, peers::hasEnded);
    count(missedTicks, others, member -> !seemsSound(member, others, silent.test(member)));
  }

  private static void count(
      Map<Address, Long> run, List<Address> others, Predicate<Address> holds) {
    List<Address> still = others.stream().filter(holds).toList();
    run.keySet().retainAll(still);
    still.forEach(member -> run.merge(member, 1L, Long::sum));
  }

  /** A member whose own thread hangs still tells its standing, but is {@code silent} on appends. */
  private boolean seemsSound(Address member, List<Address> others, boolean silent) {
    Standing own = peers.of(member);
    return own == null
        ? peers.of(others).stream().anyMatch(other -> other.hears().contains(member))
        : own.trust() == Standing.Trust.TRUSTED && !own.isStuck() && !silent;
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
    if (!commitsGoOn || voters < Protocol.majorityOf(self.members().size())) {
      return Optional.empty();
    }
    for (Address member : self.members()) {
      if (!now.isExcused(member) && isAway(member) && isMissedByAll(member)) {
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

  /** For half of the wait, since the others' word comes late. */
  private boolean isMissedByAll(Address member) {
    int wait = peers.hasEnded(member) ? Math.min(GONE_TICKS, behindTicks) : behindTicks;
    return missedTicks.getOrDefault(member, 0L) > wait / 2;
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
