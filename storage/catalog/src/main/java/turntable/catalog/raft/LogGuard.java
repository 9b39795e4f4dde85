package turntable.catalog.raft;

import io.microraft.impl.log.RaftLog;
import io.microraft.impl.state.RaftState;
import java.util.List;
import java.util.function.Supplier;
import turntable.catalog.raft.Message.Append;
import turntable.catalog.raft.Message.Envelope;
import turntable.catalog.raft.Message.Offer;
import turntable.catalog.store.LogRecord;

/** Checks and adjusts a leader's messages where the library assumes that logs never shrink. */
final class LogGuard {
  private final RaftState state;
  private final Supplier<Reigns> reigns;

  LogGuard(RaftState state, Supplier<Reigns> reigns) {
    this.reigns = reigns;
    this.state = state;
  }

  /** The message to hand to the library. */
  Message admit(Envelope envelope) {
    Message message = envelope.message();
    if (envelope.term() < state.term()) {
      return message;
    }
    if (message instanceof Append append) {
      checkLeadersAgree(append, envelope.previousLeader());
      checkCommittedEntriesAgree(append, envelope.term());
    }
    return message instanceof Offer offer ? prepareFor(offer) : message;
  }

  /** The library takes entries of one index and term to be the same. */
  private void checkLeadersAgree(Append append, long previousLeader) {
    int term = append.previousTerm();
    checkLeader(term, previousLeader);
    for (LogRecord.Item entry : append.entries()) {
      if (entry.term() != term) {
        term = entry.term();
        checkLeader(term, Reigns.leaderIn(entry.operation()));
      }
    }
  }

  private void checkLeader(int term, long leader) {
    if (reigns.get().contradict(term, leader)) {
      throw new IllegalStateException(
          "this member's log is of another history than the leader's, since one of them went on from old disks; put every member's right disk back, or if the leader's is right, move this directory aside and start the member empty");
    }
  }

  private void checkCommittedEntriesAgree(Append append, int term) {
    long committed = state.commitIndex();
    long overlap = committed - append.previousIndex();
    if (committed == 0 || overlap < 0) {
      return;
    }
    int committedTerm = LibraryModel.termAt(state.log(), committed);
    List<LogRecord.Item> entries = append.entries();
    boolean differs =
        overlap <= entries.size()
            && committedTerm
                != (overlap == 0 ? append.previousTerm() : entries.get((int) overlap - 1).term());
    if (differs || (term > committedTerm && append.leaderLastIndex() < committed)) {
      throw new IllegalStateException(
          "this member holds commits that the others gave up in a forced recovery; move its directory aside and start it empty");
    }
  }

  private Message prepareFor(Offer offer) {
    long index = offer.header().index();
    if (index < state.commitIndex()) {
      // The library would not answer, and the leader would go on offering.
      return new Append(index, offer.header().term(), List.of(), index, index, offer.flow());
    }
    RaftLog log = state.log();
    if (index > state.commitIndex()
        && index <= log.lastLogOrSnapshotIndex()
        && LibraryModel.termAt(log, index) != offer.header().term()) {
      // The library does this after saving the snapshot, so a crash could leave these entries to
      // follow it.
      log.truncateEntriesFrom(index);
      if (state.effectiveGroupMembers().getLogIndex() >= index) {
        state.revertGroupMembers();
      }
    }
    return offer;
  }
}
