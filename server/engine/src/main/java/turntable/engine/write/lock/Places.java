package turntable.engine.write.lock;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import turntable.engine.write.Layout;
import turntable.engineapi.EngineProtocol;
import turntable.engineapi.LockMode;
import turntable.net.Deadline;

/**
 * The order in which sessions stood in the queues of a table's last writer. Each must ask again,
 * and those behind it, and newcomers, stay out of the queue until it has or its time is up.
 */
public final class Places {
  /** {@code key} is null for the table's own lock. */
  record Place(int session, Holder holder, @Nullable RowKey key, LockMode mode) {
    static Place of(EngineProtocol.Place given, Layout layout) {
      byte[] key = given.key();
      return new Place(
          given.session(),
          new Holder(given.transaction(), given.caller()),
          key == null ? null : LockedKeys.decode(key, layout).keySet().iterator().next(),
          given.mode());
    }

    EngineProtocol.Place toGive() {
      return new EngineProtocol.Place(
          session,
          holder.transaction,
          holder.caller,
          key == null ? null : LockedKeys.encode(Map.of(key, mode)),
          mode);
    }
  }

  record Kept(Place place, Deadline until, CompletableFuture<Void> gone) {}

  private final Map<@Nullable RowKey, List<Kept>> byKey = new HashMap<>(0);
  private volatile boolean any;

  /** Takes over those that a writer has handed on. */
  public void keep(List<EngineProtocol.Place> places, Layout layout, Duration time) {
    keep(places.stream().map(place -> Place.of(place, layout)).toList(), time);
  }

  synchronized void keep(List<Place> places, Duration time) {
    Deadline until = Deadline.after(time);
    for (Place place : places) {
      byKey
          .computeIfAbsent(place.key(), _ -> new ArrayList<>())
          .add(new Kept(place, until, new CompletableFuture<>()));
      any = true;
    }
  }

  /** The nearest place that the session must not pass, or null. */
  @Nullable Kept ahead(int session, @Nullable RowKey key, LockMode mode) {
    if (!any) {
      return null;
    }
    synchronized (this) {
      Kept nearest = null;
      for (Kept kept : byKey.getOrDefault(key, List.of())) {
        if (kept.place().session() == session) {
          break;
        }
        if (kept.place().mode().blocks(mode)) {
          nearest = kept;
        }
      }
      return nearest;
    }
  }

  /** For a session that now has the lock, or stands in its queue. */
  void take(int session, @Nullable RowKey key) {
    if (any) {
      synchronized (this) {
        remove(key, kept -> kept.place().session() == session);
      }
    }
  }

  public void expire() {
    removeIf(kept -> kept.until().passed());
  }

  /** Gives up all that are left, in their order. */
  synchronized List<Place> handOver() {
    List<Place> left = byKey.values().stream().flatMap(List::stream).map(Kept::place).toList();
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
