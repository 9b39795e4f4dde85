package turntable.catalog.raft;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import turntable.catalog.host.Scheduler;
import turntable.catalog.protocol.Standing;
import turntable.net.Address;

/**
 * The time by most members' clocks. Reads of the past go by the times of commits, which one wrong
 * clock would put among those of another moment.
 */
final class CommonClock {
  /** Within this of the others, a member's own clock stands, since it is read more exactly. */
  private static final long TOLERANCE_MILLIS = 100;

  /** Bounds on a member's clock, less this one's steady clock. */
  private record Offset(long least, long most) {}

  private final Address self;
  private final Scheduler scheduler;
  private final Map<Address, Offset> offsets = new HashMap<>();

  CommonClock(Address self, Scheduler scheduler) {
    this.self = self;
    this.scheduler = scheduler;
  }

  void heard(Standing answer, long askedAtNanos) {
    if (answer.clockMillis() != 0 && !answer.address().equals(self)) {
      offsets.put(
          answer.address(),
          new Offset(
              answer.clockMillis() - scheduler.nanoTime() / 1_000_000 - TOLERANCE_MILLIS,
              answer.clockMillis() - askedAtNanos / 1_000_000 + TOLERANCE_MILLIS));
    }
  }

  /** A member that has never told its time is taken to agree. */
  long millis(List<Address> members) {
    long own = scheduler.wallClockMillis();
    long steady = scheduler.nanoTime() / 1_000_000;
    long[] times =
        members.stream()
            .map(offsets::get)
            .mapToLong(offset ->
                offset == null
                    ? own
                    : Math.clamp(own, steady + offset.least(), steady + offset.most()))
            .sorted()
            .toArray();
    return Math.clamp(own, times[(times.length - 1) / 2], times[times.length / 2]);
  }
}
