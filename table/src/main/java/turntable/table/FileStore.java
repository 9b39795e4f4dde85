package turntable.table;

import java.security.SecureRandom;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import turntable.blob.BlobStore;

/**
 * Table files in the blob store, behind the cache. They never change, so no entry is ever stale.
 */
final class FileStore {
  /** A file up to this size is fetched whole, and kept compressed. */
  static final int SMALL_FILE_BYTES = 128 << 10;

  private static final int MANIFESTS_AT_ONCE = 16;

  private record CachedManifest(List<Segment> entries, long weight) implements Weighed {}

  private final BlobStore blobs;
  private final SharedCache cache;
  private final Decompressors decompressors = new Decompressors();
  private final SecureRandom random = new SecureRandom();

  FileStore(BlobStore blobs, SharedCache cache) {
    this.blobs = blobs;
    this.cache = cache;
  }

  SharedCache cache() {
    return cache;
  }

  Decompressors decompressors() {
    return decompressors;
  }

  FileName newName(long tableId, long position, FileName.Kind kind) {
    return new FileName(tableId, position, random.nextLong(), kind);
  }

  void put(FileName file, byte[] contents) {
    blobs.put(file.toString(), contents);
  }

  /** Stores a data file and keeps it open, so that a flush leaves nothing cold. */
  void put(ParquetWriter.Written file) {
    Segment segment = file.segment();
    put(segment.file(), file.contents());
    DataFile open = new DataFile(this, segment.file(), file.index());
    cache.put(
        segment.file(), segment.bytes() <= SMALL_FILE_BYTES ? open.holding(file.contents()) : open);
  }

  byte[] get(FileName file, int offset, int length) {
    return blobs.get(file.toString(), offset, length);
  }

  byte[] get(FileName file, int[] offsets, int[] lengths) {
    return blobs.get(file.toString(), offsets, lengths);
  }

  List<Segment> entries(Segment manifest) {
    return cache
        .get(
            manifest.file(),
            CachedManifest.class,
            () -> {
              List<Segment> entries =
                  Manifest.STORED.unwrap(get(manifest.file(), 0, manifest.bytes())).entries();
              return new CachedManifest(entries, manifest.bytes() + 160L * entries.size());
            })
        .entries();
  }

  DataFile open(Segment data) {
    return cache.get(
        data.file(),
        DataFile.class,
        () -> {
          if (data.bytes() > SMALL_FILE_BYTES) {
            return new DataFile(
                this,
                data.file(),
                FileIndex.STORED.unwrap(get(data.file(), data.indexAt(), data.indexBytes())));
          }
          byte[] contents = get(data.file(), 0, data.indexAt() + data.indexBytes());
          return new DataFile(
                  this,
                  data.file(),
                  FileIndex.STORED.unwrap(contents, data.indexAt(), data.indexBytes()))
              .holding(contents);
        });
  }

  /**
   * The data files under a segment that may hold wanted rows, in order. Manifests are read as they
   * are reached.
   */
  Supplier<@Nullable Segment> dataFiles(Segment root, KeyRange range, Pruner pruner) {
    return new FileWalk(this, root, range, pruner);
  }

  /** Loads some manifests side by side. */
  void prefetch(List<Segment> manifests) {
    List<Segment> lacking =
        manifests.stream()
            .filter(manifest -> cache.peek(manifest.file(), CachedManifest.class) == null)
            .toList();
    lacking.stream()
        .gather(Gatherers.mapConcurrent(MANIFESTS_AT_ONCE, this::entries))
        .forEach(_ -> {});
  }

  /** Loads the top of a run, which every read of it starts from. */
  void openRoot(Run run) {
    if (run.root().isData()) {
      open(run.root());
    } else {
      entries(run.root());
    }
  }

  /** Visits a segment and all under it, except under those for which the visitor says false. */
  void walk(Segment segment, Predicate<Segment> visitor) {
    if (visitor.test(segment) && !segment.isData()) {
      entries(segment).forEach(entry -> walk(entry, visitor));
    }
  }
}
