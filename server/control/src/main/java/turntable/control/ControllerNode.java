package turntable.control;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.blob.BlobException;
import turntable.blob.BlobStore;
import turntable.blob.ReplicatedStore;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.EntryChange;
import turntable.catalog.api.IdSource;
import turntable.catalog.api.Member;
import turntable.control.backup.BackupDuty;
import turntable.control.backup.BackupKeeper;
import turntable.control.entries.EntryCache;
import turntable.control.migration.Migrator;
import turntable.control.migration.Pruning;
import turntable.control.migration.UnnamedMoves;
import turntable.control.migration.WarmUpPhase;
import turntable.control.migration.Warmer;
import turntable.control.shapes.Findings;
import turntable.control.shapes.Reused;
import turntable.control.shapes.RollCall;
import turntable.control.shapes.ShapeArchive;
import turntable.control.shapes.ShapeBook;
import turntable.control.shapes.ShapeChecks;
import turntable.control.shapes.SlowShapes;
import turntable.control.storage.IndexChore;
import turntable.control.storage.StorageChores;
import turntable.control.subscription.OtherControllers;
import turntable.control.subscription.Subscriptions;
import turntable.control.traffic.TrafficHistory;
import turntable.controlapi.ControlProtocol;
import turntable.controlapi.ControlProtocol.*;
import turntable.controlapi.RecordWriter;
import turntable.controlapi.TrafficWindow;
import turntable.net.RpcException;
import turntable.net.TimeLimits;
import turntable.net.Transport;
import turntable.sql.SqlException;
import turntable.sql.memory.Futures;

/**
 * The controller. Of several, the first live one by name works, and is the one that proxies report
 * to. Two may overlap for a moment, so every chore is safe to run twice.
 */
public final class ControllerNode implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ControllerNode.class);

  private final Catalog catalog;
  private final Member self;
  private final EntryCache entries;
  private final ShapeBook shapes;
  private final RollCall rollCall;
  private final Reused<Needs> recentNeeds;
  private final StorageChores storage;
  private final BackupDuty backup;
  private final Subscriptions subscriptions;

  private final List<Thread> chores = new ArrayList<>();

  /** An interrupt alone can get lost in what a chore calls. */
  private volatile boolean closed;

  public ControllerNode(
      Transport transport,
      Catalog catalog,
      BlobStore store,
      Member self,
      String firstDatabase,
      Subscriptions.Cluster proxies,
      BackupDuty backup) {
    this.backup = backup;

    this.catalog = catalog;
    this.self = self;
    entries = new EntryCache(catalog, firstDatabase);
    rollCall = new RollCall(transport, catalog);
    ShapeChecks checks = new ShapeChecks(transport, catalog);
    transport.serveBlocking(ControlProtocol.CHECKING, _ -> checks.progress());
    RecordWriter records = new RecordWriter(catalog, new IdSource(catalog));
    shapes = new ShapeBook(store, entries, checks, records);
    TrafficWindow traffic = new TrafficWindow();
    SlowShapes slow = new SlowShapes(shapes, entries);
    transport.serveBlocking(ControlProtocol.SLOWDOWNS, slow::matching);
    WarmUpPhase stage = new WarmUpPhase(traffic);
    transport.serveBlocking(
        ControlProtocol.OBSERVE,
        seen -> {
          traffic.add(seen.traffic());
          slow.hear(seen.slow());
          return shapes.observe(seen, stage.report(seen.rehearsed()));
        });
    transport.serveBlocking(ControlProtocol.TRAFFIC, _ -> traffic.recent());
    Findings findings = new Findings(entries, shapes, rollCall, checks, records);
    recentNeeds = new Reused<>(findings::needs, System::nanoTime);
    Reused<Progress> recentProgress = new Reused<>(findings::progress, System::nanoTime);
    transport.serveBlocking(ControlProtocol.READINESS, findings::readiness);
    transport.serveBlocking(ControlProtocol.DRY_RUN, findings::dryRun);
    transport.serveBlocking(ControlProtocol.READINESS_BY_ID, findings::readiness);
    transport.serveBlocking(ControlProtocol.NEEDS, _ -> findings.needs());
    transport.serveBlocking(ControlProtocol.RECENT_NEEDS, _ -> recentNeeds.get());
    transport.serveBlocking(ControlProtocol.RECENT_PROGRESS, _ -> recentProgress.get());
    transport.serveBlocking(ControlProtocol.REMEMBER, shapes::remember);
    transport.serveBlocking(ControlProtocol.DISMISS, this::dismiss);
    TrafficHistory history = new TrafficHistory();
    transport.serveBlocking(ControlProtocol.HISTORY, _ -> history.all());
    every(TrafficHistory.STEP, "traffic history", () -> history.add(traffic.recent()));
    catalog.join(self, () -> Long.MAX_VALUE);
    Migrator migrator =
        new Migrator(
            catalog,
            entries,
            records,
            new Warmer(transport, catalog),
            traffic,
            slow,
            stage,
            tables -> shapes.survey(tables, Duration.ZERO));
    UnnamedMoves unnamed = new UnnamedMoves(entries, records);
    every(
        Duration.ofMillis(100),
        "migration",
        () -> {
          unnamed.nameOnce();
          migrator.runIfAsked();
        });
    every(Duration.ofMinutes(10), "pruning records", () -> prune(records));
    every(IndexChore.PAUSE, "building indexes", new IndexChore(transport, catalog, entries)::run);
    every(Duration.ofSeconds(1), "collecting needs", shapes::collectNotes);
    every(Duration.ofSeconds(30), "saving shapes", shapes::save);
    subscriptions =
        new Subscriptions(
            transport, entries, records, proxies, new OtherControllers(transport, catalog, self));
    repeat(Duration.ofMillis(250), "subscriptions", () -> subscriptions.tend(isActive()));
    repeat(BackupKeeper.PAUSE, "continuous backup", () -> backup.tend(isActive()));

    storage = new StorageChores(transport, catalog, store, backup);
    every(StorageChores.FLUSH_PAUSE, "flushing tails", storage::flush);
    // Any other store looks after its own copies.
    if (store instanceof ReplicatedStore) {
      every(StorageChores.REPAIR_PAUSE, "blob repair", storage::repair);
      every(StorageChores.SCRUB_PAUSE, "scrubbing", storage::scrub);
    }
    every(StorageChores.CLEAN_UP_PAUSE, "clean-up", storage::cleanUp);
  }

  /** For a chore that only the active controller does. */
  private void every(Duration pause, String name, Runnable chore) {
    repeat(
        pause,
        name,
        () -> {
          if (isActive()) {
            chore.run();
          }
        });
  }

  /**
   * Repeats a chore with a pause between runs. A failed run is tried again, as the cluster may be
   * in the middle of a fault.
   */
  private void repeat(Duration pause, String name, Runnable chore) {
    chores.add(
        Thread.ofPlatform()
            .daemon()
            .name(name)
            .start(() -> {
              try {
                while (!closed) {
                  try {
                    chore.run();
                  } catch (RpcException | BlobException | SqlException e) {
                    LOG.info("{} will be tried again: {}", name, e.getMessage());
                  } catch (RuntimeException e) {
                    LOG.error("{} failed", name, e);
                  }
                  Thread.sleep(pause);
                }
              } catch (InterruptedException _) {
                // Closed.
              }
            }));
  }

  public boolean isActive() {
    return catalog.fleet().withRole(Member.Role.CONTROLLER).stream()
        .limit(1)
        .anyMatch(self::equals);
  }

  private void prune(RecordWriter records) {
    entries.refresh();
    List<EntryChange> drops = Pruning.DEFAULT.drops(entries.records().toList());
    if (!drops.isEmpty()) {
      records.commit(drops.toArray(EntryChange[]::new));
    }
  }

  private boolean dismiss(long id) {
    // A run from before the dismissal must not bring the row back.
    rollCall.hearProxies();
    boolean known = shapes.dismiss(id);
    recentNeeds.forget();
    return known;
  }

  /** The objects that the controller keeps in the blob store. */
  public static List<String> savedObjects(BlobStore store) {
    return ShapeArchive.saved(store);
  }

  /** Finishes its commands, and saves what only this controller knows, for the next. */
  public void leave(Consumer<String> waitingFor) {
    subscriptions.awaitCommands(waitingFor);
    if (isActive()) {
      Futures.awaitFor(
          CompletableFuture.runAsync(shapes::save, Thread::startVirtualThread),
          TimeLimits.SILENCE.toNanos());
    }
    backup.leave();
  }

  @Override
  public void close() {
    closed = true;
    chores.forEach(Thread::interrupt);
    storage.close();
    subscriptions.close();
  }
}
