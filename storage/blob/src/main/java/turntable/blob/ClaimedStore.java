package turntable.blob;

import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.catalog.api.Sighting;
import turntable.net.Deadline;
import turntable.net.RpcException;
import turntable.net.codec.Codec;

/**
 * A store that a copy of the cluster can reach too, as it can a bucket. Each would take the other's
 * files for garbage. So each leaves a mark of how far its catalog has come, and once either finds a
 * mark that its own log does not account for, neither deletes anything.
 */
public final class ClaimedStore implements BlobStore {
  public static final String PROBLEM =
      "A copy of this cluster, or a later state of it, has used the same folder in S3, so clean-up deletes nothing. Once only this cluster needs the folder, delete the objects under its marks/.";

  private static final Logger LOG = LoggerFactory.getLogger(ClaimedStore.class);
  private static final Codec<Sighting> CODEC = Codec.tagged(Sighting.class);
  private static final String MARKS = "marks/";
  private static final String SHARED = MARKS + "shared";
  private static final int MAX_MARKS = 100;

  /** Well within the shortest retention, for which a new controller deletes no table's files. */
  private static final Duration RENEW_EVERY = Duration.ofSeconds(10);

  private final BlobStore store;
  private final Supplier<Optional<Sighting>> catalog;
  private final Predicate<Sighting> inLog;
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("store marks").factory());

  // Guarded by this.
  private Deadline checkedUntil = Deadline.after(Duration.ZERO);
  private boolean shared;

  /**
   * {@code catalog} gives a sighting that a majority has just confirmed, if the leader names any.
   * {@code inLog} asks the leader whether its log has what was seen.
   */
  public ClaimedStore(
      BlobStore store, Supplier<Optional<Sighting>> catalog, Predicate<Sighting> inLog) {
    this.inLog = inLog;
    this.store = store;
    this.catalog = catalog;
  }

  public static boolean isShared(BlobStore store) {
    return store.list(MARKS, MAX_MARKS).contains(SHARED);
  }

  public ClaimedStore renewing() {
    var _ =
        timer.scheduleWithFixedDelay(
            () -> {
              try {
                renew();
              } catch (BlobException | RpcException e) {
                LOG.debug("The store's mark will be renewed later: {}", e.getMessage());
              }
            },
            0,
            RENEW_EVERY.toSeconds(),
            TimeUnit.SECONDS);
    return this;
  }

  public synchronized void renew() {
    Deadline until = Deadline.after(RENEW_EVERY);
    // Listed first, so that the sighting covers those of this cluster's other controllers.
    List<String> marks =
        store.list(MARKS, MAX_MARKS).stream().filter(name -> name.startsWith(MARKS)).toList();
    boolean found =
        marks.contains(SHARED) || !catalog.get().map(now -> replace(marks, now)).orElse(true);
    if (found && !shared) {
      LOG.error(PROBLEM);
    }
    shared = found;
    checkedUntil = until;
  }

  /** False if one of the marks is another cluster's. */
  private boolean replace(List<String> marks, Sighting now) {
    if (!marks.stream().allMatch(mark -> isOwn(mark, now))) {
      store.put(SHARED, new byte[1]);
      return false;
    }
    String newest = MARKS + HexFormat.of().formatHex(CODEC.toBytes(now));
    if (!marks.contains(newest)) {
      store.put(newest, new byte[1]);
      marks.forEach(store::delete);
    }
    return true;
  }

  private boolean isOwn(String mark, Sighting now) {
    Sighting seen = CODEC.fromBytes(HexFormat.of().parseHex(mark.substring(MARKS.length())));
    return switch (seen.fateIn(now, inLog)) {
      case KEPT, GIVEN_UP -> true;
      case MISSING, FOREIGN -> false;
    };
  }

  private synchronized boolean mayDelete() {
    if (checkedUntil.passed()) {
      renew();
    }
    return !shared;
  }

  @Override
  public void delete(String name) {
    if (mayDelete()) {
      store.delete(name);
    }
  }

  @Override
  public void put(String name, byte[] contents) {
    store.put(name, contents);
  }

  @Override
  public byte[] get(String name, int[] offsets, int[] lengths) {
    return store.get(name, offsets, lengths);
  }

  @Override
  public byte[] getWhole(String name) {
    return store.getWhole(name);
  }

  @Override
  public List<String> list(String after, int limit) {
    return store.list(after, limit);
  }

  @Override
  public void close() {
    timer.shutdownNow();
    store.close();
  }
}
