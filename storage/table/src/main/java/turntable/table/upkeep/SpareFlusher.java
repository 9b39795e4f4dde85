package turntable.table.upkeep;

import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.blob.BlobStore;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.Fleet;
import turntable.catalog.api.Member;
import turntable.net.Transport;
import turntable.table.TableHistory;

/**
 * While no controller runs, the first engine node keeps many short tails from filling the catalog.
 * Whoever is in charge may be unable to flush, so at twice the limit the first two step in.
 */
public final class SpareFlusher implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SpareFlusher.class);

  private static final int SPARES = 2;

  /** The leader goes through all tables for each look. */
  private static final int ROUNDS_PER_LOOK = 5;

  private final Catalog catalog;
  private final Member self;
  private final long totalBytes;
  private final TailFlusher flusher;
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("spare flusher").factory());

  private long rounds;

  /** It leaves the tails alone until they add up to more than {@code totalBytes}. */
  public SpareFlusher(
      Catalog catalog, Member self, long totalBytes, BlobStore blobs, TailFlusher.Writers writers) {
    this.catalog = catalog;
    this.self = self;
    this.totalBytes = totalBytes;
    flusher = new TailFlusher(catalog, blobs, totalBytes, writers);
  }

  public void start() {
    var _ = timer.scheduleWithFixedDelay(this::flushIfNeeded, 1, 1, TimeUnit.SECONDS);
  }

  public void flushIfNeeded() {
    try {
      Fleet fleet = catalog.fleet();
      int place = fleet.engines().indexOf(self);
      boolean inCharge = place == 0 && fleet.withRole(Member.Role.CONTROLLER).isEmpty();
      if (place >= 0
          && place < SPARES
          && (inCharge || ++rounds % ROUNDS_PER_LOOK == 0)
          && Transport.await(catalog.largestTails(0, TableHistory.deadline())).totalBytes()
              > (inCharge ? totalBytes : 2 * totalBytes)) {
        flusher.flushLargest();
      }
    } catch (RuntimeException e) {
      LOG.warn("Could not flush in the controller's place: {}", e.toString());
    }
  }

  @Override
  public void close() {
    timer.shutdownNow();
    flusher.close();
  }
}
