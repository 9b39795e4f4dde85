package turntable.table.index;

import java.util.Arrays;

/**
 * The entries from {@code low} up to, but without, {@code high}.
 *
 * @param oneKey whether these are the entries of the one whole key {@code low}
 */
record EntryRange(byte[] low, byte[] high, boolean oneKey) {
  static final EntryRange ALL =
      new EntryRange(new byte[0], new byte[] {KeyPart.PRESENT + 2}, false);

  static EntryRange startingWith(byte[] prefix, boolean oneKey) {
    return prefix.length == 0 ? ALL : new EntryRange(prefix, beyond(prefix), oneKey);
  }

  /** The least bytes above all that start with the prefix, whose first byte is always small. */
  static byte[] beyond(byte[] prefix) {
    int length = prefix.length;
    while (prefix[length - 1] == (byte) 0xff) {
      length--;
    }
    byte[] next = Arrays.copyOf(prefix, length);
    next[length - 1]++;
    return next;
  }

  boolean isEmpty() {
    return Arrays.compareUnsigned(low, high) >= 0;
  }

  /** What is left after an entry, in the direction of reading. */
  EntryRange after(byte[] entry, boolean backward) {
    return backward
        ? new EntryRange(low, entry, false)
        : new EntryRange(Arrays.copyOf(entry, entry.length + 1), high, false);
  }
}
