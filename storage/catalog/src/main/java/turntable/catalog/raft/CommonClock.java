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
  private record Offset(long least, long most) {
    /** A slow answer says little, and must not undo what quick ones have shown. */
    Offset within(Offset newer) {
      return new Offset(
          Math.clamp(least, newer.least, newer.most), Math.clamp(most, newer.least, newer.most));
    }
  }

  /** Time stands still rather than go back by this much, which is as exact as the past is. */
  private static final long MAX_HALT_MILLIS = 1_000;

  private final Address self;
  private final Scheduler scheduler;
  private final Map<Address, Offset> offsets = new HashMap<>();
  private long last;

  CommonClock(Address self, Scheduler scheduler) {
    this.self = self;
    this.scheduler = scheduler;
  }

  synchronized void heard(Standing answer, long askedAtNanos) {
    if (answer.clockMillis() != 0 && !answer.address().equals(self)) {
      offsets.merge(
          answer.address(),
          new Offset(
              answer.clockMillis() - scheduler.nanoTime() / 1_000_000,
              answer.clockMillis() - askedAtNanos / 1_000_000),
          Offset::within);
    }
  }

  /** A member that has never told its time is taken to agree. */
  synchronized long millis(List<Address> members) {
    long own = scheduler.wallClockMillis();
    long steady = scheduler.nanoTime() / 1_000_000;
    long[] times =
        members.stream()
            .map(offsets::get)
            .mapToLong(offset ->
                offset == null
                    ? own
                    : Math.clamp(
                        own,
                        steady + offset.least() - TOLERANCE_MILLIS,
                        steady + offset.most() + TOLERANCE_MILLIS))
            .sorted()
            .toArray();
    long common = Math.clamp(own, times[(times.length - 1) / 2], times[times.length / 2]);
    // A commit's time must show the moment before it. So time goes back only if our own clock has.
    last = Math.max(common, last - common <= MAX_HALT_MILLIS ? last : Math.min(last, own));
    return last;
  }
}
