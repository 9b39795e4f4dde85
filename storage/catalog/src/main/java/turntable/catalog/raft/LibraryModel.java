package turntable.catalog.raft;

import io.microraft.MembershipChangeMode;
import io.microraft.impl.log.RaftLog;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.*;
import io.microraft.model.message.*;
import io.microraft.persistence.RestoredRaftState;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.raft.Message.Envelope;
import turntable.catalog.state.StateChunk;
import turntable.catalog.store.LogRecord;
import turntable.catalog.store.Operation;
import turntable.catalog.store.Snapshot;
import turntable.catalog.store.StoredState;
import turntable.net.Address;

/** Converts between our records and the library's objects. */
final class LibraryModel {
  static final String GROUP = "catalog";

  private static final RaftModelFactory MODEL = new DefaultRaftModelFactory();

  private LibraryModel() {}

  /**
   * {@code lastIndex} and {@code commitIndex} are the sender's. Null for what a {@link Feed} sends.
   */
  static @Nullable Message toMessage(RaftMessage message, long lastIndex, long commitIndex) {
    return switch (message) {
      case AppendEntriesRequest _, InstallSnapshotRequest _ -> null;

      case AppendEntriesSuccessResponse m ->
          new Message.Appended(m.getLastLogIndex(), m.getFlowControlSequenceNumber());
      case AppendEntriesFailureResponse m ->
          new Message.Refused(
              m.getExpectedNextIndex(),
              lastIndex < m.getExpectedNextIndex() - 1 ? lastIndex : commitIndex,
              m.getFlowControlSequenceNumber());
      case PreVoteRequest m -> new Message.PreVote(m.getLastLogTerm(), m.getLastLogIndex());
      case PreVoteResponse m -> new Message.PreVoted(m.isGranted());
      case VoteRequest m -> new Message.Vote(m.getLastLogTerm(), m.getLastLogIndex(), List.of());
      case VoteResponse m -> new Message.Voted(m.isGranted());

      case InstallSnapshotResponse m ->
          new Message.Want(m.getSnapshotIndex(), m.getRequestedSnapshotChunkIndex());
      default -> throw new IllegalArgumentException("never sent: " + message);
    };
  }

  static RaftMessage toLibrary(Envelope envelope) {
    Seat from = new Seat(envelope.from());
    int term = envelope.term();
    return switch (envelope.message()) {
      case Message.Append m ->
          MODEL
              .createAppendEntriesRequestBuilder()
              .setGroupId(GROUP)
              .setSender(from)
              .setTerm(term)
              .setPreviousLogIndex(m.previousIndex())
              .setPreviousLogTerm(m.previousTerm())
              .setLogEntries(toEntries(m.entries()))
              .setCommitIndex(m.commitIndex())
              .setFlowControlSequenceNumber(m.flow())
              .build();

      case Message.PreVote m ->
          MODEL
              .createPreVoteRequestBuilder()
              .setGroupId(GROUP)
              .setSender(from)
              .setTerm(term)
              .setLastLogTerm(m.lastTerm())
              .setLastLogIndex(m.lastIndex())
              .build();
      case Message.PreVoted m ->
          MODEL
              .createPreVoteResponseBuilder()
              .setGroupId(GROUP)
              .setSender(from)
              .setTerm(term)
              .setGranted(m.granted())
              .build();
      // A recovery must unseat a leader that has too few trusted followers to commit.
      case Message.Vote m ->
          MODEL
              .createVoteRequestBuilder()
              .setGroupId(GROUP)
              .setSender(from)
              .setTerm(term)
              .setLastLogTerm(m.lastTerm())
              .setLastLogIndex(m.lastIndex())
              .setSticky(m.roster().isEmpty())
              .build();
      case Message.Resigned _, Message.Answer _ ->
          throw new IllegalArgumentException("not for the library: " + envelope);
      case Message.Voted m ->
          MODEL
              .createVoteResponseBuilder()
              .setGroupId(GROUP)
              .setSender(from)
              .setTerm(term)
              .setGranted(m.granted())
              .build();
      case Message.Offer(Snapshot.Header header, int index, var chunk, long flow) ->
          MODEL
              .createInstallSnapshotRequestBuilder()
              .setGroupId(GROUP)
              .setSender(from)
              .setTerm(term)
              .setSenderLeader(true)
              .setSnapshotIndex(header.index())
              .setSnapshotTerm(header.term())
              .setTotalSnapshotChunkCount(header.chunkCount())
              .setSnapshotChunk(chunk == null ? null : toChunk(header, index, chunk))
              .setSnapshottedMembers(List.of(from))
              .setGroupMembersView(view(header.membersIndex(), header.members()))
              .setFlowControlSequenceNumber(flow)
              .build();
    };
  }

  /** With the chunk of this index, unless that is negative. */
  static Message.Offer offer(SnapshotEntry snapshot, int chunkIndex, long flow) {
    List<?> chunks = (List<?>) snapshot.getOperation();
    return new Message.Offer(
        header(
            snapshot.getIndex(), snapshot.getTerm(), snapshot.getGroupMembersView(), chunks.size()),
        chunkIndex,
        chunkIndex < 0
            ? null
            : (StateChunk) ((SnapshotChunk) chunks.get(chunkIndex)).getOperation(),
        flow);
  }

  static int termAt(RaftLog log, long index) {
    return index == log.snapshotIndex()
        ? log.snapshotEntry().getTerm()
        : log.getLogEntry(index).getTerm();
  }

  static LogRecord.Item toItem(LogEntry entry) {
    Operation operation =
        entry.getOperation() instanceof UpdateRaftGroupMembersOp change
            ? new Operation.ChangeMembers(Seat.addressesOf(change.getMembers()))
            : (Operation) entry.getOperation();
    return new LogRecord.Item(entry.getIndex(), entry.getTerm(), operation);
  }

  private static List<LogEntry> toEntries(List<LogRecord.Item> items) {
    List<LogEntry> entries = new ArrayList<>(items.size());
    for (LogRecord.Item item : items) {
      // Told of a removal, the library would stop a member that replays its own and has since been
      // added again.
      Object operation =
          item.operation() instanceof Operation.ChangeMembers(List<Address> members)
              ? MODEL
                  .createUpdateRaftGroupMembersOpBuilder()
                  .setMembers(Seat.allOf(members))
                  .setVotingMembers(Seat.allOf(members))
                  .setEndpoint(new Seat(members.getFirst()))
                  .setMode(mode(true))
                  .build()
              : item.operation();
      entries.add(
          MODEL
              .createLogEntryBuilder()
              .setIndex(item.index())
              .setTerm(item.term())
              .setOperation(operation)
              .build());
    }
    return entries;
  }

  static MembershipChangeMode mode(boolean add) {
    return add
        ? MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER
        : MembershipChangeMode.REMOVE_MEMBER;
  }

  static Snapshot.Header header(
      long index, int term, RaftGroupMembersView members, int chunkCount) {
    return new Snapshot.Header(
        index, term, members.getLogIndex(), Seat.addressesOf(members.getMembers()), chunkCount);
  }

  static SnapshotEntry toEntry(Snapshot snapshot) {
    Snapshot.Header header = snapshot.header();
    return MODEL
        .createSnapshotEntryBuilder()
        .setIndex(header.index())
        .setTerm(header.term())
        .setGroupMembersView(view(header.membersIndex(), header.members()))
        .setSnapshotChunks(
            IntStream.range(0, header.chunkCount())
                .mapToObj(i -> toChunk(header, i, snapshot.chunks().get(i)))
                .toList())
        .build();
  }

  private static SnapshotChunk toChunk(Snapshot.Header header, int index, StateChunk chunk) {
    return MODEL
        .createSnapshotChunkBuilder()
        .setIndex(header.index())
        .setTerm(header.term())
        .setOperation(chunk)
        .setSnapshotChunkIndex(index)
        .setSnapshotChunkCount(header.chunkCount())
        .setGroupMembersView(view(header.membersIndex(), header.members()))
        .build();
  }

  static RaftGroupMembersView view(long index, List<Address> members) {
    return MODEL
        .createRaftGroupMembersViewBuilder()
        .setLogIndex(index)
        .setMembers(Seat.allOf(members))
        .setVotingMembers(Seat.allOf(members))
        .build();
  }

  static RestoredRaftState restored(Address self, List<Address> firstMembers, StoredState stored) {
    Snapshot snapshot = stored.snapshot();
    Address candidate = stored.vote().candidate();
    return new RestoredRaftState(
        MODEL
            .createRaftEndpointPersistentStateBuilder()
            .setLocalEndpoint(new Seat(self))
            .setVoting(firstMembers.contains(self))
            .build(),
        view(0, firstMembers),
        MODEL
            .createRaftTermPersistentStateBuilder()
            .setTerm(stored.vote().term())
            .setVotedFor(candidate == null ? null : new Seat(candidate))
            .build(),
        snapshot == null ? null : toEntry(snapshot),
        toEntries(stored.entries()));
  }
}
