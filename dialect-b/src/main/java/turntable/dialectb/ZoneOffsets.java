package turntable.dialectb;

import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import turntable.sql.type.DateTimes;

/**
 * One zone's offsets, in microseconds. The years that most data falls in are searched as arrays.
 */
final class ZoneOffsets {
  private static final Instant FIRST = Instant.parse("2000-01-01T00:00:00Z");
  private static final Instant LAST = Instant.parse("2040-01-01T00:00:00Z");

  private final ZoneRules rules;

  /**
   * When each offset starts to apply, as an instant and on the clock. The last only ends a span.
   */
  private final long[] instants;

  private final long[] clocks;
  private final long[] offsets;

  ZoneOffsets(ZoneId zone) {
    rules = zone.getRules();
    List<ZoneOffsetTransition> changes =
        Stream.iterate(
                rules.nextTransition(FIRST),
                change -> change != null && change.getInstant().isBefore(LAST),
                change -> rules.nextTransition(change.getInstant()))
            .toList();
    instants = new long[changes.size()];
    clocks = new long[changes.size()];
    offsets = new long[changes.size()];
    for (int i = 0; i < changes.size(); i++) {
      ZoneOffsetTransition change = changes.get(i);
      instants[i] = change.toEpochSecond() * DateTimes.SECOND;
      offsets[i] = micros(change.getOffsetAfter());
      clocks[i] = instants[i] + Math.max(offsets[i], micros(change.getOffsetBefore()));
    }
  }

  long atInstant(long instant) {
    int span = span(instants, instant);
    return span >= 0
        ? offsets[span]
        : micros(rules.getOffset(Instant.ofEpochSecond(Math.floorDiv(instant, DateTimes.SECOND))));
  }

  /** In a skipped or a repeated hour, this is the offset from before the change. */
  long atClock(long clock) {
    int span = span(clocks, clock);
    return span >= 0
        ? offsets[span]
        : micros(
            rules.getOffset(
                LocalDateTime.ofEpochSecond(
                    Math.floorDiv(clock, DateTimes.SECOND), 0, ZoneOffset.UTC)));
  }

  private static int span(long[] starts, long time) {
    int found = Arrays.binarySearch(starts, time);
    int span = found >= 0 ? found : -found - 2;
    return span == starts.length - 1 ? -1 : span;
  }

  private static long micros(ZoneOffset offset) {
    return offset.getTotalSeconds() * DateTimes.SECOND;
  }
}
