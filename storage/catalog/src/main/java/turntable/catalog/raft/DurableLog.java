package turntable.catalog.raft;

import io.microraft.RaftEndpoint;
import io.microraft.model.log.*;
import io.microraft.model.persistence.*;
import io.microraft.persistence.RaftStore;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import turntable.catalog.host.Disk;
import turntable.catalog.state.StateChunk;
import turntable.catalog.store.LogRecord;
import turntable.catalog.store.SegmentedLog;
import turntable.catalog.store.Snapshot;
import turntable.catalog.store.SnapshotFiles;

/** The library's store, on our files. */
final class DurableLog implements RaftStore {
  private final RaftThread thread;
  private final SegmentedLog log;
  private final SnapshotFiles snapshots;
  private final Map<Integer, StateChunk> received = new TreeMap<>();
  private final LogSyncs syncs;
  private boolean deferring;
  private volatile long throughVote;

  private long receivingIndex;
  private long lastLargeIndex;

  DurableLog(RaftThread thread, SegmentedLog log, Disk disk) {
    this.thread = thread;
    this.log = log;
    snapshots = new SnapshotFiles(disk);
    syncs = new LogSyncs(thread, log);
  }

  LogSyncs syncs() {
    return syncs;
  }

  long lastLargeIndex() {
    return lastLargeIndex;
  }

  /** While the step runs, a flush only starts a sync. Its answers must wait for {@link #syncs}. */
  void deferringSyncs(Runnable step) {
    deferring = true;
    try {
      step.run();
    } finally {
      deferring = false;
    }
  }

  /**
   * Only ever a chunk from the leader. The whole snapshot must be durable before it is
   * acknowledged.
   */
  @Override
  public void persistSnapshotChunk(SnapshotChunk chunk) {
    if (receivingIndex != chunk.getIndex()) {
      received.clear();
      receivingIndex = chunk.getIndex();
    }
    received.put(chunk.getSnapshotChunkIndex(), (StateChunk) chunk.getOperation());
    if (received.size() == chunk.getSnapshotChunkCount()) {
      thread.runOrThrow(() -> {
        log.flush();
        snapshots.write(
            new Snapshot(
                LibraryModel.header(
                    chunk.getIndex(),
                    chunk.getTerm(),
                    chunk.getGroupMembersView(),
                    received.size()),
                List.copyOf(received.values())));
        snapshots.deleteBefore(chunk.getIndex());
      });
      received.clear();
    }
  }

  @Override
  public void deleteSnapshotChunks(long index, int count) {
    received.clear();
  }

  /** It only starts the sync. A message that rests on the vote must wait for {@link #syncs}. */
  @Override
  public void persistAndFlushTerm(RaftTermPersistentState state) {
    RaftEndpoint candidate = state.getVotedFor();
    long before = log.added();
    log.add(
        new LogRecord.Vote(state.getTerm(), candidate == null ? null : Seat.addressOf(candidate)));
    if (log.added() > before) {
      throughVote = log.added();
      // Afterwards, so that a new term and the vote in it share one sync.
      thread.post(syncs::start);
    }
  }

  /** Whether the newest term or vote is not on disk yet. For any thread. */
  boolean isStoringVote() {
    return log.flushed() < throughVote;
  }

  @Override
  public void persistLogEntries(List<LogEntry> entries) {
    for (LogEntry entry : entries) {
      LogRecord.Item item = LibraryModel.toItem(entry);
      log.add(item);
      lastLargeIndex = item.operation().isLarge() ? item.index() : lastLargeIndex;
    }
  }

  @Override
  public void truncateLogEntriesFrom(long index) {
    log.add(new LogRecord.Truncate(index));
  }

  @Override
  public void flush() {
    if (deferring) {
      syncs.start();
    } else {
      thread.runOrThrow(log::flush);
    }
  }

  @Override
  public void truncateLogEntriesUntil(long index) {
    // Files go once the snapshot that covers them is durable.
  }

  @Override
  public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {
    // It follows from the settings and the group.
  }

  @Override
  public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {
    // The identity file has them.
  }

  void close() throws IOException {
    log.close();
  }
}
