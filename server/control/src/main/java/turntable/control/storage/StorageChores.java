package turntable.control.storage;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.blob.BlobRepair;
import turntable.blob.BlobStore;
import turntable.blob.LostNodes;
import turntable.blob.Spares;
import turntable.catalog.api.Catalog;
import turntable.control.backup.BackupDuty;
import turntable.controlapi.Retention;
import turntable.net.Transport;
import turntable.table.upkeep.BackupHold;
import turntable.table.upkeep.TableCleanUp;
import turntable.table.upkeep.TailFlusher;
import turntable.table.upkeep.WriterFlushes;

/** The storage work that the controller repeats. Each chore has one thread. */
public final class StorageChores implements AutoCloseable {
  public static final Duration FLUSH_PAUSE = Duration.ofSeconds(1);
  public static final Duration REPAIR_PAUSE = Duration.ofSeconds(3);
  public static final Duration CLEAN_UP_PAUSE = Duration.ofSeconds(5);

  /** One group at a time, so that every copy is read about once a day. */
  public static final Duration SCRUB_PAUSE = Duration.ofDays(1).dividedBy(BlobRepair.GROUPS);

  /** A sweep lists every file, so files outstay the retention by up to this share of it. */
  private static final int SWEEPS_PER_RETENTION = 6;

  /** After a round of this many, the next follows at once. */
  private static final int MANY_FLUSHES = 500;

  private static final Logger LOG = LoggerFactory.getLogger(StorageChores.class);

  private final InstantSource clock = new SteadyClock(InstantSource.system(), System::nanoTime);
  private final Catalog catalog;
  private final TailFlusher flusher;
  private final BlobRepair repair;
  private final LostNodes lost = new LostNodes();
  private final Spares spares;
  private final TableCleanUp cleanUp;
  private final BackupHold.Watch backups;

  /** Starts anywhere, so that frequent restarts do not leave the later groups unread. */
  private int nextGroup = ThreadLocalRandom.current().nextInt(BlobRepair.GROUPS);

  private List<String> nodesDown = List.of();
  private Instant lastSweep = Instant.EPOCH;

  public StorageChores(Transport transport, Catalog catalog, BlobStore store, BackupDuty backup) {
    this.catalog = catalog;
    flusher =
        new TailFlusher(
            catalog, store, TailFlusher.DEFAULT_TOTAL_BYTES, new WriterFlushes(transport, catalog));
    repair = new BlobRepair(transport, catalog);
    spares = new Spares(transport, catalog);
    cleanUp = new TableCleanUp(catalog, store, backup::awaitCopies);
    backups = new BackupHold.Watch(catalog);
  }

  public void flush() {
    while (flusher.flushLargest() >= MANY_FLUSHES && !Thread.currentThread().isInterrupted()) {
      LOG.debug("Flushing goes on");
    }
  }

  public void repair() {
    while (repairOnce().unfinished() && !Thread.currentThread().isInterrupted()) {
      LOG.debug("Repair goes on");
    }
  }

  private BlobRepair.Report repairOnce() {
    BlobRepair.Report report = repair.repair();
    if (!report.nodesDown().equals(nodesDown)) {
      nodesDown = report.nodesDown();
      LOG.info("Blob nodes down: {}", nodesDown);
    }
    List<String> givenUp = lost.among(nodesDown, report.nodes(), clock.instant());
    if (LostNodes.needSpares(nodesDown, report.nodes())) {
      spares.replace(givenUp);
    } else {
      for (String node : givenUp) {
        if (repair.remove(node)) {
          LOG.info("Blob node {} is being removed", node);
        }
      }
    }
    return report;
  }

  public void scrub() {
    int damaged = repair.scrub(nextGroup);
    if (damaged > 0) {
      LOG.warn(
          "{} damaged copies in blob group {} will be replaced; check the disks",
          damaged,
          nextGroup);
    }
    nextGroup = (nextGroup + 1) % BlobRepair.GROUPS;
  }

  public void cleanUp() {
    cleanUp(clock);
  }

  void cleanUp(InstantSource time) {
    Instant now = time.instant();
    Duration retention = Retention.of(catalog).duration();

    if (lastSweep.plus(retention.dividedBy(SWEEPS_PER_RETENTION)).isAfter(now)
        || backups.isHeld(now)) {
      return;
    }
    lastSweep = now;
    cleanUp
        .sweepOlderThan(retention, time)
        .ifPresent(swept -> {
          if (swept.deleted() > 0) {
            LOG.info(
                "Clean-up deleted {} files behind position {}", swept.deleted(), swept.horizon());
          }
          flusher.flush(swept.untidy());
        });
  }

  @Override
  public void close() {
    flusher.close();
  }
}
