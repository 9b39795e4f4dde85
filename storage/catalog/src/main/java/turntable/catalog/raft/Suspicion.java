package turntable.catalog.raft;

import io.microraft.impl.state.RaftState;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Absences;
import turntable.catalog.protocol.Standing;
import turntable.catalog.protocol.Standing.Trust;
import turntable.catalog.raft.Message.*;
import turntable.net.Address;

/**
 * The rule for a member that has restarted, as a filter on its messages. It cannot tell its own
 * disk from an old or empty one, so it neither votes nor counts until one of two things happens:
 *
 * <ul>
 *   <li>it applies an entry that names its incarnation, which a majority must have committed
 *       without it;
 *   <li>it holds the first entry of a leader that <em>every</em> member elected after this one had
 *       started, apart from those that are excused.
 * </ul>
 *
 * Either way it then holds an entry of its current term, so no other candidate in that term can get
 * its vote.
 */
final class Suspicion {
  /**
   * A recovery election that this member called. The library sees no vote until all have been
   * granted.
   */
  private record Ballot(
      int term, List<Long> roster, Set<Address> voters, Map<Address, Envelope> granted) {}

  private final long incarnation;
  private final RaftState state;
  private @Nullable Ballot ballot;
  private int recoveryTerm = -1;
  private @Nullable Address recoveryCandidate;
  private volatile Trust trust = Trust.SUSPECT;

  Suspicion(long incarnation, RaftState state) {
    this.incarnation = incarnation;
    this.state = state;
  }

  /** For any thread. Once TRUSTED, it stays so. */
  Trust trust() {
    return trust;
  }

  boolean trusted() {
    return trust == Trust.TRUSTED;
  }

  void rejoined(long named) {
    if (named == incarnation) {
      trust = Trust.TRUSTED;
    }
  }

  /**
   * Makes the election for the next term one that all of {@code others} may take part in, and that
   * all but the excused must grant.
   */
  void openBallot(List<Standing> others, List<Address> excused) {
    ballot =
        new Ballot(
            state.term() + 1,
            others.stream().map(Standing::incarnation).toList(),
            others.stream()
                .map(Standing::address)
                .filter(each -> !excused.contains(each))
                .collect(Collectors.toSet()),
            new LinkedHashMap<>());
  }

  /** Whether this member has called a recovery election for the present term. */
  boolean holdsBallot() {
    return ballot != null && ballot.term() == state.term();
  }

  /** The messages that the library may see, now that this one has arrived. */
  List<Envelope> admit(Envelope envelope, Absences absences) {
    if (envelope.message() instanceof Voted voted
        && ballot != null
        && ballot.term() == envelope.term()
        && voted.granted()) {
      ballot.granted().put(envelope.from(), envelope);
      return ballot.granted().keySet().containsAll(ballot.voters())
          ? List.copyOf(ballot.granted().values())
          : List.of();
    }
    boolean admitted =
        switch (envelope.message()) {
          // The roster shows that the election began after this member started.
          case Vote vote ->
              vote.roster().isEmpty() ? trusted() : vote.roster().contains(incarnation);
          case PreVote _ -> trusted();
          // A recovery that went on without the voter would not know of this term.
          case PreVoted _, Voted _ -> trusted() && !absences.isOut(envelope.from());
          case Append _, Appended _, Refused _, Offer _, Want _, Message.Resigned _ -> true;
        };
    return admitted ? List.of(envelope) : List.of();
  }

  /** What may be sent in place of this message, if anything. */
  @Nullable Message release(Address to, Message message) {
    return switch (message) {
      case Vote vote ->
          ballot != null && ballot.term() == state.term()
              ? new Vote(vote.lastTerm(), vote.lastIndex(), ballot.roster())
              : trusted() ? vote : null;
      case PreVote _ -> trusted() ? message : null;
      case Voted voted -> {
        if (voted.granted()) {
          recoveryTerm = state.term();
          recoveryCandidate = to;
        }
        yield voted;
      }
      // What is committed already cannot be committed by this member's word, yet the leader sees
      // its progress.
      case Appended appended ->
          trusted() || followsRecoveredLeader()
              ? appended
              : new Appended(Math.min(appended.lastIndex(), state.commitIndex()), appended.flow());
      case PreVoted _, Append _, Refused _, Offer _, Want _, Message.Resigned _ -> message;
    };
  }

  /** To be called whenever the library has acted. */
  void review() {
    if (trusted()) {
      return;
    }
    boolean vouched = followsRecoveredLeader();
    if (state.leaderState() != null
        || (vouched && state.log().lastLogOrSnapshotTerm() == recoveryTerm)) {
      trust = Trust.TRUSTED;
    } else {
      trust = vouched ? Trust.VOUCHED : Trust.SUSPECT;
    }
  }

  /** A suspect votes only in a recovery, which its candidate can win only with every vote. */
  private boolean followsRecoveredLeader() {
    return state.term() == recoveryTerm
        && state.leader() != null
        && Seat.addressOf(state.leader()).equals(recoveryCandidate);
  }
}
