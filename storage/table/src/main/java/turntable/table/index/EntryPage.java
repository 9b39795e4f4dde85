package turntable.table.index;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import turntable.parquet.page.Bytes;
import turntable.table.format.KeyOrder;

/**
 * Consecutive entries in one array, which is searched as it is: their count, the length of the
 * start that they share, where the rest of each begins, the shared start, and then those rests.
 */
record EntryPage(byte[] bytes) {
  /** A page ends with the entry that takes it past this size, so two bytes hold any offset. */
  static final int FULL_BYTES = 8 << 10;

  private static final int HEAD_BYTES = 2 * Character.BYTES;

  static EntryPage of(List<byte[]> entries) {
    int shared = Math.clamp(Arrays.mismatch(entries.getFirst(), entries.getLast()), 0, FULL_BYTES);
    int at = HEAD_BYTES + entries.size() * Character.BYTES + shared;
    int size = at;
    for (byte[] entry : entries) {
      size += entry.length - shared;
    }
    ByteBuffer out = ByteBuffer.allocate(size).order(ByteOrder.LITTLE_ENDIAN);
    out.putChar((char) entries.size()).putChar((char) shared);
    for (byte[] entry : entries) {
      out.putChar((char) at);
      at += entry.length - shared;
    }
    out.put(entries.getFirst(), 0, shared);
    entries.forEach(entry -> out.put(entry, shared, entry.length - shared));
    return new EntryPage(out.array());
  }

  int size() {
    return Bytes.charAt(bytes, 0);
  }

  byte[] entry(int index) {
    int shared = shared();
    byte[] entry = new byte[shared + end(index) - start(index)];
    System.arraycopy(bytes, start(0) - shared, entry, 0, shared);
    System.arraycopy(bytes, start(index), entry, shared, entry.length - shared);
    return entry;
  }

  /** How many entries are below these bytes. */
  int rank(byte[] key) {
    int shared = shared();
    int side =
        Arrays.compareUnsigned(
            bytes, start(0) - shared, start(0), key, 0, Math.min(shared, key.length));
    if (side != 0) {
      return side < 0 ? size() : 0;
    }
    return KeyOrder.countWhile(
        0,
        size(),
        i -> Arrays.compareUnsigned(bytes, start(i), end(i), key, shared, key.length) < 0);
  }

  private int shared() {
    return Bytes.charAt(bytes, Character.BYTES);
  }

  private int start(int index) {
    return Bytes.charAt(bytes, HEAD_BYTES + index * Character.BYTES);
  }

  private int end(int index) {
    return index + 1 == size() ? bytes.length : start(index + 1);
  }
}
