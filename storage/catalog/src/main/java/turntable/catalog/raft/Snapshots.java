package turntable.catalog.raft;

import io.microraft.impl.log.RaftLog;
import io.microraft.impl.state.RaftState;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import turntable.catalog.state.CatalogState;
import turntable.catalog.state.StateChunk;
import turntable.catalog.state.StateCopy;
import turntable.net.Method;

/**
 * Decides when this member takes a snapshot. The library's own would be written on its thread and
 * take no account of bytes, so we always get in first.
 */
final class Snapshots {
  /**
   * Entries kept behind a snapshot, so that a follower that is slightly behind need not fetch it.
   */
  private static final int KEPT_FRACTION = 8;

  /** A log shorter than this part of the usual is replayed sooner than a snapshot is written. */
  private static final int WORTHWHILE_FRACTION = 16;

  private final Tuning tuning;
  private final int libraryPeriod;
  private final SnapshotWriter writer;
  private final Supplier<RaftState> raft;
  private final Supplier<List<StateChunk>> ownChunks;

  /** This member's share of the tuning's sizes. */
  private final int percent;

  private long bytesSinceSaved;
  private long entriesSinceSaved;
  private long dueAtBytes;

  /** The library would take a snapshot at each multiple of {@code libraryPeriod}. */
  Snapshots(
      Tuning tuning,
      int libraryPeriod,
      int percent,
      SnapshotWriter writer,
      Supplier<RaftState> raft,
      Supplier<List<StateChunk>> ownChunks) {
    this.ownChunks = ownChunks;
    this.tuning = tuning;
    this.libraryPeriod = libraryPeriod;
    this.writer = writer;
    this.raft = raft;
    this.percent = percent;
    dueAtBytes = tuning.snapshotBytes();
  }

  /** To be called after each entry. */
  void applied(CatalogState state, long index, long bytes) {
    bytesSinceSaved += bytes;
    entriesSinceSaved++;
    if (100 * bytesSinceSaved >= percent * dueAtBytes
        || 100 * entriesSinceSaved >= (long) percent * tuning.snapshotEntries()) {
      save(state, index, keptAfter(index));
    } else if (index % libraryPeriod == 0) {
      // All members get here together, so this one stays in memory.
      var _ = take(state, index, keptAfter(index));
    }
  }

  /** With no entries kept, a new member starts from a snapshot, which names the group. */
  void membersChanged(CatalogState state, long index) {
    save(state, index, index);
  }

  /** The state has been replaced by a snapshot that is on disk. */
  void installed() {
    bytesSinceSaved = 0;
    entriesSinceSaved = 0;
  }

  /** Completes once a restart would replay little. */
  CompletableFuture<Method.Nothing> shortenReplay(CatalogState state) {
    long index = raft.get().lastApplied();
    if (bytesSinceSaved >= dueAtBytes / WORTHWHILE_FRACTION
        && index > raft.get().log().snapshotIndex()) {
      save(state, index, keptAfter(index));
    }
    return writer.hurry();
  }

  private long keptAfter(long index) {
    RaftLog log = raft.get().log();
    long keptAfter = index;
    for (long bytes = 0;
        bytes < tuning.snapshotBytes() / KEPT_FRACTION
            && index - keptAfter < tuning.snapshotEntries() / KEPT_FRACTION
            && keptAfter > 1
            && log.containsLogEntry(keptAfter);
        keptAfter--) {
      bytes += LibraryModel.toItem(log.getLogEntry(keptAfter)).operation().weight();
    }
    return keptAfter;
  }

  private void save(CatalogState state, long index, long keptAfter) {
    writer.save(take(state, index, keptAfter));
    installed();
    dueAtBytes = Math.max(tuning.snapshotBytes(), state.totals().tailBytes());
  }

  private OwnSnapshot take(CatalogState state, long index, long keptAfter) {
    RaftLog log = raft.get().log();
    var members = raft.get().committedGroupMembers();
    StateCopy copy = state.copy();
    ownChunks.get().forEach(copy::add);
    OwnSnapshot snapshot =
        new OwnSnapshot(
            index,
            log.getLogEntry(index).getTerm(),
            LibraryModel.view(members.getLogIndex(), Seat.addressesOf(members.getMembers())),
            copy);
    log.setSnapshot(snapshot, keptAfter);
    return snapshot;
  }
}
