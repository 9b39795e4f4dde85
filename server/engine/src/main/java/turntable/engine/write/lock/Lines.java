package turntable.engine.write.lock;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.engine.write.rows.RowKey;
import turntable.net.Deadline;

/**
 * The order of those who wait in no key's queue: for a claim to end, with a claim of their own, or
 * for a row that a claim was waiting for before them. Once their obstacle has gone, each goes on
 * when those who began to wait earlier have their locks or wait again. The guard of the table's
 * {@link Locks} covers it.
 */
final class Lines {
  private static final long NEWCOMER = Long.MAX_VALUE;

  /**
   * One request's waits. It must be closed once that has its lock, is in a queue, or has failed.
   */
  final class Visit implements AutoCloseable {
    private final Places.Place place;

    /** Given at its first wait. */
    private long number = NEWCOMER;

    private @Nullable CompletableFuture<Void> movedOn;
    private @Nullable CompletableFuture<Void> obstacle;

    private Visit(Places.Place place) {
      this.place = place;
    }

    /** The caller then heeds the {@link #earlierTurns}, and looks for its obstacle again. */
    void await(CompletableFuture<Void> gone, Holder blocker, Waiting waiting) {
      standBehind(gone);
      Deadline longWait = Deadline.after(Duration.ofNanos(Lock.LONG_TURN_NANOS));
      locks.await(place.holder(), gone, new Behind(locks, place.holder(), gone, blocker), waiting);
      // After a flip the fence would turn one after another away, and they would race.
      if (longWait.passed() && !locks.hasJustPassedFence() && leadsOthers()) {
        locks.requireCurrent();
      }
    }

    private boolean leadsOthers() {
      try (var _ = locks.guard.hold()) {
        return visits.size() > 1 && earlierTurns() == null;
      }
    }

    /** Without waiting, takes the first place behind an obstacle. False if another has that. */
    boolean startLine(CompletableFuture<Void> gone) {
      return standBehind(gone) == 1;
    }

    /** Lets the next go, and returns how many now stand there. */
    private int standBehind(CompletableFuture<Void> gone) {
      CompletableFuture<Void> left = movedOn;
      try (var _ = locks.guard.hold()) {
        if (number == NEWCOMER) {
          number = ++lastNumber;
          visits.put(number, this);
          byKey.computeIfAbsent(place.key(), _ -> new TreeMap<>()).put(number, this);
        }
        leaveObstacle();
        obstacle = gone;
        movedOn = new CompletableFuture<>();
        locks.places().take(place.session(), place.key(), place.mode());
        locks.seniority().noteBack(place.session(), place.key());
        return lengths.merge(gone, 1, Integer::sum);
      } finally {
        if (left != null) {
          left.complete(null);
        }
      }
    }

    private void leaveObstacle() {
      lengths.computeIfPresent(obstacle, (_, length) -> length == 1 ? null : length - 1);
    }

    /**
     * For one who has the guard. Completes once the last before it whose obstacle has just gone has
     * gone on. Null if there is none. Requests for different keys need no order.
     */
    @Nullable CompletableFuture<Void> earlierTurns() {
      if (visits.isEmpty()) {
        return null;
      }
      CompletableFuture<Void> alike = lastWokenAmong(byKey.get(place.key()));
      // Most newcomers want none of a claim's rows.
      return alike != null || (number == NEWCOMER && !locks.places().has(place.session()))
          ? alike
          : lastWokenAmong(place.key() == null ? visits : byKey.get(null));
    }

    private @Nullable CompletableFuture<Void> lastWokenAmong(
        @Nullable NavigableMap<Long, Visit> some) {
      return some == null
          ? null
          : some.headMap(number, false).reversed().values().stream()
              .filter(other -> requireNonNull(other.obstacle).isDone())
              .findFirst()
              .map(other -> other.movedOn)
              .orElse(null);
    }

    /** The wait is short, as nothing is in the way of those others. */
    void standBack(CompletableFuture<Void> earlierTurns, Waiting waiting) {
      locks.await(
          place.holder(), earlierTurns, () -> new Waiting.Blockers(List.of(), List.of()), waiting);
    }

    @Override
    public void close() {
      if (movedOn != null) {
        try (var _ = locks.guard.hold()) {
          leaveObstacle();
          visits.remove(number);
          requireNonNull(byKey.get(place.key())).remove(number);
          byKey.remove(place.key(), Map.of());
        }
        movedOn.complete(null);
      }
    }
  }

  /** {@code gone} belongs to one of the blocker's claims or holds. */
  private record Behind(Locks locks, Holder waiter, CompletableFuture<Void> gone, Holder blocker)
      implements Waiting.Cause {
    @Override
    public Waiting.Blockers blockers() {
      return new Waiting.Blockers(gone.isDone() ? List.of() : List.of(blocker), List.of());
    }

    @Override
    public List<Integer> stepsOf(Holder blocker) {
      return Stream.concat(
              locks.claims().stepEndingWith(gone),
              locks.stepsHolding(blocker, hold -> hold.endsWith(gone)).stream())
          .toList();
    }

    @Override
    public boolean followsLoss(boolean strayed) {
      return locks.hasLostLocks(waiter, strayed);
    }
  }

  private final Locks locks;
  private final NavigableMap<Long, Visit> visits = new TreeMap<>();

  /** Claims are under null. */
  private final Map<@Nullable RowKey, NavigableMap<Long, Visit>> byKey = new HashMap<>(0);

  /** How many stand behind each obstacle. */
  private final IdentityHashMap<CompletableFuture<Void>, Integer> lengths =
      new IdentityHashMap<>(0);

  private long lastNumber;

  Lines(Locks locks) {
    this.locks = locks;
  }

  Visit visit(Places.Place place) {
    return new Visit(place);
  }

  /** Whether a line stands behind that obstacle. The caller has the guard. */
  boolean isAwaited(CompletableFuture<Void> gone) {
    return lengths.containsKey(gone);
  }

  boolean isEmpty() {
    return visits.isEmpty();
  }

  Stream<Places.Place> places() {
    return visits.values().stream().map(visit -> visit.place);
  }
}
