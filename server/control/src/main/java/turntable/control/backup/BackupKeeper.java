package turntable.control.backup;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import turntable.blob.BlobException;
import turntable.catalog.api.Entry;
import turntable.catalog.protocol.AppliedBatch;
import turntable.controlapi.ContinuousBackup;
import turntable.controlapi.ContinuousBackup.Progress;
import turntable.net.Deadline;
import turntable.net.RpcException;
import turntable.net.Transport;
import turntable.table.TableHistory;

/** Ships for as long as the catalog has an order, and holds clean-up back meanwhile. */
public final class BackupKeeper implements BackupDuty, AutoCloseable {
  public static final Duration PAUSE = Duration.ofMillis(250);

  /**
   * After this, clean-up goes on, so that an absent destination cannot fill the cluster's disks.
   */
  private static final Duration MAX_HOLD = Duration.ofHours(1);

  private static final Duration MAX_LEAVING = Duration.ofSeconds(2);
  private static final long LOOK_EVERY_NANOS = Duration.ofMillis(20).toNanos();

  private final Shipper.Cluster cluster;
  private final Function<ContinuousBackup.Place, Folder> folders;
  private volatile @Nullable Shipping shipping;
  private boolean closed;

  public BackupKeeper(Shipper.Cluster cluster, Function<ContinuousBackup.Place, Folder> folders) {
    this.cluster = cluster;
    this.folders = folders;
  }

  @Override
  public void tend(boolean active) {
    follow(active ? order() : null);
  }

  private @Nullable Entry order() {
    return cluster.catalog().version() < AppliedBatch.SINCE_VERSION
        ? null
        : ContinuousBackup.stored(cluster.catalog(), TableHistory.deadline()).orElse(null);
  }

  private synchronized void follow(@Nullable Entry order) {
    Shipping running = shipping;
    if (running != null && (order == null || order.definedAt() != running.orderedAt())) {
      running.close();
      shipping = null;
    }
    if (order != null && shipping == null && !closed) {
      ContinuousBackup wanted = ContinuousBackup.TYPE.read(order);
      shipping =
          new Shipping(
              cluster, () -> folders.apply(wanted.place()), order.definedAt(), wanted.retention());
    }
  }

  public Progress progress() {
    Shipping running = shipping;
    return running == null ? new Progress(0, null, 0, null) : running.progress();
  }

  /**
   * No command after this moment names a file that is garbage by now. So the backup has all that it
   * needs of them once it has come this far, by the log or by a base.
   */
  @Override
  public void awaitCopies() {
    long position = Shipper.confirmedPosition(cluster.catalog());
    Entry order = order();
    while (order != null) {
      Shipping running = shipping;
      if (running == null
          || running.orderedAt() != order.definedAt()
          || Thread.currentThread().isInterrupted()) {
        throw new BlobException(
            BlobException.Reason.UNAVAILABLE, "the continuous backup may still need the files");
      }
      if (running.hasReached(position) || running.stalledFor().compareTo(MAX_HOLD) > 0) {
        return;
      }
      LockSupport.parkNanos(LOOK_EVERY_NANOS);
    }
  }

  @Override
  public void leave() {
    Shipping running = shipping;
    if (running == null) {
      return;
    }
    Deadline patience = Deadline.after(MAX_LEAVING);
    try {
      long position =
          Transport.await(cluster.catalog().readPoint(new long[0], patience)).position();
      while (!running.hasReached(position) && !patience.passed()) {
        LockSupport.parkNanos(LOOK_EVERY_NANOS);
      }
    } catch (RpcException _) {
      // The next controller ships the rest.
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    follow(null);
  }
}
