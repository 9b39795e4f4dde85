package turntable.control.backup;

import static java.util.Objects.requireNonNull;

import java.time.Instant;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Earlier;
import turntable.catalog.protocol.AppliedBatch;
import turntable.catalog.state.TimeSearch;
import turntable.control.backup.Archive.BaseName;
import turntable.control.backup.Archive.Head;
import turntable.control.backup.Archive.Segment;
import turntable.control.backup.Timeline.Span;

/**
 * Finds a time in a backup's log by the rule of {@code turntable.as_of}, since the clock may have
 * been wrong. It is used once.
 */
final class TimeFinder {
  /** The commands after the base and through the position come before the time, whatever theirs. */
  record Place(BaseName base, long position) {}

  private final Archive archive;
  private final Timeline timeline;
  private final long until;
  private final TimeSearch search;
  private final List<Fall> falls;

  /** A forced recovery uses positions again, so the search gets steps, which only rise. */
  private final NavigableMap<Long, BaseName> basesByStep = new TreeMap<>();

  /** The last step so far and its time, which the search has yet to get. */
  private long step;

  private long millis;

  /** The time before a gap in which the clock fell, until the clock has passed it again. */
  private long fellFrom = Long.MAX_VALUE;

  TimeFinder(Archive archive, Timeline timeline, long until) {
    this.archive = archive;
    this.timeline = timeline;
    this.until = until;
    search = new TimeSearch(until, 0);
    falls = Fall.allIn(archive);
  }

  /**
   * Gives the log's end for a time that has not come. Throws IllegalArgumentException for one that
   * is too early, or came twice.
   */
  Place find() {
    List<BaseName> bases = timeline.bases();
    if (bases.getFirst().millis() > until) {
      // The time may well have been before the backup, whatever a wrong clock showed later.
      search.take(until - 1, 0);
    }
    for (int i = 0; i < bases.size(); i++) {
      pass(bases.get(i), i + 1 < bases.size() ? bases.get(i + 1) : null);
    }
    search.take(millis, step);
    Head head = timeline.last().orElseThrow().head();
    if (head != null && until > fellFrom && until <= head.millis()) {
      throw inHiddenGap();
    }
    Earlier found =
        search.result(
            head != null && head.position() >= placeOf(step).position() ? head.millis() : millis);
    if (found.repeated()) {
      throw new IllegalArgumentException(
          "the backup in %s has that time more than once, since the clock was set back; give a commit's committed_at"
              .formatted(archive));
    }
    if (found.position() == 0 && !found.future()) {
      throw new IllegalArgumentException(
          "the backup in %s begins at %s"
              .formatted(archive, Instant.ofEpochMilli(bases.getFirst().millis())));
    }
    return placeOf(found.future() ? step : found.position());
  }

  private IllegalArgumentException inHiddenGap() {
    return new IllegalArgumentException(
        "the backup in %s has a gap after %s, in which the clock was set back; give an earlier time, or a later commit's committed_at"
            .formatted(archive, Instant.ofEpochMilli(fellFrom)));
  }

  private Place placeOf(long at) {
    Map.Entry<Long, BaseName> start = requireNonNull(basesByStep.floorEntry(at));
    return new Place(start.getValue(), start.getValue().position() + at - start.getKey());
  }

  private void take(long time, long at) {
    if (time > fellFrom) {
      if (until > fellFrom && until < time) {
        throw inHiddenGap();
      }
      fellFrom = Long.MAX_VALUE;
    }
    long next = Fall.timeAfter(millis, time);
    if (next != millis && step > 0) {
      search.take(millis, step);
    }
    millis = next;
    step = at;
  }

  /** Takes the log from one base to the next, or to its end. */
  private void pass(BaseName base, @Nullable BaseName next) {
    basesByStep.put(step + 1, base);
    take(base.millis() - 1, step + 1);
    List<Span> spans = timeline.from(base);
    Head beforeGap = next == null ? null : timeline.headBeforeGap(base, next);
    if (mayHold(base, next, beforeGap)) {
      long end = next == null || beforeGap != null ? Long.MAX_VALUE : next.position();
      spans.forEach(span -> read(span.run(), Math.min(end, span.handedOverAt())));
    }
    if (beforeGap != null && timeline.vouchesForItsTime(spans.getLast())) {
      take(Math.max(millis, beforeGap.millis()), step);
    } else if (beforeGap != null) {
      fellFrom = beforeGap.millis();
    }
  }

  private boolean mayHold(BaseName base, @Nullable BaseName next, @Nullable Head beforeGap) {
    Head last = timeline.from(base).getLast().head();
    if ((next != null && Fall.isBetween(base.millis(), next.millis()))
        || (last != null && next == null && Fall.isBetween(base.millis(), last.millis()))) {
      // An earlier release left no notes.
      return true;
    }
    LongStream.Builder times = LongStream.builder();
    times.add(base.millis() - 1).add(next == null ? Long.MAX_VALUE : next.millis() - 1);
    if (beforeGap != null) {
      times.add(beforeGap.millis());
    }
    falls.stream()
        .filter(fall -> fall.follows(base) && (next == null || !fall.follows(next)))
        .forEach(fall -> times.add(fall.fromMillis()).add(fall.toMillis()));
    var range = times.build().summaryStatistics();
    return range.getMin() <= until && until <= range.getMax();
  }

  /** Damage is left for the replay, which may not come to it. */
  private void read(String run, long end) {
    long position = placeOf(step).position();
    Iterator<Supplier<Segment>> segments = archive.segmentsAfter(run, position);
    while (position < end && segments.hasNext()) {
      for (AppliedBatch batch :
          Archive.ifSound(segments.next()).map(Segment::batches).orElse(List.of())) {
        if (batch.last() > position && position < end) {
          take(batch.timeMillis(), step + batch.last() - position);
          position = batch.last();
        }
      }
    }
  }
}
