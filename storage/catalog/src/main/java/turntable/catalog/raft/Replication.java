package turntable.catalog.raft;

import io.microraft.RaftEndpoint;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.LeaderState;
import io.microraft.impl.state.RaftState;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.ToLongFunction;
import turntable.catalog.api.Absences;
import turntable.catalog.protocol.Protocol;
import turntable.catalog.store.Operation;
import turntable.net.Address;

/**
 * A leader's work during one term: it feeds the followers and decides what is committed. The
 * library would commit on half of an even group, which loses commits when members change. So it
 * hears no follower's answer, and is told only how far a strict majority has come.
 */
final class Replication {
  private final RaftNodeImpl node;
  private final RaftState state;
  private final LeaderState leader;
  private final LoggedAbsences absences;
  private final BiConsumer<Address, Message> send;
  private final Map<Address, Feed> feeds = new LinkedHashMap<>();
  private long membersIndex = -1;
  private long seenIndex;
  private long syncedIndex;

  Replication(RaftNodeImpl node, LoggedAbsences absences, BiConsumer<Address, Message> send) {
    this.absences = absences;
    this.node = node;
    this.send = send;
    state = node.state();
    leader = state.leaderState();
  }

  /** Whether the term that this was made for goes on, with this member as its leader. */
  @SuppressWarnings("ReferenceEquality") // The library makes one for each term that it leads.
  boolean isCurrent() {
    return state.leaderState() == leader;
  }

  /** Sends each follower what it has not been sent. */
  void spread() {
    followGroup();
    feeds.values().forEach(Feed::sendNews);
  }

  private void followGroup() {
    if (membersIndex != state.effectiveGroupMembers().getLogIndex()) {
      membersIndex = state.effectiveGroupMembers().getLogIndex();
      // A removed member that never heard of it would teach its old log to an empty one.
      feeds.values().forEach(Feed::sendNews);
      feeds.keySet().retainAll(Seat.addressesOf(state.remoteMembers()));
      for (RaftEndpoint member : state.remoteMembers()) {
        feeds.computeIfAbsent(
            Seat.addressOf(member), to -> new Feed(state, message -> send.accept(to, message)));
      }
    }
  }

  /** Takes a follower's answer from this term. */
  void heard(Address from, Message.Answer answer) {
    followGroup();
    Feed feed = feeds.get(from);
    if (feed != null) {
      feed.heard(answer);
      commit();
    }
  }

  /** Whether the whole log is committed, and on this follower's disk. */
  boolean isLevel(Address follower) {
    Feed feed = feeds.get(follower);
    return feed != null && hasCommittedAll() && feed.heldIndex() == state.commitIndex();
  }

  boolean isSilent(Address follower) {
    Feed feed = feeds.get(follower);
    return feed != null && feed.silentTicks() >= TickClock.SILENCE_TICKS;
  }

  boolean hasCommittedAll() {
    return state.commitIndex() == state.log().lastLogOrSnapshotIndex();
  }

  /** Appends an entry that changes nothing, and gives its index. */
  long probe() {
    long index = state.log().lastLogOrSnapshotIndex() + 1;
    var _ = node.replicate(new Operation.Rejoin(0));
    return index;
  }

  /** Whether a majority has the log on disk through this index, without this member. */
  boolean isHeldByOthers(long index) {
    return reachedByMajority(Feed::heldIndex, 0) >= index;
  }

  boolean hasJustConfirmed(Address follower, long index) {
    Feed feed = feeds.get(follower);
    return feed != null && feed.hasJustConfirmed(index);
  }

  /** Whether the log has grown since this was last asked. */
  boolean takeGrowth() {
    long before = seenIndex;
    seenIndex = state.log().lastLogOrSnapshotIndex();
    return seenIndex > before;
  }

  /** This member's own disk holds the log through this index. */
  void synced(long index) {
    syncedIndex = index;
    followGroup();
    commit();
  }

  private void commit() {
    long held = reachedByMajority(Feed::heldIndex, syncedIndex);
    if (held > state.commitIndex()) {
      leader.getFollowerStates().values().forEach(follower -> follower.matchIndex(held));
      leader.flushedLogIndex(Math.max(held, leader.flushedLogIndex()));
      node.tryAdvanceCommitIndex();
    }
  }

  /** Sends the heartbeats that are due. False once a majority has been silent for too long. */
  boolean tick() {
    followGroup();
    feeds.values().forEach(Feed::tick);
    return reachedByMajority(feed -> -feed.silentTicks(), 0) > -TickClock.SILENCE_TICKS;
  }

  /** A leader that is removing itself does not count, and nor does any member that is out. */
  private long reachedByMajority(ToLongFunction<Feed> measure, long own) {
    long[] values = new long[state.memberCount()];
    Absences now = absences.now();
    Arrays.fill(values, now.isOut(Seat.addressOf(state.localEndpoint())) ? Long.MIN_VALUE : own);
    int next = 0;
    for (Map.Entry<Address, Feed> feed : feeds.entrySet()) {
      values[next++] =
          now.isOut(feed.getKey()) ? Long.MIN_VALUE : measure.applyAsLong(feed.getValue());
    }
    Arrays.sort(values);
    return values[values.length - Protocol.majorityOf(values.length)];
  }
}
