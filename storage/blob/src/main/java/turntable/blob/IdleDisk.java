package turntable.blob;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import turntable.catalog.api.Catalog;

/** A blob node's disk, before the node starts. */
public final class IdleDisk {
  static final String ASIDE = "aside";

  private final Path root;
  private final ObjectDirectory objects;

  public IdleDisk(Path root) throws IOException {
    this.root = root;
    objects = new ObjectDirectory(root);
  }

  /** Whether the placement gives the node any of these objects. */
  public static boolean shouldHoldAny(String node, Collection<String> names, Catalog catalog) {
    return new PlacementEntry(catalog)
        .read().stream()
            .flatMap(found -> names.stream().map(found.placement()::groupFor))
            .anyMatch(group -> group.members().contains(node));
  }

  public Stream<String> names() {
    return IntStream.range(0, Placement.LEAST_GROUPS)
        .boxed()
        .flatMap(group -> objects.inGroup(group, Placement.LEAST_GROUPS).stream());
  }

  public boolean holds(String name) {
    return objects.contains(name);
  }

  /** Keeps every object in the directory that is returned, where nothing deletes it. */
  public Path keepAside(boolean stillServed) throws IOException {
    Path aside = root.resolve(ASIDE);
    objects.markUnfilled();
    objects.linkAllInto(aside);
    if (!stillServed) {
      names().forEach(objects::delete);
    }
    return aside;
  }

  /** Keeps every object until {@link UnprovenFiles} has sorted them out. */
  public void keepUnproven() throws IOException {
    objects.linkAllInto(new UnprovenFiles(root).directory());
  }
}
