package turntable.catalog.raft;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import turntable.catalog.host.Disk;
import turntable.catalog.store.SegmentedLog;
import turntable.catalog.store.SnapshotFiles;
import turntable.net.Method;

/**
 * Saves this member's own snapshots off its thread, and then deletes the log's files that they
 * cover. It rests between steps, so that the log's syncs have the disk for most of the time.
 */
final class SnapshotWriter {
  private static final int REST_PER_WORK = 2;

  /** A slow disk is not made slower still. */
  private static final long LONGEST_REST_NANOS = Duration.ofMillis(20).toNanos();

  private final RaftThread thread;
  private final SegmentedLog log;
  private final Disk disk;
  private final SnapshotFiles files;
  private CompletableFuture<Method.Nothing> idle =
      CompletableFuture.completedFuture(Method.NOTHING);
  private volatile @Nullable OwnSnapshot waiting;
  private volatile boolean hurried;

  /** Only for the one write that is under way. */
  private long workingSince;

  SnapshotWriter(RaftThread thread, SegmentedLog log, Disk disk) {
    this.thread = thread;
    this.log = log;
    this.disk = disk;
    files = new SnapshotFiles(disk);
  }

  /** It takes the place of any other that is still waiting for its turn. */
  void save(OwnSnapshot snapshot) {
    waiting = snapshot;
    if (idle.isDone()) {
      idle = new CompletableFuture<>();
      startNext();
    }
  }

  /** Writes without rests what is under way or waiting, and then completes. */
  CompletableFuture<Method.Nothing> hurry() {
    hurried = !idle.isDone();
    return idle;
  }

  private void startNext() {
    OwnSnapshot next = waiting;
    waiting = null;
    if (next == null) {
      hurried = false;
      idle.complete(Method.NOTHING);
      return;
    }
    thread.background(() -> {
      write(next);
      thread.post(this::startNext);
    });
  }

  private void write(OwnSnapshot snapshot) throws IOException {
    workingSince = thread.scheduler().nanoTime();
    // A member can apply entries that only the others have synced.
    log.flush();
    files.write(snapshot.cut(), this::rest);
    files.deleteBefore(snapshot.index());
    for (String name : log.releaseThrough(snapshot.index())) {
      rest();
      disk.delete(name);
    }
  }

  private void rest() {
    if (waiting == null && !hurried && !thread.isStopped()) {
      long worked = thread.scheduler().nanoTime() - workingSince;
      thread
          .scheduler()
          .rest(Duration.ofNanos(Math.min(REST_PER_WORK * worked, LONGEST_REST_NANOS)));
    }
    workingSince = thread.scheduler().nanoTime();
  }
}
