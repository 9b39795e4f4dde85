package turntable.catalog.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.IntStream;
import turntable.catalog.host.Disk;
import turntable.catalog.state.StateChunk;
import turntable.net.codec.Codec;

/** Snapshots on disk, one file each. */
public final class SnapshotFiles {
  private static final String PREFIX = "snapshot-";
  private static final Codec<Snapshot.Header> HEADER = Codec.of(Snapshot.Header.class);
  private static final Codec<StateChunk> CHUNK = Codec.of(StateChunk.class);

  private final Disk disk;

  public SnapshotFiles(Disk disk) {
    this.disk = disk;
  }

  /** May run on any thread. */
  public void write(Snapshot snapshot) throws IOException {
    write(snapshot, () -> {});
  }

  /** {@code pause} runs before each chunk. */
  public void write(Snapshot snapshot, Runnable pause) throws IOException {
    List<StateChunk> chunks = snapshot.chunks();
    FramedFile.publish(
        disk,
        name(snapshot.header().index()),
        IntStream.rangeClosed(0, chunks.size())
            .mapToObj(i -> {
              pause.run();
              return i == 0 ? HEADER.toBytes(snapshot.header()) : CHUNK.toBytes(chunks.get(i - 1));
            })
            .iterator());
  }

  public void deleteBefore(long index) throws IOException {
    for (String name : disk.list(PREFIX)) {
      if (name.compareTo(name(index)) < 0) {
        disk.delete(name);
      }
    }
  }

  List<String> newestFirst() throws IOException {
    return disk.list(PREFIX).reversed();
  }

  /** Empty if the file is damaged. */
  Optional<Snapshot> read(String name) throws IOException {
    List<Snapshot.Header> header = new ArrayList<>();
    List<StateChunk> chunks = new ArrayList<>();
    FramedFile.read(
        disk,
        name,
        frame ->
            header.isEmpty()
                ? header.add(HEADER.fromBytes(frame))
                : chunks.add(CHUNK.fromBytes(frame)));
    return header.stream()
        .filter(each -> each.chunkCount() == chunks.size())
        .findFirst()
        .map(each -> cut(each, chunks));
  }

  /** Earlier releases stored chunks that may be too large to send. */
  private static Snapshot cut(Snapshot.Header header, List<StateChunk> stored) {
    List<StateChunk> chunks = stored.stream().flatMap(chunk -> chunk.cut().stream()).toList();
    return new Snapshot(
        new Snapshot.Header(
            header.index(), header.term(), header.membersIndex(), header.members(), chunks.size()),
        chunks);
  }

  private static String name(long index) {
    return PREFIX + String.format(Locale.ROOT, "%020d", index);
  }
}
