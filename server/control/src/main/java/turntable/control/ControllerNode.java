package turntable.control;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.blob.BlobException;
import turntable.blob.BlobStore;
import turntable.blob.ReplicatedStore;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.EntryChange;
import turntable.catalog.api.Member;
import turntable.control.backup.BackupDuty;
import turntable.control.backup.BackupKeeper;
import turntable.control.entries.EntryCache;
import turntable.control.migration.Migrator;
import turntable.control.migration.Pruning;
import turntable.control.migration.UnnamedMoves;
import turntable.control.migration.Warmer;
import turntable.control.shapes.ShapeArchive;
import turntable.control.shapes.ShapeBook;
import turntable.control.storage.IndexChore;
import turntable.control.storage.StorageChores;
import turntable.control.subscription.OtherControllers;
import turntable.control.subscription.Subscriptions;
import turntable.control.traffic.TrafficHistory;
import turntable.controlapi.ControlProtocol;
import turntable.controlapi.RecordWriter;
import turntable.net.RpcException;
import turntable.net.Transport;
import turntable.sql.SqlException;

/**
 * The controller. Of several, the first live one by name works, and is the one that proxies report
 * to. Two may overlap for a moment, so every chore is safe to run twice.
 */
public final class ControllerNode implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ControllerNode.class);

  private final Catalog catalog;
  private final Member self;
  private final Adviser adviser;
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
    adviser = new Adviser(transport, catalog, store, firstDatabase);
    Adviser.serve(transport, () -> adviser, () -> adviser);
    EntryCache entries = adviser.entries;
    RecordWriter records = adviser.records;
    ShapeBook shapes = adviser.shapes;
    every(TrafficHistory.STEP, "traffic history", adviser::noteTraffic);
    catalog.join(self, () -> Long.MAX_VALUE);
    Migrator migrator =
        new Migrator(
            catalog,
            entries,
            records,
            new Warmer(transport, catalog),
            adviser.traffic,
            adviser.slow,
            adviser.stage,
            tables -> shapes.survey(tables, Duration.ZERO));
    UnnamedMoves unnamed = new UnnamedMoves(entries, records);
    every(
        Duration.ofMillis(100),
        "migration",
        () -> {
          unnamed.nameOnce();
          migrator.runIfAsked();
        });
    every(Duration.ofMinutes(10), "pruning records", () -> prune(entries, records));
    every(IndexChore.PAUSE, "building indexes", new IndexChore(transport, catalog, entries)::run);
    every(Duration.ofSeconds(1), "collecting needs", shapes::collectNotes);
    every(Adviser.SAVE_EVERY, "saving shapes", shapes::save);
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
    return ControlProtocol.controllerIn(catalog).filter(self::equals).isPresent();
  }

  private static void prune(EntryCache entries, RecordWriter records) {
    entries.refresh();
    List<EntryChange> drops = Pruning.DEFAULT.drops(entries.records().toList());
    if (!drops.isEmpty()) {
      records.commit(drops.toArray(EntryChange[]::new));
    }
  }

  /** The objects that the controller keeps in the blob store. */
  public static List<String> savedObjects(BlobStore store) {
    return ShapeArchive.saved(store);
  }

  /** Finishes its commands, and saves what only this controller knows, for the next. */
  public void leave(Consumer<String> waitingFor) {
    subscriptions.awaitCommands(waitingFor);
    if (isActive()) {
      adviser.saveBeforeLeaving();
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
