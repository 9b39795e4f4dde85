package turntable.engine.write.lock;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.engine.write.rows.Layout;
import turntable.engine.write.rows.RowKey;
import turntable.engineapi.EngineProtocol;
import turntable.engineapi.LockMode;
import turntable.net.Deadline;

/**
 * The order in which sessions stood in the queues of a table's last writer. Each must ask again,
 * and those behind it, and newcomers, stay out of the queue until it has or its time is up.
 */
public final class Places {
  /** The mode of a place for a claim. It has no conflict with those of the table. */
  static final LockMode CLAIM = LockMode.CHANGE_KEY;

  private static final int NEWCOMER = Integer.MAX_VALUE;

  /**
   * @param key null for the table's own lock, and for a claim
   * @param until null unless it has been kept before. Further flips do not give it more time.
   */
  record Place(
      int session, Holder holder, @Nullable RowKey key, LockMode mode, @Nullable Deadline until) {
    Place(int session, Holder holder, @Nullable RowKey key, LockMode mode) {
      this(session, holder, key, mode, null);
    }

    boolean isForRows() {
      return key != null || mode == CLAIM;
    }

    static Place of(EngineProtocol.Place given, Layout layout) {
      byte[] key = given.key();
      return new Place(
          given.session(),
          new Holder(given.transaction(), given.caller()),
          key == null ? null : LockedKeys.decode(key, layout).keySet().iterator().next(),
          given.mode(),
          Deadline.after(Duration.ofNanos(given.nanosLeft())));
    }

    EngineProtocol.Place toGive() {
      return new EngineProtocol.Place(
          session,
          holder.transaction,
          holder.caller,
          key == null ? null : LockedKeys.encode(Map.of(key, mode)),
          mode,
          requireNonNull(until).remainingNanos());
    }
  }

  record Kept(Place place, int number, CompletableFuture<Void> gone) {}

  private final Map<@Nullable RowKey, List<Kept>> byKey = new HashMap<>(0);
  private volatile boolean any;
  private int lastNumber;

  /** Takes over those that a writer has handed on. */
  public void keep(List<EngineProtocol.Place> places, Layout layout, Duration time) {
    keep(places.stream().map(place -> Place.of(place, layout)).toList(), time);
  }

  synchronized void keep(List<Place> places, Duration time) {
    for (Place place : places) {
      Deadline until = place.until() == null ? Deadline.after(time) : place.until().atMost(time);
      byKey
          .computeIfAbsent(place.key(), _ -> new ArrayList<>())
          .add(
              new Kept(
                  new Place(place.session(), place.holder(), place.key(), place.mode(), until),
                  ++lastNumber,
                  new CompletableFuture<>()));
      any = true;
    }
  }

  /** The nearest place that the session must not pass, or null. */
  @Nullable Kept ahead(int session, @Nullable RowKey key, LockMode mode) {
    if (!any) {
      return null;
    }
    synchronized (this) {
      List<Kept> claims =
          byKey.getOrDefault(null, List.of()).stream()
              .filter(kept -> kept.place().isForRows())
              .toList();
      // A large write that has gone over to chunks keeps the place of its claim.
      int ofClaim = key == null ? NEWCOMER : firstOf(session, claims.stream());
      Kept nearest = null;
      for (Kept kept : byKey.getOrDefault(key, List.of())) {
        if (kept.place().session() == session || kept.number() > ofClaim) {
          break;
        }
        if (kept.place().mode().blocks(mode)) {
          nearest = kept;
        }
      }
      if (nearest != null || (key == null ? mode != CLAIM : claims.isEmpty())) {
        return nearest;
      }
      // A place does not say which rows its claim has, and most newcomers want none of them.
      int own = firstOf(session, forRows());
      return key != null && own == NEWCOMER
          ? null
          : (key == null ? forRows() : claims.stream())
              .filter(kept -> kept.number() < own)
              .max(Comparator.comparingInt(Kept::number))
              .orElse(null);
    }
  }

  private Stream<Kept> forRows() {
    return byKey.values().stream().flatMap(List::stream).filter(kept -> kept.place().isForRows());
  }

  private static int firstOf(int session, Stream<Kept> places) {
    return places
        .filter(kept -> kept.place().session() == session)
        .mapToInt(Kept::number)
        .min()
        .orElse(NEWCOMER);
  }

  /** For a session that now has the lock, or stands in its queue. */
  void take(int session, @Nullable RowKey key, LockMode mode) {
    if (any) {
      synchronized (this) {
        remove(
            key,
            kept ->
                kept.place().session() == session
                    && (key != null || (kept.place().mode() == CLAIM) == (mode == CLAIM)));
        if (key != null) {
          take(session, null, CLAIM);
        }
      }
    }
  }

  /**
   * For a piece, which joins no queue by itself: waits until those before the session's places have
   * come.
   */
  public void awaitEarlierThan(int session) {
    for (Place place : of(session)) {
      for (Kept kept; (kept = ahead(session, place.key(), place.mode())) != null; ) {
        kept.gone().join();
      }
    }
  }

  public void takeAll(int session) {
    of(session).forEach(place -> take(session, place.key(), place.mode()));
  }

  boolean has(int session) {
    return !of(session).isEmpty();
  }

  private List<Place> of(int session) {
    if (!any) {
      return List.of();
    }
    synchronized (this) {
      return byKey.values().stream()
          .flatMap(List::stream)
          .map(Kept::place)
          .filter(place -> place.session() == session)
          .toList();
    }
  }

  public void expire() {
    removeIf(kept -> requireNonNull(kept.place().until()).passed());
  }

  /** Gives up all that are left, in their order. */
  synchronized List<Place> handOver() {
    List<Place> left =
        byKey.values().stream()
            .flatMap(List::stream)
            .sorted(Comparator.comparingInt(Kept::number))
            .map(Kept::place)
            .toList();
    removeIf(_ -> true);
    return left;
  }

  private void removeIf(Predicate<Kept> which) {
    if (any) {
      synchronized (this) {
        new ArrayList<>(byKey.keySet()).forEach(key -> remove(key, which));
      }
    }
  }

  private void remove(@Nullable RowKey key, Predicate<Kept> which) {
    List<Kept> queue = byKey.get(key);
    if (queue != null) {
      List<Kept> gone = queue.stream().filter(which).toList();
      queue.removeAll(gone);
      if (queue.isEmpty()) {
        byKey.remove(key);
        any = !byKey.isEmpty();
      }
      gone.forEach(kept -> kept.gone().complete(null));
    }
  }
}
