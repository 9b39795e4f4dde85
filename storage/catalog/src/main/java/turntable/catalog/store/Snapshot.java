package turntable.catalog.store;

import java.util.List;
import turntable.catalog.state.StateChunk;
import turntable.net.Address;

/** The state after the log entry at {@code header.index()}. */
public record Snapshot(Header header, List<StateChunk> chunks) {
  /** {@code membersIndex} is the entry that made {@code members} the group, or 0. */
  public record Header(
      long index, int term, long membersIndex, List<Address> members, int chunkCount) {}
}
