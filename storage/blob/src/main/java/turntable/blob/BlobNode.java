package turntable.blob;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.blob.BlobProtocol.Stored;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.Member;
import turntable.net.Method;
import turntable.net.RpcException;
import turntable.net.Transport;

/** Serves one directory of objects. The caller joins the fleet for it. */
public final class BlobNode implements AutoCloseable {
  /**
   * A node's settings.
   *
   * @param founders how many blob nodes a new cluster starts with; the placement is made once that
   *     many are up
   * @param reserveBytes puts are refused when they would leave less than this free, so that other
   *     users of the disk go on
   */
  public record Settings(Path directory, int founders, long reserveBytes) {
    public Settings {
      if (founders < 1 || reserveBytes < 0) {
        throw new IllegalArgumentException(
            "a cluster needs at least one blob node, and a reserve of zero or more");
      }
    }

    public Settings(Path directory, int founders) {
      this(directory, founders, 64 << 20);
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(BlobNode.class);
  private static final Duration FOUNDING_POLL = Duration.ofMillis(100);

  /** Syncs overlap on these threads, and keep off the ones that serve reads. */
  private static final int WRITER_THREADS = 16;

  /** Each way. A quarter of a gigabit link, and a fifth of a spinning disk. */
  private static final long REPAIR_BYTES_PER_SECOND = 32 << 20;

  /** An object that frees space may use all of the reserve but one part in this many. */
  private static final int RESERVE_PARTS = 8;

  private static final int MAX_LISTED_NAMES = 100_000;

  /**
   * Behind a stalled disk, further puts fail. Their senders try again, or repair makes the copy.
   */
  private static final long MAX_WAITING_BYTES = Runtime.getRuntime().maxMemory() / 4;

  private static final long PUT_OVERHEAD_BYTES = 1 << 10;

  private final AtomicLong waitingBytes = new AtomicLong();
  private final Settings settings;
  private final ObjectDirectory directory;
  private final PlacementEntry placement;
  private final BlobRepair repair;
  private final ExecutorService writers =
      Executors.newFixedThreadPool(
          WRITER_THREADS, Thread.ofPlatform().daemon().name("blob-writer-", 0).factory());
  private final Thread starting;

  /**
   * The newest map heard of. A disk may be old, so it is 0, and puts fail, until the catalog has
   * been asked.
   */
  private final AtomicLong map = new AtomicLong();

  /** Puts share this; whoever must wait for those under way takes it alone. */
  private final ReentrantReadWriteLock puts = new ReentrantReadWriteLock();

  /** No put under a map older than this is under way. */
  private volatile long drained;

  public BlobNode(Transport transport, Catalog catalog, Settings settings) {
    this.settings = settings;
    try {
      directory = new ObjectDirectory(settings.directory());
    } catch (IOException e) {
      throw new UncheckedIOException("cannot use " + settings.directory() + " for blobs", e);
    }
    placement = new PlacementEntry(catalog);
    repair = new BlobRepair(transport, catalog);
    transport.serve(BlobProtocol.PUT, this::startPut);
    transport.serveBlocking(BlobProtocol.GET, this::get);
    transport.serveBlocking(
        BlobProtocol.LIST,
        list ->
            new BlobProtocol.Names(
                directory.list(list.after(), Math.min(list.limit(), MAX_LISTED_NAMES))));
    transport.serveBlocking(
        BlobProtocol.DELETE,
        delete -> {
          directory.delete(delete.name());
          return Method.NOTHING;
        });
    transport.serveBlocking(
        BlobProtocol.DIGESTS,
        fence -> {
          fence(fence.map());
          return directory.digests(fence.groups());
        });
    transport.serveBlocking(
        BlobProtocol.INVENTORY,
        group -> {
          fence(group.map());
          return new BlobProtocol.Names(directory.inGroup(group.group(), group.groups()));
        });
    transport.serve(
        BlobProtocol.SCRUB, group -> CompletableFuture.supplyAsync(() -> scrub(group), writers));
    transport.serveBlocking(
        BlobProtocol.SPACE,
        _ ->
            new BlobProtocol.Space(
                directory.heldBytes(),
                Math.max(0, directory.usableBytes() - settings.reserveBytes())));
    transport.serveBlocking(BlobProtocol.RELEASE, this::release);
    Throttle sending = new Throttle(REPAIR_BYTES_PER_SECOND);
    Throttle fetching = new Throttle(REPAIR_BYTES_PER_SECOND);
    transport.serveBlocking(
        BlobProtocol.COPY,
        get ->
            new BlobProtocol.Got(
                sending.run(() -> directory.get(get.name(), get.offsets(), get.lengths()))));
    transport.serveBlocking(
        BlobProtocol.PULL,
        pull ->
            new Puller(
                    transport, fetching, directory::contains, put -> Transport.await(startPut(put)))
                .pull(pull));
    starting = Thread.ofVirtual().name("blob-start").start(() -> found(catalog));
  }

  /**
   * Starts to check its files and copy what it lacks. It must have joined the fleet under this
   * name.
   */
  public Refill refill(String name) {
    Refill refill = new Refill();
    Thread.ofPlatform()
        .daemon()
        .name("blob-refill")
        .start(() -> refill.run(name, repair, directory));
    return refill;
  }

  /** Makes the placement if this is a new cluster. */
  private void found(Catalog catalog) {
    while (map.get() == 0 && !writers.isShutdown()) {
      try {
        List<Member> founders = catalog.fleet().withRole(Member.Role.BLOB);
        if (!learnMap() && founders.size() >= settings.founders()) {
          placement.create(Placement.first(founders));
        }
      } catch (RpcException e) {
        LOG.debug("Waiting for the catalog: {}", e.getMessage());
      }
      LockSupport.parkNanos(FOUNDING_POLL.toNanos());
    }
  }

  private boolean learnMap() {
    if (map.get() == 0) {
      placement
          .read()
          .ifPresent(found -> map.accumulateAndGet(found.placement().version(), Math::max));
    }
    return map.get() > 0;
  }

  BlobProtocol.Got get(BlobProtocol.Get get) {
    return new BlobProtocol.Got(directory.get(get.name(), get.offsets(), get.lengths()));
  }

  CompletableFuture<Stored> startPut(BlobProtocol.Put put) {
    long bytes = put.contents().length + PUT_OVERHEAD_BYTES;
    if (waitingBytes.getAndAdd(bytes) > MAX_WAITING_BYTES) {
      waitingBytes.addAndGet(-bytes);
      return CompletableFuture.completedFuture(Stored.FAILED);
    }
    return CompletableFuture.supplyAsync(() -> put(put), writers)
        .whenComplete((_, _) -> waitingBytes.addAndGet(-bytes));
  }

  private Stored put(BlobProtocol.Put put) {
    if (!ObjectDirectory.isValid(put.name())) {
      throw new IllegalArgumentException("\"" + put.name() + "\" is not a valid object name");
    }
    if (BlobProtocol.checksum(put.contents()) != put.checksum() || !learnMap()) {
      return Stored.FAILED;
    }
    puts.readLock().lock();
    try {
      if (map.accumulateAndGet(put.map(), Math::max) > put.map()) {
        return Stored.STALE_MAP;
      }
      if (directory.contains(put.name())) {
        return Stored.YES;
      }
      if (!hasRoomFor(put)) {
        return Stored.FULL;
      }
      directory.put(put.name(), put.contents());
      return Stored.YES;
    } catch (IOException e) {
      LOG.warn("Could not store {}: {}", put.name(), e.toString());
      return hasRoomFor(put) ? Stored.FAILED : Stored.FULL;
    } finally {
      puts.readLock().unlock();
    }
  }

  private boolean hasRoomFor(BlobProtocol.Put put) {
    long reserve =
        settings.reserveBytes() / (put.name().endsWith(BlobStore.FREES_SPACE) ? RESERVE_PARTS : 1);
    return directory.usableBytes() - put.contents().length >= reserve;
  }

  private void fence(long version) {
    if (drained < version) {
      alone(version, () -> drained = version);
    }
  }

  private Method.Nothing release(BlobProtocol.InGroup left) {
    alone(
        left.map(),
        () -> directory.inGroup(left.group(), left.groups()).forEach(directory::delete));
    return Method.NOTHING;
  }

  /** Moves to this map, and acts while no put is under way, unless there is a newer map. */
  private void alone(long version, Runnable action) {
    learnMap();
    puts.writeLock().lock();
    try {
      if (map.accumulateAndGet(version, Math::max) == version) {
        action.run();
      }
    } finally {
      puts.writeLock().unlock();
    }
  }

  private BlobProtocol.Names scrub(BlobProtocol.InGroup group) {
    return new BlobProtocol.Names(directory.scrub(group.group(), group.groups()));
  }

  @Override
  public void close() {
    writers.shutdown();
    directory.close();
    LockSupport.unpark(starting);
  }
}
