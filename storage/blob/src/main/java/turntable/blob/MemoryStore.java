package turntable.blob;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;

/** A store in this process's heap, for tests and tools. Subclass it to inject faults. */
public class MemoryStore implements BlobStore {
  private final NavigableMap<String, byte[]> objects = new ConcurrentSkipListMap<>();

  @Override
  public void put(String name, byte[] contents) {
    objects.put(name, contents);
  }

  @Override
  public byte[] get(String name, int[] offsets, int[] lengths) {
    byte[] contents = contents(name);
    ByteBuffer out = ByteBuffer.allocate(Arrays.stream(lengths).sum());
    for (int i = 0; i < offsets.length; i++) {
      out.put(contents, offsets[i], lengths[i]);
    }
    return out.array();
  }

  @Override
  public byte[] getWhole(String name) {
    return contents(name);
  }

  @Override
  public List<String> list(String after, int limit) {
    return objects.tailMap(after, false).keySet().stream().limit(limit).toList();
  }

  @Override
  public void delete(String name) {
    objects.remove(name);
  }

  /** A whole object. */
  public byte[] contents(String name) {
    byte[] contents = objects.get(name);
    if (contents == null) {
      throw new BlobException(BlobException.Reason.MISSING, "no object is named " + name);
    }
    return contents;
  }
}
