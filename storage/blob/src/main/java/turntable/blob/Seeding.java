package turntable.blob;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import turntable.catalog.CatalogImage;
import turntable.catalog.api.Member;

/**
 * Fills the disks of a new cluster's blob nodes before they first start. The same nodes give the
 * same placement on every machine.
 */
public final class Seeding {
  private final Placement placement;
  private final Map<String, ObjectDirectory> disks = new HashMap<>();

  /** {@code directories} are those of the founders that are on this machine, by name. */
  public Seeding(List<Member> founders, Map<String, Path> directories) throws IOException {
    placement = Placement.first(founders);
    for (Map.Entry<String, Path> each : directories.entrySet()) {
      disks.put(each.getKey(), new ObjectDirectory(each.getValue()));
    }
  }

  /** Any thread may call it. */
  public void put(String name, byte[] contents) throws IOException {
    if (!ObjectDirectory.isValid(name)) {
      throw new IllegalArgumentException("\"" + name + "\" is not a valid object name");
    }
    for (String node : placement.groupFor(name).members()) {
      ObjectDirectory disk = disks.get(node);
      if (disk != null) {
        disk.put(name, contents);
      }
    }
  }

  /**
   * Makes the catalog name these nodes in place of the old cluster's. If that had none, the nodes
   * will make the same placement when they start.
   */
  public void placeIn(CatalogImage catalog) {
    catalog.redefine(PlacementEntry.NAME, PlacementEntry.encode(placement));
  }
}
