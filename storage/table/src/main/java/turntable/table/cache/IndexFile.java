package turntable.table.cache;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.table.cache.SharedCache.Handle;
import turntable.table.format.FileName;
import turntable.table.format.IndexDirectory;
import turntable.table.format.Segment;

/** An index file whose directory has been read, with places for its pages in the cache. */
public final class IndexFile implements Weighed {
  private static final int PLACE_BYTES = 56;

  private final FileStore store;
  private final FileName name;
  private final IndexDirectory directory;
  private final List<Handle<byte[]>> pages;
  private final Handle<byte[]> contents = new Handle<>();

  private IndexFile(FileStore store, FileName name, IndexDirectory directory) {
    this.store = store;
    this.name = name;
    this.directory = directory;
    pages = Stream.generate(Handle<byte[]>::new).limit(directory.pages()).toList();
  }

  private static IndexFile read(FileStore store, Segment file) {
    int from = file.bytes() <= store.wholeFileBytes() ? 0 : file.indexAt();
    byte[] stored = store.get(file.file(), from, file.bytes() - from);
    IndexFile open =
        new IndexFile(
            store,
            file.file(),
            IndexDirectory.STORED.unwrap(stored, file.indexAt() - from, file.indexBytes()));
    if (from == 0) {
      store.cache().fill(open.contents, stored, stored.length);
    }
    return open;
  }

  public static IndexFile open(FileStore store, Segment file) {
    return store.cache().get(file.file(), IndexFile.class, () -> read(store, file));
  }

  /** For a file whose directory is at hand. */
  public static IndexFile open(FileStore store, FileName file, IndexDirectory directory) {
    return store.cache().get(file, IndexFile.class, () -> new IndexFile(store, file, directory));
  }

  public IndexDirectory directory() {
    return directory;
  }

  public byte @Nullable [] cached(int page) {
    return pages.get(page).use();
  }

  /** Consecutive pages, in one request. Unless {@code keep}, they stay out of the cache. */
  public List<byte[]> load(int first, int end, boolean keep) {
    int[] starts = directory.starts();
    byte[] whole = contents.use();
    byte[] stored =
        whole != null ? whole : store.get(name, starts[first], starts[end] - starts[first]);
    int base = whole != null ? 0 : starts[first];
    List<byte[]> loaded = new ArrayList<>(end - first);
    for (int page = first; page < end; page++) {
      byte[] raw =
          store
              .decompressors()
              .decompress(
                  stored,
                  starts[page] - base,
                  starts[page + 1] - starts[page],
                  directory.rawLengths()[page]);
      if (keep) {
        store.cache().fill(pages.get(page), raw, raw.length);
      }
      loaded.add(raw);
    }
    return loaded;
  }

  @Override
  public long weight() {
    return directory.weight() + (long) PLACE_BYTES * pages.size();
  }
}
