package turntable.table.cache;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.net.Transport;
import turntable.sql.SqlException;
import turntable.sql.memory.Effort;

/**
 * One memory budget for everything that a node remembers of its tables. A hit takes no lock and
 * moves nothing, which is why this is not a library's cache: see journal/decisions/packed-pages.md.
 *
 * <p>Eviction follows S3-FIFO. A page waits in a short queue, and joins the long one only if it is
 * used again or comes back soon, so a scan of a huge table displaces little.
 */
public final class SharedCache {
  /** What an entry costs besides its value: its key, and the cache's own nodes. */
  private static final int ENTRY_BYTES = 130;

  /** An unused entry survives this many turns of the long queue at most. */
  private static final int MAX_USES = 3;

  /** The short queue gives way while it holds more than one part in this many. */
  private static final int TRIAL_PARTS = 10;

  /**
   * A place for a value that the cache may empty. Whoever keeps the place reaches the value without
   * a look-up.
   */
  public static final class Handle<T> {
    private final @Nullable Object key;
    private volatile @Nullable T value;

    /** Threads race on this, and a lost count does no harm. */
    private int uses;

    // Guarded by the cache. The weight is zero while the place is in no queue.
    private long weight;
    private boolean onTrial;
    private long evictedAt = -1;

    Handle() {
      this(null);
    }

    private Handle(@Nullable Object key) {
      this.key = key;
    }

    public @Nullable T use() {
      T held = value;
      if (held != null && uses < MAX_USES) {
        uses++;
      }
      return held;
    }

    /** The value, without counting this as a use. */
    public @Nullable T glance() {
      return value;
    }
  }

  private final long budget;
  private final ConcurrentMap<Object, Handle<Weighed>> named = new ConcurrentHashMap<>();
  private final ConcurrentMap<Object, CompletableFuture<Boolean>> loading =
      new ConcurrentHashMap<>();

  // Guarded by this.
  private final Deque<Handle<?>> trial = new ArrayDeque<>();
  private final Deque<Handle<?>> proven = new ArrayDeque<>();
  private long heldBytes;
  private long trialBytes;
  private long evictedBytes;

  public SharedCache(long budget) {
    this.budget = budget;
  }

  public <T extends Weighed> @Nullable T peek(Object key, Class<T> type) {
    Handle<Weighed> place = named.get(key);
    return place == null ? null : type.cast(place.use());
  }

  /**
   * The cached value, or a loaded one. Callers that miss together share one load, and block no one
   * else.
   */
  public <T extends Weighed> T get(Object key, Class<T> type, Supplier<T> load) {
    T cached = peek(key, type);
    if (cached != null) {
      return cached;
    }
    return inTurn(
        key,
        () -> Optional.ofNullable(peek(key, type)),
        () -> {
          T loaded = load.get();
          put(key, loaded);
          return loaded;
        });
  }

  /**
   * Runs one load at a time for each key, and only while what is wanted is still lacking. Those who
   * wait on a load that fails, fail with it, unless the cause lay in the statement that ran it.
   */
  public <T> T inTurn(Object key, Supplier<Optional<T>> find, Supplier<T> load) {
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
      failure = e instanceof Effort.Stopped || e instanceof SqlException ? null : e;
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

  public void put(Object key, Weighed value) {
    long bytes = value.weight();
    synchronized (this) {
      fill(named.computeIfAbsent(key, Handle::new), value, bytes);
    }
  }

  /** Takes note that a value has grown or shrunk. */
  @SuppressWarnings("ReferenceEquality") // Another value may have taken the key since.
  void reweigh(Object key, Weighed value) {
    long bytes = value.weight();
    synchronized (this) {
      Handle<Weighed> place = named.get(key);
      if (place != null && place.value == value) {
        fill(place, value, bytes);
      }
    }
  }

  synchronized void remove(Object key) {
    Handle<Weighed> place = named.get(key);
    if (place != null) {
      empty(place);
    }
  }

  /**
   * Puts a value in a place, and evicts what no longer fits. A value larger than the budget is not
   * kept.
   */
  public synchronized <T> void fill(Handle<T> place, T value, long bytes) {
    if (place.weight == 0) {
      place.onTrial =
          place.key == null && (place.evictedAt < 0 || evictedBytes - place.evictedAt > budget);
      (place.onTrial ? trial : proven).add(place);
    }
    boolean fits = bytes < budget;
    place.value = fits ? value : null;
    setWeight(place, ENTRY_BYTES + (fits ? bytes : 0));
    while (heldBytes > budget) {
      advance(
          trialBytes > budget / TRIAL_PARTS || proven.isEmpty() ? trial.remove() : proven.remove());
    }
  }

  public long budget() {
    return budget;
  }

  /**
   * Whether a few more megabytes would evict nothing, and leave some for what statements ask for.
   */
  synchronized boolean hasRoom() {
    return heldBytes < budget - budget / TRIAL_PARTS;
  }

  synchronized void empty(Handle<?> place) {
    if (place.value != null) {
      place.value = null;
      setWeight(place, ENTRY_BYTES);
    }
  }

  /** Evicts the place that has reached the head of its queue, or gives it another turn. */
  private void advance(Handle<?> place) {
    long weight = place.weight;
    setWeight(place, 0);
    if (place.uses > 0 && place.value != null) {
      place.uses--;
      place.onTrial = false;
      setWeight(place, weight);
      proven.add(place);
      return;
    }
    place.value = null;
    place.uses = 0;
    evictedBytes += weight;
    place.evictedAt = evictedBytes;
    if (place.key != null) {
      named.remove(place.key);
    }
  }

  private void setWeight(Handle<?> place, long weight) {
    heldBytes += weight - place.weight;
    trialBytes += place.onTrial ? weight - place.weight : 0;
    place.weight = weight;
  }
}
