package turntable.catalog.raft;

import io.microraft.impl.log.RaftLog;
import io.microraft.impl.state.RaftState;
import io.microraft.impl.statemachine.InternalCommitAware;
import io.microraft.statemachine.StateMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import turntable.catalog.protocol.Request;
import turntable.catalog.state.CatalogState;
import turntable.catalog.state.Command;
import turntable.catalog.state.StateChunk;
import turntable.catalog.store.Operation;
import turntable.catalog.store.Snapshot;

/**
 * Applies committed entries to the catalog's state, and takes snapshots. The library's own
 * snapshots would be written on its thread and take no account of bytes, so we always get in first.
 */
final class Applier implements StateMachine, InternalCommitAware {
  /**
   * Entries kept behind a snapshot, so that a follower that is slightly behind need not fetch it.
   */
  private static final int KEPT_FRACTION = 8;

  private final Tuning tuning;
  private final RaftThread thread;
  private final DurableLog store;
  private final Supplier<RaftState> raft;
  private final LongConsumer rejoined;
  private final int libraryPeriod;
  private long bytesSinceSnapshot;
  private long snapshotAtBytes;
  private volatile CatalogState state;
  private volatile int appliedTerm;

  /**
   * {@code libraryPeriod} is the number of entries at whose multiples the library would take a
   * snapshot.
   */
  Applier(
      Tuning tuning,
      int libraryPeriod,
      RaftThread thread,
      DurableLog store,
      Supplier<RaftState> raft,
      LongConsumer rejoined) {
    this.tuning = tuning;
    this.libraryPeriod = libraryPeriod;
    this.thread = thread;
    this.store = store;
    this.raft = raft;
    this.rejoined = rejoined;
    state = new CatalogState(tuning.limits());
    snapshotAtBytes = tuning.snapshotBytes();
  }

  /** For any thread. */
  CatalogState state() {
    return state;
  }

  /** The newest term whose first entry has been applied. For any thread. */
  int appliedTerm() {
    return appliedTerm;
  }

  @Override
  public Object runOperation(long index, Object operation) {
    List<List<Command.Result>> results = new ArrayList<>();
    thread.runOrThrow(() -> {
      switch ((Operation) operation) {
        case Operation.Commands commands -> {
          for (byte[] batch : commands.batches()) {
            results.add(apply(batch, commands.timeMillis()));
          }
        }
        case Operation.NewTerm _ -> appliedTerm = raft.get().log().getLogEntry(index).getTerm();
        case Operation.Rejoin(long incarnation) -> rejoined.accept(incarnation);
        case Operation.ChangeMembers _ ->
            throw new IllegalStateException("the library applies changes of members");
      }
      bytesSinceSnapshot += ((Operation) operation).weight();
      if (bytesSinceSnapshot >= snapshotAtBytes
          || index - raft.get().log().snapshotIndex() >= tuning.snapshotEntries()
          || index % libraryPeriod == 0) {
        snapshot(index);
      }
    });
    return results;
  }

  private List<Command.Result> apply(byte[] batch, long timeMillis) {
    List<Command> commands = Request.Commands.CODEC.fromBytes(batch).list();
    List<Command.Result> results = new ArrayList<>(commands.size());
    for (Command command : commands) {
      results.add(state.apply(command, timeMillis));
    }
    return results;
  }

  /** With no entries kept, a new member starts from a snapshot, which names the group. */
  @Override
  public void onInternalCommit(long index) {
    thread.runOrThrow(() -> snapshotKeepingAfter(index, index));
  }

  private void snapshot(long index) {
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
    snapshotKeepingAfter(index, keptAfter);
  }

  private void snapshotKeepingAfter(long index, long keptAfter) {
    RaftLog log = raft.get().log();
    var members = raft.get().committedGroupMembers();
    List<StateChunk> chunks = state.snapshot();
    Snapshot snapshot =
        new Snapshot(
            new Snapshot.Header(
                index,
                log.getLogEntry(index).getTerm(),
                members.getLogIndex(),
                Seat.addressesOf(members.getMembers()),
                chunks.size()),
            chunks);
    log.setSnapshot(LibraryModel.toEntry(snapshot), keptAfter);
    store.saveInBackground(snapshot);
    bytesSinceSnapshot = 0;
    snapshotAtBytes = Math.max(tuning.snapshotBytes(), state.totals().tailBytes());
  }

  @Override
  public void takeSnapshot(long index, Consumer<Object> chunks) {
    thread.runOrThrow(() -> {
      throw new IllegalStateException("no snapshot was taken at " + index);
    });
  }

  @Override
  public void installSnapshot(long index, List<Object> chunks) {
    thread.runOrThrow(() ->
        state =
            new CatalogState(
                tuning.limits(), chunks.stream().map(StateChunk.class::cast).toList()));
    bytesSinceSnapshot = 0;
  }

  @Override
  public Object getNewTermOperation() {
    return new Operation.NewTerm();
  }
}
