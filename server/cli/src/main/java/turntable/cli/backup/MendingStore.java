package turntable.cli.backup;

import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import turntable.blob.BlobException;
import turntable.blob.BlobStore;
import turntable.table.format.FileName;

/**
 * Gives a store back, from a backup, each table file that it fails to read. Such a file never
 * changes.
 */
public final class MendingStore implements BlobStore {
  private final BlobStore store;
  private final Backup backup;
  private final Set<String> mended = ConcurrentHashMap.newKeySet();

  public MendingStore(BlobStore store, Backup backup) {
    this.store = store;
    this.backup = backup;
  }

  public int mended() {
    return mended.size();
  }

  @Override
  public byte[] get(String name, int[] offsets, int[] lengths) {
    return read(name, () -> store.get(name, offsets, lengths));
  }

  @Override
  public byte[] getWhole(String name) {
    return read(name, () -> store.getWhole(name));
  }

  private byte[] read(String name, Supplier<byte[]> read) {
    try {
      return read.get();
    } catch (BlobException failure) {
      byte[] saved = FileName.parse(name) == null ? null : backup.object(name);
      if (saved == null) {
        throw failure;
      }
      store.put(name, saved);
      mended.add(name);
      return read.get();
    }
  }

  @Override
  public void put(String name, byte[] contents) {
    store.put(name, contents);
  }

  @Override
  public List<String> list(String after, int limit) {
    return store.list(after, limit);
  }

  @Override
  public void delete(String name) {
    store.delete(name);
  }
}
