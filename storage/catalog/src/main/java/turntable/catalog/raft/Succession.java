package turntable.catalog.raft;

import io.microraft.impl.state.RaftState;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import turntable.catalog.protocol.Protocol;
import turntable.catalog.protocol.Standing;
import turntable.net.Address;
import turntable.net.Method;

/**
 * A leader's planned exit. It adds no more entries, waits until a follower has them all, and
 * resigns in that one's favour. An ordinary election follows, so nothing here bears on safety.
 */
final class Succession {
  /** By then, closing the port would have been as quick. */
  private static final Duration MAX_WAIT = Duration.ofMillis(400);

  private final RaftState state;
  private final RaftThread thread;
  private final Peers peers;
  private final Proposals proposals;
  private final Consumer<Address> resignFor;
  private List<Address> heirs = List.of();
  private CompletableFuture<Method.Nothing> ended =
      CompletableFuture.completedFuture(Method.NOTHING);

  Succession(
      RaftState state,
      RaftThread thread,
      Peers peers,
      Proposals proposals,
      Consumer<Address> resignFor) {
    this.state = state;
    this.thread = thread;
    this.peers = peers;
    this.proposals = proposals;
    this.resignFor = resignFor;
  }

  /** For a leader that is about to stop. */
  void begin(CompletableFuture<Method.Nothing> done) {
    List<Address> voters =
        peers.of(Seat.addressesOf(state.remoteMembers())).stream()
            .filter(Standing::counts)
            .map(Standing::address)
            .toList();
    begin(voters.size() >= Protocol.majorityOf(state.memberCount()) ? voters : List.of(), done);
  }

  /** For one that stays, and so votes for its heir. */
  void beginFor(Address heir) {
    begin(List.of(heir), new CompletableFuture<>());
  }

  private void begin(List<Address> among, CompletableFuture<Method.Nothing> done) {
    if (state.leaderState() == null || among.isEmpty() || !ended.isDone()) {
      done.complete(Method.NOTHING);
      return;
    }
    heirs = among;
    ended = done;
    proposals.hold(true);
    var _ = done.thenRun(() -> proposals.hold(false));
    thread.post(() -> done.complete(Method.NOTHING), MAX_WAIT);
  }

  /** To be called whenever the library has acted. {@code leading} is null in a follower. */
  void review(@Nullable Replication leading) {
    if (ended.isDone()) {
      return;
    }
    if (leading != null) {
      heirs.stream().filter(leading::isLevel).findFirst().ifPresent(resignFor);
    } else if (state.leader() != null) {
      ended.complete(Method.NOTHING);
    }
  }
}
