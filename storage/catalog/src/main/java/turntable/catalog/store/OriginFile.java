package turntable.catalog.store;

import java.io.IOException;
import java.util.List;
import turntable.catalog.api.Origin;
import turntable.catalog.host.Disk;
import turntable.net.codec.Codec;

/** Says which cluster a directory belongs to. */
public final class OriginFile {
  private static final String FILE = "origin";
  private static final Codec<Origin> CODEC = Codec.of(Origin.class);

  private OriginFile() {}

  /** Unknown if the file is missing or damaged. */
  public static Origin read(Disk disk) throws IOException {
    return FramedFile.readOne(disk, FILE, CODEC).orElse(Origin.UNKNOWN);
  }

  public static void write(Disk disk, Origin origin) throws IOException {
    FramedFile.publish(disk, FILE, List.of(CODEC.toBytes(origin)).iterator());
  }

  /** Makes the directory count as empty. Its files stay, under other names. */
  public static void setAside(Disk disk) throws IOException {
    for (String name : disk.list("")) {
      if (name.matches("identity|(log|extent|snapshot)-.*")) {
        disk.rename(name, "aside-" + name);
      }
    }
    write(disk, Origin.UNKNOWN);
  }

  /**
   * Gives {@code assumed} to a catalog from a release that wrote no such file. An empty directory
   * gets a file too, so that it never passes for one of those.
   */
  public static void ensure(Disk disk, Origin assumed) throws IOException {
    if (!disk.list(FILE).contains(FILE)) {
      write(disk, Identity.read(disk).isPresent() ? assumed : Origin.UNKNOWN);
    }
  }
}
