package turntable.control.backup;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Gatherers;
import turntable.blob.BlobStore;
import turntable.catalog.CatalogClient;
import turntable.catalog.CatalogImage;
import turntable.catalog.api.Sighting;
import turntable.catalog.api.TableLog;
import turntable.catalog.state.StateChunk;
import turntable.control.backup.Archive.BaseName;
import turntable.control.shapes.ShapeArchive;
import turntable.net.Deadline;
import turntable.net.codec.Codec;
import turntable.table.TableFiles.Roots;
import turntable.table.upkeep.TailFlusher;
import turntable.table.upkeep.Upkeep;

/** The catalog at one position. It is held packed, as a controller has no room for the state. */
final class BaseCopy {
  static final Codec<StateChunk> CHUNK = Codec.of(StateChunk.class);

  private static final Duration MAX_CATALOG_WAIT = Duration.ofMinutes(2);

  /** Most chunks have at most a megabyte. */
  private static final int CHUNKS_PER_PART = 16;

  private final List<byte[]> chunks = new ArrayList<>();
  private final List<Roots> roots = new ArrayList<>();
  private final List<Long> untidy = new ArrayList<>();
  private final Sighting seen;
  private long position;
  private long horizon;
  private long newestMillis;

  BaseCopy(CatalogClient catalog) {
    catalog.export(Deadline.after(MAX_CATALOG_WAIT), this::take);
    // The export may be past the read point that it began with.
    var _ = Shipper.confirmedPosition(catalog);
    seen = Timeline.sighting(catalog);
  }

  private void take(StateChunk chunk) {
    if (chunk instanceof StateChunk.Header header) {
      chunks.clear();
      roots.clear();
      untidy.clear();
      position = header.position();
      horizon = header.horizon();
    } else if (chunk instanceof StateChunk.PastBounds bounds) {
      newestMillis = bounds.newestMillis();
    }
    chunks.add(Archive.pack(CHUNK, chunk));
    for (TableLog table : CatalogImage.tablesIn(chunk, position)) {
      roots.add(Roots.of(table));
      if (Upkeep.isUntidy(table)) {
        untidy.add(table.head().id());
      }
    }
  }

  long position() {
    return position;
  }

  long millis() {
    return newestMillis + 1;
  }

  Sighting seen() {
    return seen;
  }

  /** The description goes last, and makes it a base. */
  void store(Archive archive, String run, FileCopier copier, Shipper.Cluster cluster) {
    BlobStore store = cluster.store();
    // The controller replaces these without waiting for clean-up, so they go first.
    List<String> controllersFiles = ShapeArchive.saved(store);
    controllersFiles.forEach(copier::copy);
    List<String> files;
    try {
      files = copier.copyAll(roots);
    } catch (FileCopier.Gone e) {
      TailFlusher.tidy(cluster.catalog(), store, untidy);
      throw e;
    }
    BaseName name = new BaseName(run, position, millis());
    List<List<byte[]>> parts =
        chunks.stream().gather(Gatherers.windowFixed(CHUNKS_PER_PART)).toList();
    for (int i = 0; i < parts.size(); i++) {
      archive.write(name.ofPart(i), Archive.PART, new Archive.Part(parts.get(i)));
    }
    archive.write(
        name.in(Archive.BASES),
        Archive.BASE,
        new Archive.Base(
            cluster.database(),
            cluster.administrator(),
            parts.size(),
            horizon,
            files,
            controllersFiles));
  }
}
