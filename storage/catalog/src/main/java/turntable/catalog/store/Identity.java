package turntable.catalog.store;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import turntable.catalog.host.Disk;
import turntable.net.Address;
import turntable.net.codec.Codec;

/**
 * Says that a directory belongs to a catalog.
 *
 * @param members the group, unless the log or a snapshot says otherwise
 * @param whole false from when the member is known to have lost data until it has caught up
 */
public record Identity(List<Address> members, boolean whole) {
  private static final String FILE = "identity";
  private static final Codec<Identity> CODEC = Codec.of(Identity.class);

  /** Empty if the file is missing or damaged. */
  public static Optional<Identity> read(Disk disk) throws IOException {
    return FramedFile.readOne(disk, FILE, CODEC);
  }

  public void write(Disk disk) throws IOException {
    FramedFile.publish(disk, FILE, List.of(CODEC.toBytes(this)).iterator());
  }
}
