package turntable.catalog.raft;

import java.util.List;
import java.util.Optional;
import turntable.catalog.protocol.Protocol;
import turntable.catalog.protocol.Standing;
import turntable.net.Address;

/**
 * Finds a follower that reaches every member that its leader does, and more. Under that one, a
 * member beyond the leader's reach keeps up, or is put back among the voters. Each such change of
 * leader widens the reach, so they come to an end.
 */
final class WiderReach {
  private final long patienceTicks;
  private long ticks;

  WiderReach(Tuning tuning) {
    patienceTicks = tuning.patience().dividedBy(TickClock.TICK);
  }

  /** To be asked at each tick. {@code others} holds the other members that answer. */
  Optional<Address> heirDue(Standing self, List<Standing> others) {
    long electors = 1 + others.stream().filter(Standing::isAble).count();
    Optional<Address> heir =
        others.stream()
            .filter(_ -> self.leads() && electors >= Protocol.majorityOf(self.members().size()))
            .filter(other -> other.isAble() && reachesFurther(other, self))
            .map(Standing::address)
            .findFirst();
    ticks = heir.isPresent() && ticks < patienceTicks ? ticks + 1 : 0;
    return heir.filter(_ -> ticks == patienceTicks);
  }

  private static boolean reachesFurther(Standing other, Standing self) {
    return other.hears().size() > self.hears().size()
        && other.hears().contains(self.address())
        && self.hears().stream()
            .allMatch(each -> each.equals(other.address()) || other.hears().contains(each));
  }
}
