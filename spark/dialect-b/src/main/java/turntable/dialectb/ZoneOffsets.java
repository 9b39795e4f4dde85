package turntable.dialectb;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import turntable.sql.type.DateTimes;

/**
 * One zone's offsets, in microseconds. The years that most data falls in are looked up in arrays.
 */
final class ZoneOffsets {
  private static final Instant FIRST = Instant.parse("2000-01-01T00:00:00Z");
  private static final Instant LAST = Instant.parse("2040-01-01T00:00:00Z");

  /** More than any offset, so that no change outside those years shows on a clock within. */
  private static final Duration MARGIN = Duration.ofDays(1);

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
      firstInBucket = new int[(int) ((starts[starts.length - 1] - starts[0]) >> BUCKET_BITS) + 1];
      for (int bucket = 1; bucket < firstInBucket.length; bucket++) {
        firstInBucket[bucket] =
            advance(firstInBucket[bucket - 1], starts[0] + ((long) bucket << BUCKET_BITS));
      }
    }

    boolean covers(long time) {
      return time >= starts[0] && time < starts[starts.length - 1];
    }

    long offsetAt(long time) {
      return offsets[advance(firstInBucket[(int) ((time - starts[0]) >> BUCKET_BITS)], time)];
    }

    private int advance(int from, long time) {
      int span = from;
      while (span + 1 < starts.length && starts[span + 1] <= time) {
        span++;
      }
      return span;
    }
  }

  /** By the rules, since an upgrade can give a name new ones. There is room for every zone. */
  private static final LoadingCache<ZoneRules, ZoneOffsets> SHARED =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(1_000).build(ZoneOffsets::new);

  private final ZoneRules rules;
  private final Spans instants;
  private final Spans clocks;

  static ZoneOffsets of(String zone) {
    return SHARED.get(ZoneId.of(zone).getRules());
  }

  private ZoneOffsets(ZoneRules rules) {
    this.rules = rules;
    List<ZoneOffsetTransition> changes =
        Stream.iterate(
                rules.nextTransition(FIRST),
                change -> change != null && change.getInstant().isBefore(LAST),
                change -> rules.nextTransition(change.getInstant()))
            .toList();
    instants = spans(changes, change -> DateTimes.micros(change.getInstant()), this::ruleAtInstant);
    clocks =
        spans(
            changes,
            change ->
                DateTimes.micros(change.getInstant())
                    + Math.max(micros(change.getOffsetBefore()), micros(change.getOffsetAfter())),
            this::ruleAtClock);
  }

  /** They reach from the first year to the last, even in a zone that no longer changes. */
  private static Spans spans(
      List<ZoneOffsetTransition> changes,
      ToLongFunction<ZoneOffsetTransition> start,
      LongUnaryOperator offset) {
    long first = DateTimes.micros(FIRST.plus(MARGIN));
    long last = DateTimes.micros(LAST.minus(MARGIN));
    long[] starts =
        LongStream.concat(
                LongStream.of(first, last),
                changes.stream().mapToLong(start).filter(time -> time > first && time < last))
            .sorted()
            .toArray();
    return new Spans(starts, LongStream.of(starts).map(offset).toArray());
  }

  long atInstant(long instant) {
    return instants.covers(instant) ? instants.offsetAt(instant) : ruleAtInstant(instant);
  }

  /** In a skipped or a repeated hour, this is the offset from before the change. */
  long atClock(long clock) {
    return clocks.covers(clock) ? clocks.offsetAt(clock) : ruleAtClock(clock);
  }

  private long ruleAtInstant(long instant) {
    return micros(rules.getOffset(Instant.ofEpochSecond(Math.floorDiv(instant, DateTimes.SECOND))));
  }

  private long ruleAtClock(long clock) {
    return micros(
        rules.getOffset(
            LocalDateTime.ofEpochSecond(
                Math.floorDiv(clock, DateTimes.SECOND), 0, ZoneOffset.UTC)));
  }

  private static long micros(ZoneOffset offset) {
    return offset.getTotalSeconds() * DateTimes.SECOND;
  }
}
