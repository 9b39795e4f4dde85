package turntable.catalog.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Optional;
import turntable.catalog.api.Sighting;
import turntable.catalog.host.Disk;
import turntable.net.codec.Codec;

/** Sightings on disk. */
public final class SightingFiles {
  private static final String OBJECTION = "objection";
  private static final String SEEN = "seen";
  private static final Codec<Sighting> CODEC = Codec.tagged(Sighting.class);

  /** One sector, which a disk writes whole. A file that grew could be cut short by a power cut. */
  private static final int SEEN_BYTES = 512;

  private SightingFiles() {}

  /** What a member's log is known to lack. */
  public static Optional<Sighting> readObjection(Disk disk) throws IOException {
    return FramedFile.readOne(disk, OBJECTION, CODEC);
  }

  public static void writeObjection(Disk disk, Sighting lost) throws IOException {
    FramedFile.publish(disk, OBJECTION, List.of(CODEC.toBytes(lost)).iterator());
  }

  /** What the node with this data directory last saw. Empty if that cannot be read. */
  public static Optional<Sighting> readSeen(Path directory) {
    try {
      return FramedFile.firstBody(Files.readAllBytes(directory.resolve(SEEN)))
          .map(CODEC::fromBytes);
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  /**
   * In place, so that it needs no room on a full disk. Only a new file is synced. A power cut may
   * then bring back an earlier note, but always one that names the cluster.
   */
  public static void writeSeen(Path directory, Sighting seen) throws IOException {
    ByteBuffer sector =
        ByteBuffer.allocate(SEEN_BYTES).put(FramedFile.frame(CODEC.toBytes(seen))).clear();
    boolean isNew = readSeen(directory).isEmpty();
    try (FileChannel file =
        FileChannel.open(
            directory.resolve(SEEN), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      isNew |= file.size() < SEEN_BYTES;
      while (sector.hasRemaining()) {
        file.write(sector);
      }
      if (isNew) {
        file.force(true);
        try (FileChannel entries = FileChannel.open(directory)) {
          entries.force(true);
        }
      }
    }
  }
}
