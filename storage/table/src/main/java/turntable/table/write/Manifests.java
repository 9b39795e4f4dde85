package turntable.table.write;

import java.util.List;
import java.util.function.Function;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import turntable.table.cache.FileStore;
import turntable.table.format.FileName;
import turntable.table.format.Manifest;
import turntable.table.format.Segment;

/** Writes the tree of manifests over consecutive files. {@code bounds} unites those of some. */
public record Manifests(
    FileStore store, long tableId, long position, Function<List<Segment>, byte[]> bounds) {
  /** The root; null if there are no files. */
  public @Nullable Segment over(List<Segment> files) {
    List<Segment> level = files;
    while (level.size() > 1) {
      level =
          level.stream()
              .gather(Gatherers.windowFixed(Manifest.MAX_ENTRIES))
              .map(this::write)
              .toList();
    }
    return level.isEmpty() ? null : level.getFirst();
  }

  private Segment write(List<Segment> entries) {
    FileName name = store.newName(tableId, position, FileName.Kind.MANIFEST);
    byte[] contents = Manifest.STORED.wrap(new Manifest(entries));
    store.put(name, contents);
    return new Segment(
        name,
        contents.length,
        entries.getFirst().height() + 1,
        0,
        0,
        entries.stream().mapToLong(Segment::rows).sum(),
        entries.stream().mapToLong(Segment::deletes).sum(),
        entries.getFirst().firstKey(),
        entries.getLast().lastKey(),
        bounds.apply(entries));
  }
}
