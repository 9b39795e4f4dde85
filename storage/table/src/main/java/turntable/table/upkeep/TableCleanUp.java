package turntable.table.upkeep;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.blob.BlobException;
import turntable.blob.BlobStore;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.Horizons;
import turntable.catalog.api.TableLog;
import turntable.net.Transport;
import turntable.sql.SqlException;
import turntable.table.TableHistory;
import turntable.table.cache.FileStore;
import turntable.table.cache.SharedCache;
import turntable.table.format.FileName;

/**
 * Deletes old snapshots, dropped tables and files that no commit came to name, only ever behind the
 * horizon of their database. One thread uses it.
 */
public final class TableCleanUp {
  /**
   * What a sweep did. A table is skipped when its metadata cannot be read.
   *
   * @param horizon the least of the databases'
   * @param untidy tables that would free space or need fewer runs after a flush
   */
  public record Swept(
      long horizon, long deleted, long kept, int tablesSkipped, List<Long> untidy) {}

  private record Sample(Instant time, long position) {}

  private static final Logger LOG = LoggerFactory.getLogger(TableCleanUp.class);
  private static final int NAMES_PER_LISTING = 10_000;
  private static final int DELETES_AT_ONCE = 8;
  private static final long CACHE_BYTES = 16 << 20;

  private final BlobStore blobs;
  private final Runnable awaitBackup;
  private final TableHistory history;
  private final AbsentMembers absent;
  private final AbsentProxies proxies = new AbsentProxies();

  // Both are forgotten at a restart, which only delays clean-up.
  private final Deque<Sample> samples = new ArrayDeque<>();

  /** For each table with files and no entry, a position by which it had gone. */
  private Map<Long, Long> goneBy = Map.of();

  public TableCleanUp(Catalog catalog, BlobStore blobs) {
    this(catalog, blobs, () -> {});
  }

  /** {@code awaitBackup} returns once a backup needs none of the files that are garbage by then. */
  public TableCleanUp(Catalog catalog, BlobStore blobs, Runnable awaitBackup) {
    this.awaitBackup = awaitBackup;
    this.blobs = blobs;
    absent = new AbsentMembers(catalog);
    history = new TableHistory(catalog, new FileStore(blobs, new SharedCache(CACHE_BYTES)));
  }

  /**
   * Notes where the log is now, and sweeps up to where it was {@code retention} ago, if it has run
   * that long.
   */
  public Optional<Swept> sweepOlderThan(Duration retention, InstantSource clock) {
    // In this order, a pause between the two only lengthens the retention.
    long position = history.position();
    Instant now = clock.instant();
    samples.add(new Sample(now, position));
    boolean held = proxies.areAwaited(history.catalog().fleet(), now);
    Sample due = null;
    while (!samples.isEmpty() && !samples.getFirst().time().plus(retention).isAfter(now)) {
      due = samples.remove();
    }
    return Optional.ofNullable(due).map(sample -> sweep(held ? 0 : sample.position()));
  }

  /**
   * Moves the horizon toward a position, as far as open statements allow, and deletes what lies
   * behind it.
   */
  public Swept sweep(long position) {
    Horizons horizons =
        Transport.await(history.catalog().advanceHorizons(position, TableHistory.deadline()));
    // From here on no commit can add a file from behind the horizon, so what is garbage stays so.
    Sweep sweep = new Sweep(horizons, history.position());
    List<FileName> old = new ArrayList<>();
    for (List<String> names = blobs.list(FileName.PREFIX, NAMES_PER_LISTING);
        !names.isEmpty();
        names = blobs.list(names.getLast(), NAMES_PER_LISTING)) {
      for (String name : names) {
        FileName file = FileName.parse(name);
        if (file != null && file.position() < horizons.rest()) {
          if (!old.isEmpty() && old.getFirst().tableId() != file.tableId()) {
            sweep.table(old);
            old.clear();
          }
          old.add(file);
        }
      }
      if (sweep.garbage.size() >= NAMES_PER_LISTING) {
        sweep.deleteGarbage();
      }
    }
    if (!old.isEmpty()) {
      sweep.table(old);
    }
    sweep.deleteGarbage();
    goneBy = sweep.gone;
    return new Swept(
        horizons.least(), sweep.deleted, sweep.seen - sweep.deleted, sweep.skipped, sweep.untidy);
  }

  private final class Sweep {
    private final Horizons horizons;
    private final long position;
    private final Map<Long, Long> gone = new HashMap<>();
    private final List<Long> untidy = new ArrayList<>();
    private final List<FileName> garbage = new ArrayList<>();

    /** For each table with files in {@code garbage}. */
    private final Map<Long, Long> horizonByTable = new HashMap<>();

    private long seen;
    private long deleted;
    private int skipped;

    Sweep(Horizons horizons, long position) {
      this.horizons = horizons;
      this.position = position;
    }

    void table(List<FileName> files) {
      long tableId = files.getFirst().tableId();
      seen += files.size();
      try {
        Optional<TableLog> log = history.findLog(tableId, 0, position);
        long horizon = horizonOf(tableId, log);
        // Until the horizon has passed one of its files, the table may yet be committed.
        if (log.isEmpty()
            && (files.stream().allMatch(file -> file.position() >= horizon)
                || mayHaveReaders(tableId, horizon))) {
          return;
        }
        log.filter(Upkeep::isUntidy).ifPresent(_ -> untidy.add(tableId));
        Set<FileName> needed = log.map(each -> needed(each, horizon)).orElse(Set.of());
        horizonByTable.put(tableId, horizon);
        files.stream()
            .filter(file -> file.position() < horizon && !needed.contains(file))
            .forEach(garbage::add);
      } catch (BlobException | SqlException e) {
        skip(tableId, e);
      }
    }

    private long horizonOf(long tableId, Optional<TableLog> log) {
      if (horizons.held().isEmpty()) {
        return horizons.rest();
      }
      long own = log.or(() -> history.formerLog(tableId, 0)).map(TableLog::horizon).orElse(0L);
      return Math.clamp(own, horizons.least(), horizons.rest());
    }

    /** The members are asked, and the leases listed, after the files were found to be garbage. */
    void deleteGarbage() {
      if (!garbage.isEmpty()) {
        awaitBackup.run();
      }
      long kept = absent.keptThrough();
      garbage.removeIf(file -> file.position() <= kept);
      Map<Long, List<FileName>> leases =
          Lease.inForce(blobs, id -> horizonByTable.getOrDefault(id, horizons.least()));
      garbage.stream()
          .collect(Collectors.groupingBy(FileName::tableId))
          .forEach((tableId, files) -> {
            try {
              Set<FileName> held =
                  Lease.filesHeldBy(
                      leases.getOrDefault(tableId, List.of()), blobs, history.store());
              files.stream()
                  .filter(file -> !held.contains(file))
                  .gather(Gatherers.mapConcurrent(DELETES_AT_ONCE, this::delete))
                  .forEach(_ -> deleted++);
            } catch (BlobException | SqlException e) {
              skip(tableId, e);
            }
          });
      garbage.clear();
      horizonByTable.clear();
    }

    private FileName delete(FileName file) {
      blobs.delete(file.toString());
      return file;
    }

    private void skip(long tableId, RuntimeException cause) {
      skipped++;
      LOG.warn("Clean-up skipped table {}: {}", tableId, cause.getMessage());
    }

    /**
     * A statement that started before the drop may be reading still, until the horizon passes the
     * drop. A table that seemed gone may since have been both committed and dropped.
     */
    private boolean mayHaveReaders(long tableId, long horizon) {
      Long known = goneBy.get(tableId);
      long dropped =
          known != null && (known > horizon || history.formerLog(tableId, horizon).isEmpty())
              ? known
              : history.position();
      gone.put(tableId, dropped);
      return dropped > horizon;
    }

    private Set<FileName> needed(TableLog log, long horizon) {
      Set<FileName> files = reachable(log, horizon);
      // A read of the past needs files that still have the columns of then.
      for (long from = horizon; from < log.head().definedAt(); ) {
        Optional<TableLog> former = history.formerLog(log.head().id(), from);
        former.map(each -> reachable(each, horizon)).ifPresent(files::addAll);
        from = former.map(each -> each.position() + 1).orElse(Long.MAX_VALUE);
      }
      return files;
    }

    private Set<FileName> reachable(TableLog log, long horizon) {
      return new Reachable(history.store(), log, horizon).files(history.store());
    }
  }
}
