package turntable.catalog.raft;

import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotEntry;
import java.util.List;
import turntable.catalog.state.StateChunk;
import turntable.catalog.state.StateCopy;
import turntable.catalog.store.Snapshot;

/** A snapshot of this member's state, which is cut into chunks only to be written or sent. */
record OwnSnapshot(long index, int term, RaftGroupMembersView members, StateCopy state)
    implements SnapshotEntry {
  Snapshot cut() {
    List<StateChunk> chunks = state.chunks();
    return new Snapshot(LibraryModel.header(index, term, members, chunks.size()), chunks);
  }

  @Override
  public long getIndex() {
    return index;
  }

  @Override
  public int getTerm() {
    return term;
  }

  @Override
  public RaftGroupMembersView getGroupMembersView() {
    return members;
  }

  @Override
  public int getSnapshotChunkCount() {
    return state.chunks().size();
  }

  @Override
  public Object getOperation() {
    return LibraryModel.toEntry(cut()).getOperation();
  }
}
