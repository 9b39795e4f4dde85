package turntable.engine.write.lock;

import java.time.Duration;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.engine.write.rows.RowKey;
import turntable.net.Deadline;

/**
 * The order of those who wait in no key's queue: for a claim to end, or with a claim of their own.
 * Once their obstacle has gone, each goes on when the one before it has its lock or waits again.
 * The guard of the table's {@link Locks} covers it.
 */
final class Lines {
  /** Those who wait for one obstacle. Requests for different keys need no order. */
  private static final class Line {
    private final Map<RowKey, CompletableFuture<Void>> lastForKey = new HashMap<>();
    private CompletableFuture<Void> lastClaim;

    Line(CompletableFuture<Void> gone) {
      lastClaim = gone;
    }

    /** Returns the newcomer's turn. A null key stands for a claim. */
    CompletableFuture<Void> join(@Nullable RowKey key, CompletableFuture<Void> movedOn) {
      if (key != null) {
        CompletableFuture<Void> turn = lastForKey.getOrDefault(key, lastClaim);
        lastForKey.put(key, CompletableFuture.allOf(turn, movedOn));
        return turn;
      }
      CompletableFuture<Void> turn =
          lastForKey.isEmpty()
              ? lastClaim
              : CompletableFuture.allOf(lastForKey.values().toArray(CompletableFuture[]::new));
      lastForKey.clear();
      lastClaim = CompletableFuture.allOf(turn, movedOn);
      return turn;
    }
  }

  /**
   * One request's waits. It must be closed once that has its lock, is in a queue, or has failed.
   */
  final class Visit implements AutoCloseable {
    private final Places.Place place;
    private @Nullable CompletableFuture<Void> movedOn;
    private @Nullable CompletableFuture<Void> obstacle;

    /** A claim that has been announced must not stand back for those that its withdrawal wakes. */
    private boolean hadTurn;

    private Visit(Places.Place place) {
      this.place = place;
    }

    /** It may return early, so the caller looks for its obstacle again. */
    @SuppressWarnings("ReferenceEquality")
    void await(CompletableFuture<Void> gone, Holder blocker, Waiting waiting) {
      CompletableFuture<Void> left = movedOn;
      CompletableFuture<Void> earlier;
      CompletableFuture<Void> turn = gone;
      try (var _ = locks.guard.hold()) {
        earlier = earlierTurns();
        if (earlier == null) {
          movedOn = new CompletableFuture<>();
          obstacle = gone;
          visits.add(this);
          byObstacle.keySet().removeIf(each -> each != gone && each.isDone());
          turn = byObstacle.computeIfAbsent(gone, Line::new).join(place.key(), movedOn);
          locks.places().take(place.session(), place.key(), place.mode());
        }
      }
      if (earlier != null) {
        standBack(earlier, waiting);
        return;
      }
      if (left != null) {
        left.complete(null);
      }
      Deadline longWait = Deadline.after(Duration.ofNanos(Lock.LONG_TURN_NANOS));
      locks.await(
          place.holder(),
          turn,
          () -> new Waiting.Blockers(gone.isDone() ? List.of() : List.of(blocker), List.of()),
          waiting);
      // After a flip the fence would turn one after another away, and they would race.
      if (turn == gone && longWait.passed() && hasOthers()) {
        locks.requireCurrent();
      }
    }

    /**
     * For a newcomer, which has the guard. Completes once those whose wait for its key, or for a
     * claim, has just ended have gone on. Null if there are none.
     */
    @Nullable CompletableFuture<Void> earlierTurns() {
      if (hadTurn || movedOn != null || visits.isEmpty()) {
        return null;
      }
      CompletableFuture<Void> last = null;
      for (Visit other : visits) {
        if (Objects.equals(place.key(), other.place.key())
            && other.obstacle != null
            && other.obstacle.isDone()) {
          last = other.movedOn;
        }
      }
      return last;
    }

    /** The wait is short, as nothing is in the way of those others. */
    void standBack(CompletableFuture<Void> earlierTurns, Waiting waiting) {
      locks.await(
          place.holder(), earlierTurns, () -> new Waiting.Blockers(List.of(), List.of()), waiting);
    }

    @Override
    public void close() {
      moveOn();
    }

    /** Lets the next go. It may yet wait again. */
    void moveOn() {
      hadTurn = true;
      if (movedOn != null) {
        try (var _ = locks.guard.hold()) {
          visits.remove(this);
          if (visits.isEmpty()) {
            byObstacle.clear();
          }
        }
        movedOn.complete(null);
        movedOn = null;
      }
    }
  }

  private final Locks locks;
  private final Set<Visit> visits = new LinkedHashSet<>();
  private final IdentityHashMap<CompletableFuture<Void>, Line> byObstacle =
      new IdentityHashMap<>(0);

  Lines(Locks locks) {
    this.locks = locks;
  }

  Visit visit(Places.Place place) {
    return new Visit(place);
  }

  private boolean hasOthers() {
    try (var _ = locks.guard.hold()) {
      return visits.size() > 1;
    }
  }

  Stream<Places.Place> places() {
    return visits.stream().map(visit -> visit.place);
  }
}
