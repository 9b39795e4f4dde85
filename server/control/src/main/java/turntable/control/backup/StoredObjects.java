package turntable.control.backup;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import turntable.blob.BlobException;
import turntable.blob.BlobStore;

/** The cluster's files in a backup, as a store that can only be read. */
final class StoredObjects implements BlobStore {
  private final Archive archive;
  private final Map<String, Optional<String>> checked = new ConcurrentHashMap<>();

  StoredObjects(Archive archive) {
    this.archive = archive;
  }

  /** What is wrong with a file, if anything. Each is read only once for this. */
  Optional<String> damageTo(String name) {
    Optional<String> damage = checked.get(name);
    if (damage == null) {
      try {
        var _ = getWhole(name);
        damage = Optional.empty();
      } catch (BlobException e) {
        damage = Optional.of(Archive.damageIn(e));
      }
      checked.put(name, damage);
    }
    return damage;
  }

  @Override
  public byte[] getWhole(String name) {
    return archive.get(Archive.OBJECTS + name);
  }

  @Override
  public byte[] get(String name, int[] offsets, int[] lengths) {
    byte[] whole = getWhole(name);
    ByteBuffer out = ByteBuffer.allocate(Arrays.stream(lengths).sum());
    for (int i = 0; i < offsets.length; i++) {
      out.put(whole, offsets[i], lengths[i]);
    }
    return out.array();
  }

  @Override
  public void put(String name, byte[] contents) {
    throw new UnsupportedOperationException("a restore only reads");
  }

  @Override
  public List<String> list(String after, int limit) {
    throw new UnsupportedOperationException("a restore goes by the catalog");
  }

  @Override
  public void delete(String name) {
    throw new UnsupportedOperationException("a restore only reads");
  }
}
