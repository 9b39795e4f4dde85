package turntable.dialectb;

import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.List;
import java.util.stream.Stream;
import turntable.sql.type.DateTimes;

/**
 * One zone's offsets, in microseconds. The years that most data falls in are looked up in arrays.
 */
final class ZoneOffsets {
  private static final Instant FIRST = Instant.parse("2000-01-01T00:00:00Z");
  private static final Instant LAST = Instant.parse("2040-01-01T00:00:00Z");

  /** About 25 days, so that few buckets hold a change. */
  private static final int BUCKET_BITS = 41;

  /** Offsets that apply from each start until the next. The last start only ends a span. */
  private static final class Spans {
    private final long[] starts;
    private final long[] offsets;
    private final int[] firstInBucket;

    Spans(long[] starts, long[] offsets) {
      this.starts = starts;
      this.offsets = offsets;
      firstInBucket =
          new int
              [starts.length == 0
                  ? 0
                  : (int) ((starts[starts.length - 1] - starts[0]) >> BUCKET_BITS) + 1];
      for (int bucket = 1; bucket < firstInBucket.length; bucket++) {
        firstInBucket[bucket] =
            advance(firstInBucket[bucket - 1], starts[0] + ((long) bucket << BUCKET_BITS));
      }
    }

    boolean covers(long time) {
      return starts.length > 0 && time >= starts[0] && time < starts[starts.length - 1];
    }

    long offsetAt(long time) {
      return offsets[spanAt(time)];
    }

    long endOfSpanAt(long time) {
      return starts[spanAt(time) + 1];
    }

    private int spanAt(long time) {
      return advance(firstInBucket[(int) ((time - starts[0]) >> BUCKET_BITS)], time);
    }

    private int advance(int from, long time) {
      int span = from;
      while (span + 1 < starts.length && starts[span + 1] <= time) {
        span++;
      }
      return span;
    }
  }

  private final ZoneRules rules;
  private final Spans instants;
  private final Spans clocks;

  ZoneOffsets(ZoneId zone) {
    rules = zone.getRules();
    List<ZoneOffsetTransition> changes =
        Stream.iterate(
                rules.nextTransition(FIRST),
                change -> change != null && change.getInstant().isBefore(LAST),
                change -> rules.nextTransition(change.getInstant()))
            .toList();
    long[] offsets =
        changes.stream().mapToLong(change -> micros(change.getOffsetAfter())).toArray();
    instants =
        new Spans(
            changes.stream().mapToLong(change -> DateTimes.micros(change.getInstant())).toArray(),
            offsets);
    clocks =
        new Spans(
            changes.stream()
                .mapToLong(change ->
                    DateTimes.micros(change.getInstant())
                        + Math.max(
                            micros(change.getOffsetBefore()), micros(change.getOffsetAfter())))
                .toArray(),
            offsets);
  }

  long atInstant(long instant) {
    return instants.covers(instant)
        ? instants.offsetAt(instant)
        : micros(rules.getOffset(Instant.ofEpochSecond(Math.floorDiv(instant, DateTimes.SECOND))));
  }

  /** Whether the offset is the same from one instant through a later one. */
  boolean keepsOffset(long first, long last) {
    if (instants.covers(first)) {
      return last < instants.endOfSpanAt(first);
    }
    ZoneOffsetTransition next =
        rules.nextTransition(Instant.ofEpochSecond(Math.floorDiv(first, DateTimes.SECOND)));
    return next == null || Math.floorDiv(last, DateTimes.SECOND) < next.toEpochSecond();
  }

  /** In a skipped or a repeated hour, this is the offset from before the change. */
  long atClock(long clock) {
    return clocks.covers(clock)
        ? clocks.offsetAt(clock)
        : micros(
            rules.getOffset(
                LocalDateTime.ofEpochSecond(
                    Math.floorDiv(clock, DateTimes.SECOND), 0, ZoneOffset.UTC)));
  }

  private static long micros(ZoneOffset offset) {
    return offset.getTotalSeconds() * DateTimes.SECOND;
  }
}
