package turntable.table;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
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
    return cached != null
        ? cached
        : inTurn(
            key,
            () -> {
              T value = peek(key, type);
              return value != null
                  ? value
                  : type.cast(entries.asMap().merge(key, load.get(), (first, _) -> first));
            });
  }

  /**
   * Runs a load once the one before it with this key has ended. If that one failed, so does this.
   */
  <T> T inTurn(Object key, Supplier<T> load) {
    CompletableFuture<Boolean> mine = new CompletableFuture<>();
    for (var other = loading.putIfAbsent(key, mine);
        other != null;
        other = loading.putIfAbsent(key, mine)) {
      Transport.await(other);
    }
    RuntimeException failure = null;
    try {
      return load.get();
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
