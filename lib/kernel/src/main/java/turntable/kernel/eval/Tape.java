package turntable.kernel.eval;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import turntable.kernel.vector.Vector;
import turntable.kernel.vector.Vectors;
import turntable.sql.type.DrawLog;
import turntable.sql.type.Environment;
import turntable.sql.type.SequenceRef;

/**
 * Keeps what calls with an effect gave for a batch that then failed. Its rows can so be computed
 * again in parts, in their order, and none draws twice. For one thread at a time.
 */
public final class Tape {
  private static final ScopedValue<Tape> CURRENT = ScopedValue.newInstance();

  /** One call's results that no finished part has used. */
  private static final class Track {
    final List<Vector> results = new ArrayList<>();
    int size;
    int finished;
    int played;
  }

  /** One call of nextval. A batch that reaches the sequence's end keeps what it got till then. */
  private static final class Draws {
    final DrawLog log = new DrawLog();
    Map<Long, Long> finished = Map.of();
  }

  private final IdentityHashMap<Object, Track> tracks = new IdentityHashMap<>(2);
  private final IdentityHashMap<Object, Draws> draws = new IdentityHashMap<>(2);

  /** Computes the next rows. If that throws, the next attempt must start with the same row. */
  public <T> T attempt(Supplier<T> part) {
    tracks.values().forEach(track -> track.played = track.finished);
    draws.values().forEach(call -> call.log.goTo(call.finished));
    T result = ScopedValue.where(CURRENT, this).call(part::get);
    tracks.values().forEach(track -> track.finished = track.played);
    tracks.values().removeIf(track -> track.finished == track.size);
    draws.values().forEach(call -> call.finished = call.log.mark());
    return result;
  }

  static SequenceRef.Drawn draw(Object call, SequenceRef sequence, int count, Environment source) {
    return CURRENT.isBound()
        ? CURRENT
            .get()
            .draws
            .computeIfAbsent(call, _ -> new Draws())
            .log
            .take(sequence, count, source)
        : source.takeFromSequence(sequence, count);
  }

  /** A call's results for so many rows. {@code compute} gives those from a row on. */
  static Vector through(Object call, int rows, IntFunction<Vector> compute) {
    if (!CURRENT.isBound()) {
      return compute.apply(0);
    }
    Track track = CURRENT.get().tracks.computeIfAbsent(call, _ -> new Track());
    int known = Math.min(rows, track.size - track.played);
    Vector results = null;
    if (known < rows) {
      results = compute.apply(known);
      track.results.add(results);
      track.size += rows - known;
    }
    if (known > 0) {
      Vector all = Vectors.concat(track.results);
      track.results.clear();
      track.results.add(all);
      results = Vectors.slice(all, track.played, rows);
    }
    track.played += rows;
    return requireNonNull(results);
  }
}
