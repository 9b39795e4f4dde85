package turntable.catalog.raft;

import io.microraft.impl.state.RaftState;
import io.microraft.impl.statemachine.InternalCommitAware;
import io.microraft.model.log.LogEntry;
import io.microraft.statemachine.StateMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Absences;
import turntable.catalog.protocol.AppliedBatch;
import turntable.catalog.protocol.Request;
import turntable.catalog.state.CatalogState;
import turntable.catalog.state.Command;
import turntable.catalog.state.Limits;
import turntable.catalog.state.StateChunk;
import turntable.catalog.store.Operation;
import turntable.catalog.store.Snapshot;

/** Applies committed entries to the catalog's state. */
final class Applier implements StateMachine, InternalCommitAware {
  /** A term in which this member led, and how far it has applied that term's entries. */
  record Reign(int term, long firstIndex, long index) {}

  private final long incarnation;
  private final Limits limits;
  private final RaftThread thread;
  private final Snapshots snapshots;
  private final Supplier<RaftState> raft;
  private final LongConsumer rejoined;
  private final RecentBatches recent = new RecentBatches();
  private volatile CatalogState state;
  private volatile Reigns reigns;
  private Absences absences;
  private volatile int appliedTerm;
  private volatile @Nullable Reign reign;

  Applier(
      long incarnation,
      @Nullable Snapshot stored,
      Limits limits,
      RaftThread thread,
      Snapshots snapshots,
      Supplier<RaftState> raft,
      LongConsumer rejoined) {
    this.incarnation = incarnation;
    reigns =
        stored == null
            ? Reigns.NONE
            : Reigns.in(stored.chunks(), stored.header().term(), stored.header().index());
    absences = stored == null ? Absences.NONE : absencesIn(stored.chunks());
    this.limits = limits;
    this.thread = thread;
    this.snapshots = snapshots;
    this.raft = raft;
    this.rejoined = rejoined;
    state = new CatalogState(limits);
    // Linking this code takes milliseconds, which no read point should wait for.
    var _ = state.copy();
  }

  /** For any thread. */
  CatalogState state() {
    return state;
  }

  /** For any thread. */
  RecentBatches recent() {
    return recent;
  }

  /** The newest term whose first entry has been applied. For any thread. */
  int appliedTerm() {
    return appliedTerm;
  }

  /** The last one, if any. It covers whatever the state showed during it. For any thread. */
  @Nullable Reign reign() {
    return reign;
  }

  /** Those of the applied entries. For any thread. */
  Reigns reigns() {
    return reigns;
  }

  /** Those of the applied entries. */
  Absences absences() {
    return absences;
  }

  private static Absences absencesIn(List<StateChunk> chunks) {
    for (StateChunk chunk : chunks) {
      if (chunk instanceof StateChunk.Absent absent) {
        return absent.absences();
      }
    }
    return Absences.NONE;
  }

  /** What a snapshot holds beside the state. */
  List<StateChunk> ownChunks() {
    return absences.equals(Absences.NONE)
        ? List.of(reigns.toChunk())
        : List.of(new StateChunk.Absent(absences), reigns.toChunk());
  }

  Reigns reignsOfWholeLog() {
    return reigns.withRestOf(raft.get());
  }

  private void extendReign(int term, long index) {
    Reign last = reign;
    if (last != null && last.term() == term) {
      reign = new Reign(term, last.firstIndex(), index);
    } else if (raft.get().leaderState() != null && raft.get().term() == term) {
      reign = new Reign(term, index, index);
    }
  }

  @Override
  public Object runOperation(long index, Object operation) {
    List<List<Command.Result>> results = new ArrayList<>();
    thread.runOrThrow(() -> {
      LogEntry entry = raft.get().log().getLogEntry(index);
      reigns = reigns.with(entry);
      extendReign(entry.getTerm(), index);
      switch ((Operation) operation) {
        case Operation.Commands commands -> {
          for (byte[] batch : commands.batches()) {
            results.add(apply(batch, commands.timeMillis()));
          }
        }
        case Operation.NewTerm _ -> {}
        case Operation.Rejoin(long incarnation) -> rejoined.accept(incarnation);
        case Operation.SetAbsences set -> absences = set.absences();
        case Operation.ChangeMembers _ ->
            throw new IllegalStateException("the library applies changes of members");
      }
      appliedTerm = entry.getTerm();
      snapshots.applied(state, index, ((Operation) operation).weight());
    });
    return results;
  }

  private List<Command.Result> apply(byte[] batch, long timeMillis) {
    List<Command> commands = Request.Commands.CODEC.fromBytes(batch).list();
    List<Command.Result> results = new ArrayList<>(commands.size());
    for (Command command : commands) {
      results.add(state.apply(command, timeMillis));
    }
    long position = state.position();
    if (state.entry(AppliedBatch.WANTED_BY).isPresent()) {
      recent.add(AppliedBatch.of(position - results.size(), timeMillis, batch, results));
    } else {
      recent.skipTo(position);
    }
    return results;
  }

  @Override
  public void onInternalCommit(long index) {
    thread.runOrThrow(() -> snapshots.membersChanged(state, index));
  }

  @Override
  public void takeSnapshot(long index, Consumer<Object> chunks) {
    thread.runOrThrow(() -> {
      throw new IllegalStateException("no snapshot was taken at " + index);
    });
  }

  @Override
  public void installSnapshot(long index, List<Object> chunks) {
    thread.runOrThrow(() -> {
      List<StateChunk> ours = chunks.stream().map(StateChunk.class::cast).toList();
      state = new CatalogState(limits, ours);
      recent.skipTo(state.position());
      absences = absencesIn(ours);
      reigns = Reigns.in(ours, LibraryModel.termAt(raft.get().log(), index), index);
    });
    snapshots.installed();
  }

  @Override
  public Object getNewTermOperation() {
    return new Operation.Rejoin(incarnation);
  }
}
