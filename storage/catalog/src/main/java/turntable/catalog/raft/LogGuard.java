package turntable.catalog.raft;

import io.microraft.impl.log.RaftLog;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.LeaderState;
import io.microraft.impl.state.RaftState;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.catalog.raft.Message.Append;
import turntable.catalog.raft.Message.Envelope;
import turntable.catalog.raft.Message.Offer;
import turntable.catalog.raft.Message.Refused;
import turntable.catalog.raft.Message.Want;
import turntable.catalog.store.LogRecord;
import turntable.net.Address;

/**
 * Adjusts arriving messages where the library assumes that logs never shrink. By itself it would
 * never send a follower again what that follower once acknowledged, and would search for agreement
 * one entry a round trip.
 */
final class LogGuard {
  private final RaftState state;

  LogGuard(RaftState state) {
    this.state = state;
  }

  /** The message to hand to the library, or null for none. */
  @Nullable Message admit(Envelope envelope) {
    Message message = envelope.message();
    if (envelope.term() < state.term()) {
      return message;
    }
    if (message instanceof Append append) {
      checkCommittedEntriesAgree(append, envelope.term());
    }
    if (message instanceof Offer offer) {
      return offer.fromLeader() ? prepareFor(offer) : null;
    }
    if (message instanceof Refused refused && envelope.term() == state.term()) {
      return rewind(envelope.from(), refused);
    }
    return message instanceof Want && follower(envelope.from()) == null ? null : message;
  }

  private void checkCommittedEntriesAgree(Append append, int term) {
    long committed = state.commitIndex();
    long overlap = committed - append.previousIndex();
    if (committed == 0 || overlap < 0) {
      return;
    }
    int committedTerm = termAt(committed);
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
        && termAt(index) != offer.header().term()) {
      // The library does this after saving the snapshot, so a crash could leave these entries to
      // follow it.
      log.truncateEntriesFrom(index);
      if (state.effectiveGroupMembers().getLogIndex() >= index) {
        state.revertGroupMembers();
      }
    }
    return offer;
  }

  private Refused rewind(Address from, Refused refused) {
    FollowerState follower = follower(from);
    if (follower == null || refused.nextIndex() != follower.nextIndex()) {
      return refused;
    }
    // The library steps back by one more.
    long nextIndex = Math.min(refused.retryAfter() + 2, follower.nextIndex());
    follower.matchIndex(0);
    follower.nextIndex(nextIndex);
    return new Refused(nextIndex, refused.retryAfter(), refused.flow());
  }

  private @Nullable FollowerState follower(Address address) {
    LeaderState leader = state.leaderState();
    return leader == null ? null : leader.getFollowerStateOrNull(new Seat(address));
  }

  private int termAt(long index) {
    RaftLog log = state.log();
    return index == log.snapshotIndex()
        ? log.snapshotEntry().getTerm()
        : log.getLogEntry(index).getTerm();
  }
}
