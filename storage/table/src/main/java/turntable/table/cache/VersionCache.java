package turntable.table.cache;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.TableLog;
import turntable.sql.schema.Definition;
import turntable.table.TableHistory;
import turntable.table.format.Checkpoint;
import turntable.table.format.Edits;
import turntable.table.layer.Contents;

/** Finds a table's contents at a version: in memory if it can, and otherwise from the catalog. */
public final class VersionCache {
  private static final int MAX_BUSY_TABLES = 256;

  private record OldKey(long tableId, long version) {}

  private record Old(Contents contents) implements Weighed {
    @Override
    public long weight() {
      return contents.weight();
    }
  }

  private record RefreshKey(long tableId) {}

  private final TableHistory history;
  private final SharedCache cache;
  private final Set<Long> busy = ConcurrentHashMap.newKeySet();

  public VersionCache(TableHistory history, SharedCache cache) {
    this.history = history;
    this.cache = cache;
  }

  public RecentVersions recent(long tableId) {
    return cache.get(tableId, RecentVersions.class, RecentVersions::new);
  }

  public @Nullable RecentVersions peek(long tableId) {
    return cache.peek(tableId, RecentVersions.class);
  }

  public void noteUse(
      long tableId,
      RecentVersions recent,
      long version,
      long position,
      Definition.Table definition) {
    recent.noteSeen(version, position, definition);
    if (recent.countUse() && busy.size() < MAX_BUSY_TABLES) {
      busy.add(tableId);
    }
  }

  public LongStream cachedTables() {
    return cache.keys(Long.class).mapToLong(Long::longValue);
  }

  /** Those that have been busy since the last call. */
  public LongStream takeBusyTables() {
    Set<Long> taken = new TreeSet<>(busy);
    busy.removeAll(taken);
    return taken.stream().mapToLong(Long::longValue);
  }

  public Contents at(long tableId, RecentVersions recent, long version, long position) {
    if (recent.head() < version) {
      cache.loadUnless(
          new RefreshKey(tableId),
          () -> recent.head() >= version,
          () -> fetch(tableId, recent, version, position));
    }
    Contents contents = recent.find(version);
    return contents != null
        ? contents
        : cache
            .get(
                new OldKey(tableId, version),
                Old.class,
                () -> new Old(history.contentsAt(tableId, version, position)))
            .contents();
  }

  /** These go by the negated position, in place of a version. */
  public Contents asItWas(long tableId, long position) {
    return cache
        .get(
            new OldKey(tableId, -position),
            Old.class,
            () -> new Old(history.contentsAsTheyWere(tableId, position)))
        .contents();
  }

  /** A version's contents under the catalog's present checkpoint, whatever is cached. */
  public Contents reload(long tableId, long version) {
    cache.remove(new OldKey(tableId, version));
    if (version < 0) {

      return asItWas(tableId, -version);
    }
    // At an older position, a member that has missed the swap of the files could answer.
    long position = history.position();
    refresh(tableId, position);
    return history.contentsAt(tableId, version, position);
  }

  /** Catches up with the catalog's head and checkpoint, and returns the newest contents. */
  public Contents refresh(long tableId, long position) {
    RecentVersions recent = recent(tableId);
    cache.loadUnless(
        new RefreshKey(tableId),
        () -> false,
        () -> fetch(tableId, recent, Long.MAX_VALUE, position));
    return requireNonNullElse(recent.find(recent.head()), Contents.EMPTY);
  }

  private void fetch(long tableId, RecentVersions recent, long wanted, long position) {
    long known = Math.max(recent.head(), 0);
    TableLog log = history.log(tableId, known, Math.max(position, recent.logPosition()));
    if (recent.standsOn(log.checkpoint())) {
      for (TableLog.Version commit : log.tail()) {
        recent.append(commit.version(), Edits.fromBytes(commit.change()));
      }
    } else {
      // The commits between the new checkpoint and our head were left out.
      log = log.checkpointVersion() < known ? history.log(tableId, 0, log.position()) : log;
      recent.rebase(
          log,
          build(
              log,
              Math.min(wanted, known > 0 ? known : log.head().version())
                  - RecentVersions.ALWAYS_KEPT));
    }
    reweigh(tableId, recent);
  }

  private static List<RecentVersions.Version> build(TableLog log, long keepFrom) {
    List<RecentVersions.Version> built = new ArrayList<>();
    RecentVersions.Version version =
        new RecentVersions.Version(
            log.checkpointVersion(), Checkpoint.of(log).contents(), null, System.nanoTime());
    for (TableLog.Version commit : log.tail()) {
      if (commit.version() != version.number() + 1) {
        throw new IllegalStateException(
            "the tail of table " + log.head().id() + " skips to version " + commit.version());
      }
      if (version.number() >= keepFrom) {
        built.add(version);
      }
      version = version.next(Edits.fromBytes(commit.change()));
    }
    built.add(version);
    return built;
  }

  public void reweigh(long tableId, RecentVersions recent) {
    if (recent.needsWeighing()) {
      cache.reweigh(tableId, recent);
    }
  }
}
