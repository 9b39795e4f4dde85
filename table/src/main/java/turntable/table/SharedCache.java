package turntable.table;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.net.Transport;

/** One memory budget for everything that a node remembers of its tables. */
final class SharedCache {
  /** What an entry costs besides its value: its key, and the cache's own nodes. */
  private static final int ENTRY_BYTES = 130;

  private final Cache<Object, Weighed> entries;
  private final ConcurrentMap<Object, CompletableFuture<Boolean>> loading =
      new ConcurrentHashMap<>();

  SharedCache(long bytes) {
    // Waking another thread for upkeep would cost a reader more than doing it.
    entries =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(bytes)
            .weigher((Object _, Weighed value) ->
                Math.clamp(ENTRY_BYTES + value.weight(), 0, Integer.MAX_VALUE))
            .build();
  }

  <T extends Weighed> @Nullable T peek(Object key, Class<T> type) {
    return type.cast(entries.getIfPresent(key));
  }

  /**
   * The cached value, or a loaded one. Callers that miss together share one load, and block no one
   * else.
   */
  <T extends Weighed> T get(Object key, Class<T> type, Supplier<T> load) {
    T cached = peek(key, type);
    if (cached != null) {
      return cached;
    }
    return inTurn(
        key,
        () -> Optional.ofNullable(peek(key, type)),
        () -> type.cast(entries.asMap().merge(key, load.get(), (first, _) -> first)));
  }

  /**
   * Runs one load at a time for each key, and only while what is wanted is still lacking. Those who
   * wait on a load that fails, fail with it.
   */
  private <T> T inTurn(Object key, Supplier<Optional<T>> find, Supplier<T> load) {
    CompletableFuture<Boolean> mine = new CompletableFuture<>();
    for (var other = loading.putIfAbsent(key, mine);
        other != null;
        other = loading.putIfAbsent(key, mine)) {
      Transport.await(other);
      Optional<T> found = find.get();
      if (found.isPresent()) {
        return found.get();
      }
    }
    RuntimeException failure = null;
    try {
      return find.get().orElseGet(load);
    } catch (RuntimeException e) {
      failure = e;
      throw e;
    } finally {
      loading.remove(key);
      if (failure == null) {
        mine.complete(true);
      } else {
        mine.completeExceptionally(failure);
      }
    }
  }

  /** As inTurn, for a load that gives no value. */
  void loadUnless(Object key, BooleanSupplier done, Runnable load) {
    inTurn(
        key,
        () -> done.getAsBoolean() ? Optional.of(key) : Optional.empty(),
        () -> {
          load.run();
          return key;
        });
  }

  void put(Object key, Weighed value) {
    entries.put(key, value);
  }

  /** Takes note that a value has grown or shrunk. */
  void reweigh(Object key, Weighed value) {
    entries.asMap().replace(key, value, value);
  }

  void remove(Object key) {
    entries.invalidate(key);
  }
}
