package turntable.catalog;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import turntable.catalog.api.Commit;
import turntable.catalog.api.CommitId;
import turntable.catalog.api.Entry;
import turntable.catalog.api.EntryChange;
import turntable.catalog.api.Origin;
import turntable.catalog.api.Outcome;
import turntable.catalog.api.TableLog;
import turntable.catalog.host.FileDisk;
import turntable.catalog.state.CatalogState;
import turntable.catalog.state.Command;
import turntable.catalog.state.Limits;
import turntable.catalog.state.StateChunk;
import turntable.catalog.store.Snapshot;
import turntable.catalog.store.SnapshotFiles;
import turntable.net.Address;
import turntable.net.codec.Codec;

/** The catalog's whole state at one position, apart from any group of members. */
public final class CatalogImage {
  private static final Codec<StateChunk> CHUNK = Codec.of(StateChunk.class);

  private final CatalogState state;

  public CatalogImage(List<StateChunk> chunks) {
    state = new CatalogState(Limits.DEFAULT, chunks);
  }

  /** The bytes have no checksum or version of their own; whoever stores them supplies both. */
  public static CatalogImage read(InputStream from) throws IOException {
    DataInputStream in = new DataInputStream(from);
    List<StateChunk> chunks = new ArrayList<>();
    for (int left = in.readInt(); left > 0; left--) {
      chunks.add(CHUNK.fromBytes(in.readNBytes(in.readInt())));
    }
    return new CatalogImage(chunks);
  }

  public void write(OutputStream to) throws IOException {
    DataOutputStream out = new DataOutputStream(to);
    List<StateChunk> chunks = state.snapshot();
    out.writeInt(chunks.size());
    for (StateChunk chunk : chunks) {
      byte[] bytes = CHUNK.toBytes(chunk);
      out.writeInt(bytes.length);
      out.write(bytes);
    }
    out.flush();
  }

  public long position() {
    return state.position();
  }

  public List<TableLog> tables() {
    return state.allTables().tables().keySet().stream()
        .sorted()
        .map(id -> table(id).orElseThrow())
        .toList();
  }

  public Optional<TableLog> table(long id) {
    return state.tableLog(id, 0);
  }

  /** The tables in one chunk of the state at a position, without their definitions. */
  public static List<TableLog> tablesIn(StateChunk chunk, long position) {
    return chunk instanceof StateChunk.TableRun run ? run.logsAt(position) : List.of();
  }

  /** Applies the log's next command. */
  public Command.Result replay(Command command, long timeMillis) {
    return state.apply(command, timeMillis);
  }

  /** Gives up the versions that were replaced before this position, as clean-up would. */
  public void forgetPast() {
    state.apply(new Command.AdvanceHorizon(state.position()), 0);
  }

  /** Replaces an entry's definition, if there is such an entry. */
  public void redefine(Entry.Name name, byte[] definition) {
    Entry old = state.entry(name).orElse(null);
    if (old == null) {
      return;
    }
    change(
        name,
        new EntryChange.Replace(
            new Entry(name, old.id(), old.kind(), 0, definition), old.definedAt()));
  }

  public List<Entry> entries() {
    return state.entriesSince(0).put();
  }

  public void dropRecords(String prefix) {
    for (Entry entry : entries()) {
      if (entry.kind() == Entry.Kind.RECORD && entry.name().name().startsWith(prefix)) {
        change(entry.name(), new EntryChange.Drop(entry.id(), entry.definedAt()));
      }
    }
  }

  private void change(Entry.Name name, EntryChange change) {
    // Ids from IdSource are positive, so this one has not been used at this position or any other.
    CommitId id = new CommitId(state.position(), -state.position());
    Command.Result result =
        state.apply(new Command.Write(new Commit(id, List.of(), List.of(change))), 0);
    if (!(result instanceof Command.Result.Ended(Outcome.Committed _))) {
      throw new IllegalStateException("could not change " + name.name() + ": " + result);
    }
  }

  /**
   * Like {@link CatalogNode#create}, but the new cluster goes on from this state. Every first
   * member needs the same image.
   */
  public void found(Path directory, List<Address> members, Origin origin) throws IOException {
    CatalogNode.create(directory, members, origin);
    state.seizeLeases();
    List<StateChunk> chunks = state.snapshot();
    try (FileDisk disk = new FileDisk(directory)) {
      new SnapshotFiles(disk)
          .write(new Snapshot(new Snapshot.Header(1, 1, 0, members, chunks.size()), chunks));
    }
  }
}
