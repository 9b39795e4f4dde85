package turntable.catalog.raft;

import io.microraft.impl.log.RaftLog;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.LeaderState;
import io.microraft.impl.state.RaftState;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.catalog.raft.Message.*;
import turntable.catalog.store.LogRecord;
import turntable.net.Address;

/**
 * Adjusts arriving messages where the library would mishandle them: it counts answers from earlier
 * terms, never sends a follower again what it once acknowledged, searches for agreement one entry
 * at a time, and trips over entries that a follower has already committed.
 */
final class LogGuard {
  private final RaftState state;

  LogGuard(RaftState state) {
    this.state = state;
  }

  /** The message to hand to the library, or null for none. */
  @Nullable Message admit(Envelope envelope) {
    boolean current = envelope.term() == state.term();
    boolean stale = envelope.term() < state.term();
    return switch (envelope.message()) {
      case Append append -> stale ? append : skipCommitted(append, envelope.term());
      case Offer offer ->
          !offer.fromLeader() ? null : stale ? offer : unlessHeld(offer, envelope.term());
      case Refused refused -> current ? rewind(envelope.from(), refused) : stale ? null : refused;
      case Appended appended -> current ? appended : null;
      case Want want -> current && follower(envelope.from()) != null ? want : null;
      case PreVote _, PreVoted _, Vote _, Voted _ -> envelope.message();
    };
  }

  private Append skipCommitted(Append append, int term) {
    long committed = state.commitIndex();
    if (committed == 0 || append.previousIndex() > committed) {
      return append;
    }
    int committedTerm = termAt(committed);
    List<LogRecord.Item> entries = append.entries();
    long overlap = committed - append.previousIndex();
    boolean differs =
        overlap <= entries.size()
            && committedTerm
                != (overlap == 0 ? append.previousTerm() : entries.get((int) overlap - 1).term());
    if (differs || (term > committedTerm && append.leaderLastIndex() < committed)) {
      throw new IllegalStateException(
          "this member holds commits that the others gave up in a forced recovery; move its directory aside and start it empty");
    }
    return new Append(
        committed,
        committedTerm,
        entries.subList((int) Math.min(overlap, entries.size()), entries.size()),
        append.commitIndex(),
        append.leaderLastIndex(),
        append.flow());
  }

  private Message unlessHeld(Offer offer, int term) {
    long index = offer.header().index();
    RaftLog log = state.log();
    if (index <= state.commitIndex()
        || (index <= log.lastLogOrSnapshotIndex() && termAt(index) == offer.header().term())) {
      return skipCommitted(
          new Append(index, offer.header().term(), List.of(), index, Long.MAX_VALUE, offer.flow()),
          term);
    }
    if (index <= log.lastLogOrSnapshotIndex()) {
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
