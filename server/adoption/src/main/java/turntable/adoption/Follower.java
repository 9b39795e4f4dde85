package turntable.adoption;

import static java.util.Objects.requireNonNullElse;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.blob.BlobException;
import turntable.controlapi.Adoption;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.net.Deadline;
import turntable.net.RpcException;
import turntable.net.Transport;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.table.format.ForeignTable;

/**
 * The controller's watch on every source. It keeps followed tables up to date, and raises the alarm
 * for a table whose source changes after its take-over. It stores nothing of its own, so the next
 * controller finds out the same again.
 */
public final class Follower implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Follower.class);

  private static final Duration TICK = Duration.ofMillis(200);
  private static final Duration TICK_WITHOUT_LAKES = Duration.ofSeconds(1);

  /** Between looks at a source that has changed within {@link #BUSY_FOR}. */
  private static final Duration SHORTEST_PAUSE = Duration.ofMillis(500);

  private static final Duration BUSY_FOR = Duration.ofMinutes(10);

  /** The other sources share this many looks a second, which for 40,000 is one in 20 s each. */
  private static final int QUIET_LOOKS_PER_SECOND = 2_000;

  /** A slow source, such as a huge folder, gets longer pauses. */
  private static final int PAUSES_PER_LOOK = 4;

  /** A look may have been slow through a fault, after which a table must soon be current. */
  private static final Duration LONGEST_PAUSE = Duration.ofSeconds(5);

  /** For each lake, so that one which hangs holds up no other. */
  private static final int LOOKS_AT_ONCE = 16;

  /**
   * A source that could not be reached for less than this is not worth reporting. Nor are reads
   * refused for a shorter stop, as while a file is being written.
   */
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  /** The source has moved on, and the table could not follow from where it was. */
  private record Stuck(ShownSnapshots.Known at, String reason, Deadline refusedFrom) {}

  /** One thread at a time looks at it, and others only read. */
  private static final class Watch {
    volatile Item item;
    volatile Adoption adoption;
    volatile Deadline due = Deadline.after(Duration.ZERO);
    volatile boolean looking;
    volatile @Nullable String error;

    /** When the last look began that ended without an error, by {@link System#nanoTime}. */
    volatile @Nullable Long currentAt;

    volatile @Nullable Stuck stuck;
    volatile Deadline watchedUntil = Deadline.after(Adoption.UNWATCHED_LIMIT);
    volatile Deadline busyUntil = Deadline.after(Duration.ZERO);
    volatile @Nullable Deadline reportAt;

    Watch(Item item, Adoption adoption) {
      this.item = item;
      this.adoption = adoption;
    }
  }

  private final Cluster cluster;
  private final BooleanSupplier isActive;
  private final ShownSnapshots snapshots;
  private final Map<Long, Watch> watches = new ConcurrentHashMap<>();
  private final Map<String, Semaphore> places = new ConcurrentHashMap<>();
  private final Set<Thread> looks = ConcurrentHashMap.newKeySet();
  private final Thread ticker;

  private volatile boolean closed;
  private long definitionsAt = -1;

  /** Only while {@code isActive} does it look. Two at once do no harm. */
  public Follower(Transport transport, Cluster cluster, BooleanSupplier isActive) {
    this.cluster = cluster;
    this.isActive = isActive;
    snapshots = new ShownSnapshots(cluster);
    transport.serveBlocking(Adoption.STATUS, this::status);
    transport.serveBlocking(Adoption.BEHIND, this::behind);
    ticker = Thread.ofPlatform().daemon().name("following lakes").start(this::run);
  }

  private Adoption.Statuses status(long[] tableIds) {
    List<Adoption.Status> all = new ArrayList<>();
    snapshots
        .of(tableIds)
        .forEach((id, snapshotId) -> {
          Watch watch = watches.get(id);
          Long currentAt = watch == null ? null : watch.currentAt;
          all.add(
              new Adoption.Status(
                  id,
                  snapshotId,
                  watch == null ? null : watch.error,
                  currentAt == null ? null : (System.nanoTime() - currentAt) / 1e9));
        });
    return new Adoption.Statuses(all);
  }

  private Adoption.Behinds behind(long[] tableIds) {
    List<Adoption.Behind> all = new ArrayList<>();
    for (long id : tableIds) {
      Watch watch = watches.get(id);
      if (watch == null || watch.adoption.taken() != null) {
        continue;
      }
      Stuck stuck = watch.stuck;
      // A command may have brought the table up to date since the last look.
      if (stuck != null && stuck.refusedFrom().passed() && stuck.at().equals(snapshots.now(id))) {
        all.add(new Adoption.Behind(id, stuck.reason(), true));
      } else if (watch.watchedUntil.passed()) {
        all.add(
            new Adoption.Behind(
                id, requireNonNullElse(watch.error, "the source does not answer"), false));
      }
    }
    return new Adoption.Behinds(all);
  }

  /** How many tables have an error. */
  public long errors() {
    return watches.values().stream().filter(watch -> watch.error != null).count();
  }

  private void run() {
    try {
      while (!closed) {
        boolean working = false;
        try {
          working = isActive.getAsBoolean() && cluster.access.hasAny();
          if (working) {
            tick();
          } else {
            watches.clear();
            definitionsAt = -1;
          }
        } catch (RpcException | SqlException e) {
          LOG.info("following lakes will be tried again: {}", e.getMessage());
        } catch (RuntimeException e) {
          LOG.error("following lakes failed", e);
        }
        Thread.sleep(working ? TICK : TICK_WITHOUT_LAKES);
      }
    } catch (InterruptedException _) {
      // Closed.
    }
  }

  private void tick() {
    Entries entries = cluster.entries();
    if (entries.definitionsAt() != definitionsAt) {
      definitionsAt = entries.definitionsAt();
      watches.keySet().removeIf(id -> entries.byId(id) == null);
      snapshots.keepOnly(entries);
      Adoption.KINDS.stream().flatMap(entries::ofKind).forEach(this::watch);
    }
    for (Watch watch : watches.values()) {
      if (!watch.looking && watch.due.passed()) {
        watch.looking = true;
        Thread look = Thread.ofVirtual().unstarted(() -> lookInTurn(watch));
        looks.add(look);
        look.start();
      }
    }
  }

  @SuppressWarnings("ReferenceEquality") // Each definition of an entry is one instance.
  private void watch(Item table) {
    Watch known = watches.get(table.id());
    Adoption adoption = known != null && known.item == table ? null : Adoption.of(table.rel());
    if (adoption != null && known != null) {
      known.item = table;
      known.adoption = adoption;
      known.due = Deadline.after(Duration.ZERO);
    } else if (adoption != null) {
      watches.put(table.id(), new Watch(table, adoption));
    }
  }

  private void lookInTurn(Watch watch) {
    Semaphore lake =
        places.computeIfAbsent(watch.adoption.lake(), _ -> new Semaphore(LOOKS_AT_ONCE, true));
    try {
      lake.acquire();
      try {
        lookAndReport(watch);
      } finally {
        lake.release();
      }
    } catch (InterruptedException _) {
      // Closed.
    } finally {
      watch.looking = false;
      looks.remove(Thread.currentThread());
    }
  }

  /** What a look has found, without the metadata, which must not outlast its share of memory. */
  private record Seen(long state, @Nullable String trouble) {
    static Seen of(SourceState source, Adoption.@Nullable Taken taken) {
      return new Seen(
          source.origin().state(), taken == null ? source.doubt() : alarm(taken, source));
    }
  }

  private void lookAndReport(Watch watch) {
    long start = System.nanoTime();
    ShownSnapshots.Known shown = null;
    Seen source = null;
    try {
      Adoption adoption = watch.adoption;
      Adoption.Taken taken = adoption.taken();
      shown = taken == null ? snapshots.now(watch.item.id()) : null;
      source = cluster.memory.during(host -> Seen.of(cluster.sources.look(adoption, host), taken));
      long looked = System.nanoTime();
      String error = taken == null ? follow(watch, shown, source) : source.trouble();
      noteStuck(watch, shown, error);
      // The next look may well take as long.
      watch.watchedUntil = Deadline.after(Adoption.UNWATCHED_LIMIT.plusNanos(looked - start));
      report(watch, error);
      watch.reportAt = null;
      if (error == null) {
        watch.currentAt = start;
      }
      // Only the look is repeated when nothing has changed.
      start += System.nanoTime() - looked;
    } catch (RuntimeException e) {
      boolean outOfReach =
          source == null && e instanceof SqlException error && error.state() == SqlState.IO_ERROR;
      if (!mayPass(e) && !outOfReach) {
        noteStuck(watch, shown, messageOf(e));
      }
      fail(watch, e);
    }
    long least =
        watch.busyUntil.passed()
            ? Duration.ofSeconds(watches.size()).dividedBy(QUIET_LOOKS_PER_SECOND).toNanos()
            : 0;
    long pause = Math.min(PAUSES_PER_LOOK * (System.nanoTime() - start), LONGEST_PAUSE.toNanos());
    watch.due =
        Deadline.after(
            Duration.ofNanos(Math.max(Math.max(least, pause), SHORTEST_PAUSE.toNanos())));
  }

  private static void noteStuck(
      Watch watch, ShownSnapshots.@Nullable Known shown, @Nullable String reason) {
    Stuck before = watch.stuck;
    watch.stuck =
        shown == null || reason == null
            ? null
            : new Stuck(
                shown, reason, before == null ? Deadline.after(PATIENCE) : before.refusedFrom());
  }

  private @Nullable String follow(Watch watch, ShownSnapshots.@Nullable Known shown, Seen source) {
    if (shown != null && Long.valueOf(source.state()).equals(shown.state())) {
      return source.trouble();
    }
    Optional<CatchUp.Reached> reached = new CatchUp(cluster, false).run(watch.item.id());
    reached.map(CatchUp.Reached::before).ifPresent(snapshots::note);
    if (reached.filter(CatchUp.Reached::moved).isPresent()) {
      watch.busyUntil = Deadline.after(BUSY_FOR);
    }
    return reached.map(each -> each.source().doubt()).orElse(null);
  }

  private static @Nullable String alarm(Adoption.Taken taken, SourceState source) {
    ForeignTable.Origin now = source.origin();
    if (now.state() != taken.state()) {
      return "the source has changed since the take-over, and the table does not have that change"
          + (now.snapshotId() == 0 ? "" : ": it is at snapshot " + now.snapshotId());
    }
    if (source.doubt() != null) {
      return "since the take-over, " + source.doubt();
    }
    return taken.tag() == null || source.hasTag(taken.tag())
        ? null
        : "the tag " + taken.tag() + " is gone from the source, so the table's files may expire";
  }

  private void fail(Watch watch, RuntimeException failure) {
    if (closed) {
      return;
    }
    boolean passing = mayPass(failure);
    Deadline reportAt = requireNonNullElse(watch.reportAt, Deadline.after(PATIENCE));
    watch.reportAt = reportAt;
    if (!passing && !(failure instanceof SqlException) && watch.error == null) {
      LOG.error("following table {} failed", watch.item.name(), failure);
    }
    if (!passing || reportAt.passed()) {
      report(watch, messageOf(failure));
    }
  }

  private static boolean mayPass(RuntimeException failure) {
    return failure instanceof RpcException
        || failure instanceof BlobException
        || (failure instanceof SqlException error
            && error.state() == SqlState.SERIALIZATION_FAILURE);
  }

  private static String messageOf(RuntimeException failure) {
    return requireNonNullElse(failure.getMessage(), failure.toString());
  }

  private static void report(Watch watch, @Nullable String error) {
    if (error != null && watch.error == null) {
      LOG.warn("The adopted table {}: {}", watch.item.name(), error);
    }
    watch.error = error;
  }

  @Override
  public void close() {
    closed = true;
    ticker.interrupt();
    looks.forEach(Thread::interrupt);
    cluster.close();
  }
}
