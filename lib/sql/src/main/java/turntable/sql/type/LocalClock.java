package turntable.sql.type;

import java.time.Instant;
import java.time.ZoneId;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import org.jspecify.annotations.Nullable;

/**
 * Does {@link DateTimes#toLocal} for many instants on one thread, and remembers how long an offset
 * lasts.
 */
public final class LocalClock {
  /**
   * Finding both ends of an offset costs several conversions, so scattered instants must not do it
   * often.
   */
  private static final int MISSES_PER_SEARCH = 32;

  private final ZoneId zone;
  private long from;
  private long until;
  private long offset;
  private int misses;

  public LocalClock(ZoneId zone) {
    this.zone = zone;
  }

  public long toLocal(long instant) {
    if (instant >= from && instant < until) {
      return instant + offset;
    }
    if (misses++ % MISSES_PER_SEARCH == 1 && DateTimes.isFinite(instant)) {
      surround(instant);
    }
    return DateTimes.toLocal(instant, zone);
  }

  /** Whether the offset is the same from one finite instant through a later one. */
  public boolean runsEvenly(long first, long last) {
    if (first < from || first >= until) {
      surround(first);
    }
    return last < until;
  }

  /** As {@link #runsEvenly}, and the clock shows one date all the while. */
  public boolean staysInOneDay(long first, long last) {
    return runsEvenly(first, last)
        && DateTimes.date(toLocal(first)) == DateTimes.date(toLocal(last));
  }

  private void surround(long instant) {
    ZoneRules rules = zone.getRules();
    Instant second = Instant.ofEpochSecond(Math.floorDiv(instant, DateTimes.SECOND));
    from = micros(rules.previousTransition(second.plusSeconds(1)), Long.MIN_VALUE + 1);
    until = micros(rules.nextTransition(second), Long.MAX_VALUE);
    offset = DateTimes.offsetAt(instant, zone) * DateTimes.SECOND;
  }

  private static long micros(@Nullable ZoneOffsetTransition change, long otherwise) {
    long limit = Long.MAX_VALUE / DateTimes.SECOND;
    return change == null
        ? otherwise
        : Math.clamp(change.toEpochSecond(), -limit, limit) * DateTimes.SECOND;
  }
}
