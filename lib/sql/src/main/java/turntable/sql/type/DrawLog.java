package turntable.sql.type;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.type.SequenceRef.Drawn;

/**
 * The values that some work has drawn from sequences, in their order. Work that fails has mostly
 * drawn for rows that PostgreSQL would never have reached. It then goes back to a mark, and takes
 * the same values again as far as it needs them. Those that stay ahead can be given back.
 *
 * <p>Safe for several threads.
 */
public final class DrawLog {
  /** Only other sessions' draws end a run, so few statements have more. The oldest then go. */
  private static final int MAX_RUNS = 10_000;

  /** Consecutive values. {@code turn} is the catalog's, or 0 if they cannot be given back. */
  public record Run(long sequenceId, Drawn values, long turn) {
    boolean leadsTo(Run next) {
      return turn == next.turn && values.leadsTo(next.values);
    }

    Run with(Drawn other) {
      return new Run(sequenceId, other, turn);
    }
  }

  /** One sequence's runs, each under the number of values before it. */
  private static final class Track {
    final NavigableMap<Long, Run> runs = new TreeMap<>();
    long size;
    long taken;
    long kept;
    @Nullable Long before;
  }

  /** From here on the draws were of this sequence, of which {@code before} values were taken. */
  private record Change(long sequenceId, long before) {}

  private final Map<Long, Track> tracks = new HashMap<>(0);
  private final Deque<Change> changes = new ArrayDeque<>(0);

  private boolean whole = true;

  /** Notes values that are new, and taken. Any that were ahead then count as taken too. */
  public synchronized void add(Run run) {
    Track track = tracks.computeIfAbsent(run.sequenceId(), _ -> new Track());
    changeTo(run.sequenceId(), track.size);
    Map.Entry<Long, Run> last = track.runs.lastEntry();
    if (last != null && last.getValue().leadsTo(run)) {
      track.runs.put(last.getKey(), run.with(last.getValue().values().plus(run.values())));
    } else {
      track.runs.put(track.size, run);
    }
    track.size += run.values().count();
    track.taken = track.size;
    if (track.runs.size() > MAX_RUNS) {
      track.runs.pollFirstEntry();
      whole = false;
    }
  }

  /** Notes which sequence is the {@link #latest}, as some draws are never added. */
  public synchronized void noteLatest(long sequenceId) {
    changeTo(sequenceId, takenOf(sequenceId) - 1);
  }

  private void changeTo(long sequenceId, long before) {
    if (changes.isEmpty() || latest() != sequenceId || before < changes.getLast().before()) {
      changes.add(new Change(sequenceId, before));
    }
    if (changes.size() > MAX_RUNS) {
      changes.removeFirst();
    }
  }

  /** The sequence of the last value that has not been removed, or 0 if it knows of none. */
  public synchronized long latest() {
    return changes.isEmpty() ? 0 : changes.getLast().sequenceId();
  }

  private long takenOf(long sequenceId) {
    Track track = tracks.get(sequenceId);
    return track == null ? 0 : track.taken;
  }

  /** Notes the {@link #last} value for when none is taken, unless the sequence has runs by now. */
  public synchronized void startAfter(long sequenceId, @Nullable Long value) {
    tracks.computeIfAbsent(
        sequenceId,
        _ -> {
          Track track = new Track();
          track.before = value;
          return track;
        });
  }

  /** Up to so many of the values that are ahead. */
  public synchronized Drawn take(long sequenceId, int count) {
    Track track = tracks.get(sequenceId);
    Map.Entry<Long, Run> run = track == null ? null : track.runs.floorEntry(track.taken);
    if (track == null || run == null) {
      return Drawn.NONE;
    }
    Drawn values = run.getValue().values().after((int) (track.taken - run.getKey())).upTo(count);
    if (values.count() > 0) {
      changeTo(sequenceId, track.taken);
    }
    track.taken += values.count();
    return values;
  }

  /** As {@link #take(long, int)}, for a second run, which fails if none is left. */
  public Drawn takeAgain(long sequenceId, int count) {
    Drawn values = take(sequenceId, count);
    if (values.count() == 0) {
      throw new SqlException(SqlState.INTERNAL_ERROR, "a second run needs more values");
    }
    return values;
  }

  /** How many values of each sequence are taken. */
  public synchronized Map<Long, Long> mark() {
    Map<Long, Long> mark = new HashMap<>();
    tracks.forEach((id, track) -> mark.put(id, track.taken));
    return mark;
  }

  /** Makes so many values of each sequence the taken ones, as far as it has them. */
  public synchronized void goTo(Map<Long, Long> mark) {
    tracks.forEach((id, track) -> goTo(track, mark.getOrDefault(id, 0L)));
  }

  /** Puts the last values that were taken of a sequence ahead again. */
  public synchronized void putBack(long sequenceId, long count) {
    Track track = tracks.get(sequenceId);
    if (track != null) {
      goTo(track, track.taken - count);
    }
  }

  /** From now on it never goes back before this mark, as those values may have been seen. */
  public synchronized void keepUpTo(Map<Long, Long> mark) {
    tracks.forEach(
        (id, track) -> track.kept = Math.clamp(mark.getOrDefault(id, 0L), track.kept, track.taken));
  }

  private static void goTo(Track track, long taken) {
    long first = track.runs.isEmpty() ? 0 : track.runs.firstKey();
    track.taken = Math.clamp(taken, Math.max(first, track.kept), track.size);
  }

  public synchronized void forget(long sequenceId) {
    tracks.remove(sequenceId);
  }

  /** All its values, or null if it has lost the first. */
  public synchronized @Nullable List<Run> runs() {
    return whole
        ? tracks.values().stream().flatMap(track -> track.runs.values().stream()).toList()
        : null;
  }

  /** Whether it still has its first values, and has any. */
  public synchronized boolean isWorthRetracing() {
    return whole && tracks.values().stream().anyMatch(track -> track.size > 0);
  }

  /** The last value that is taken of a sequence. */
  public synchronized @Nullable Long last(long sequenceId) {
    Track track = tracks.get(sequenceId);
    if (track == null) {
      return null;
    }
    Map.Entry<Long, Run> run = track.runs.lowerEntry(track.taken);
    if (run == null) {
      return track.before;
    }
    return run.getValue().values().value((int) (track.taken - run.getKey() - 1));
  }

  /**
   * Forgets the values that are ahead. It returns only the last run of each sequence, since others
   * have drawn after any earlier one.
   */
  public synchronized List<Run> removeAhead() {
    changes.removeIf(change -> change.before() >= takenOf(change.sequenceId()));
    return tracks.values().stream()
        .filter(track -> track.taken < track.size)
        .map(DrawLog::removeAhead)
        .toList();
  }

  private static Run removeAhead(Track track) {
    Map.Entry<Long, Run> last = requireNonNull(track.runs.lastEntry());
    Drawn unused = last.getValue().values().after((int) Math.max(0, track.taken - last.getKey()));
    track.runs.tailMap(track.taken, true).clear();
    Map.Entry<Long, Run> cut = track.runs.lastEntry();
    if (cut != null) {
      Run run = cut.getValue();
      track.runs.put(cut.getKey(), run.with(run.values().upTo((int) (track.taken - cut.getKey()))));
    }
    track.size = track.taken;
    return last.getValue().with(unused);
  }

  /** Takes the values that are ahead, or else new ones from {@code source}. */
  public Drawn take(SequenceRef sequence, int count, Environment source) {
    Drawn values = take(sequence.id(), count);
    if (values.count() == 0) {
      values = source.takeFromSequence(sequence, count);
      add(new Run(sequence.id(), values, 0));
    }
    return values;
  }
}
