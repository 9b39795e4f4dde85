package turntable.catalog.store;

import java.io.IOException;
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

  /** In place, so that it needs no room on a full disk. */
  public static void writeSeen(Path directory, Sighting seen) throws IOException {
    Files.write(
        directory.resolve(SEEN),
        FramedFile.frame(CODEC.toBytes(seen)),
        StandardOpenOption.CREATE,
        StandardOpenOption.WRITE);
  }
}
