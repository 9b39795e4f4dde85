package turntable.catalog.raft;

import java.util.List;
import java.util.stream.Stream;
import turntable.catalog.protocol.Protocol;
import turntable.catalog.protocol.Standing;

/**
 * Tells a follower that its leader needs a stuck disk to commit, and that another would not. Such a
 * leader hears a majority, so it stays. Only a follower can see that the members which it does not
 * hear are alive.
 */
final class StrandedLeader {
  private int ticks;

  /** To be asked at each tick. {@code others} holds the other members that answer. */
  boolean isDue(Standing self, List<Standing> others) {
    ticks = isStranded(self, others) ? ticks + 1 : 0;
    return ticks >= TickClock.SILENCE_TICKS;
  }

  private static boolean isStranded(Standing self, List<Standing> others) {
    if (self.leader() == null || self.leads() || others.stream().noneMatch(Standing::isStuck)) {
      return false;
    }
    List<Standing> able =
        Stream.concat(Stream.of(self), others.stream()).filter(Standing::isAble).toList();
    int majority = Protocol.majorityOf(self.members().size());
    return able.stream().filter(each -> each.leader() != null).count() < majority
        && able.stream().filter(each -> !each.leads()).count() >= majority;
  }
}
