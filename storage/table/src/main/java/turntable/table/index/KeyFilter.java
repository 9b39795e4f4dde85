package turntable.table.index;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.zip.CRC32C;
import turntable.parquet.page.Bytes;

/** A Bloom filter in which a key's bits share one word, so that a test reads one place. */
final class KeyFilter {
  /** With {@link #BITS_SET}, this lets through about one absent key in two hundred. */
  private static final int BITS_PER_KEY = 16;

  private static final int BITS_SET = 5;
  private static final int BITS_PER_PLACE = 6;

  private KeyFilter() {}

  static int hash(byte[] key, int length) {
    CRC32C crc = new CRC32C();
    crc.update(key, 0, length);
    return (int) crc.getValue();
  }

  static byte[] of(IntList hashes) {
    byte[] filter = new byte[Math.ceilDiv(hashes.size() * BITS_PER_KEY, Long.SIZE) * Long.BYTES];
    for (int i = 0; i < hashes.size(); i++) {
      long mixed = HashCommon.murmurHash3((long) hashes.getInt(i));
      int word = word(mixed, filter);
      Bytes.setLong(filter, word, Bytes.longAt(filter, word) | bits(mixed));
    }
    return filter;
  }

  /** An empty filter may hold any key. */
  static boolean mayHold(byte[] filter, byte[] key) {
    long mixed = HashCommon.murmurHash3((long) hash(key, key.length));
    return filter.length == 0 || (bits(mixed) & ~Bytes.longAt(filter, word(mixed, filter))) == 0;
  }

  private static int word(long mixed, byte[] filter) {
    return (int) (((mixed >>> Integer.SIZE) * (filter.length / Long.BYTES)) >>> Integer.SIZE)
        * Long.BYTES;
  }

  private static long bits(long mixed) {
    long bits = 0;
    for (int i = 0; i < BITS_SET; i++) {
      bits |= 1L << (mixed >>> (i * BITS_PER_PLACE));
    }
    return bits;
  }
}
