package turntable.catalog.raft;

import io.microraft.impl.log.RaftLog;
import io.microraft.impl.state.RaftState;
import java.util.function.Supplier;
import turntable.catalog.api.Absences;
import turntable.catalog.store.Operation;

/** Who is out according to this member's whole log. Such an entry holds before it is committed. */
final class LoggedAbsences {
  private final RaftState state;
  private final Supplier<Absences> applied;
  private long readIndex = -1;
  private int readTerm;
  private volatile Absences latest = Absences.NONE;

  LoggedAbsences(RaftState state, Supplier<Absences> applied) {
    this.state = state;
    this.applied = applied;
  }

  /** Reads only the entries that are new, unless the log has been cut or replaced. */
  Absences now() {
    RaftLog log = state.log();
    Absences found = latest;
    if (readIndex <= state.lastApplied()
        || readIndex > log.lastLogOrSnapshotIndex()
        || LibraryModel.termAt(log, readIndex) != readTerm) {
      readIndex = state.lastApplied();
      found = applied.get();
    }
    while (readIndex < log.lastLogOrSnapshotIndex()) {
      if (log.getLogEntry(++readIndex).getOperation() instanceof Operation.SetAbsences set) {
        found = set.absences();
      }
    }
    readTerm = log.lastLogOrSnapshotTerm();
    latest = found;
    return found;
  }

  /** What {@link #now} last gave. For any thread. */
  Absences latest() {
    return latest;
  }
}
