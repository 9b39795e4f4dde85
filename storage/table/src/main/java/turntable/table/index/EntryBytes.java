package turntable.table.index;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Comparator;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.Batches;
import turntable.kernel.vector.Vector;
import turntable.table.format.Values;

/**
 * Builds entries, and takes them apart. An entry is the index's key, the row's primary key, any
 * values that it holds, and the length of the last two. Entries sort as unsigned bytes.
 */
final class EntryBytes {
  static final Comparator<byte[]> ORDER = Arrays::compareUnsigned;

  /** A number's first byte is this, plus or minus the count of the bytes that follow. */
  private static final int ZERO = 0x80;

  /** A primary key of this length or more has its length in the four bytes before the last. */
  private static final int LONG_KEY = 0xff;

  /** A row with longer values is read from the table, so that entries stay small. */
  private static final int MAX_HELD_BYTES = 1024;

  private byte[] bytes = new byte[64];
  private int size;

  byte[] array() {
    return bytes;
  }

  int size() {
    return size;
  }

  void cutTo(int length) {
    size = length;
  }

  byte[] copy() {
    return Arrays.copyOf(bytes, size);
  }

  void add(int value) {
    reserve(1);
    bytes[size++] = (byte) value;
  }

  void add(byte[] more, int start, int length) {
    reserve(length);
    System.arraycopy(more, start, bytes, size, length);
    size += length;
  }

  void addFixed(long value, int width) {
    reserve(width);
    for (int shift = (width - 1) * Byte.SIZE; shift >= 0; shift -= Byte.SIZE) {
      bytes[size++] = (byte) (value >> shift);
    }
  }

  void addNumber(long value) {
    int width =
        Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(value < 0 ? ~value : value), Byte.SIZE);
    add(value < 0 ? ZERO - 1 - width : ZERO + width);
    addFixed(value, width);
  }

  /** Reverses the order of what has been added since {@code start}. */
  void invertFrom(int start) {
    for (int i = start; i < size; i++) {
      bytes[i] = (byte) ~bytes[i];
    }
  }

  /**
   * Ends an entry with a row's primary key, which is the batch's first {@code width} columns, and
   * with {@code withValues} the others.
   */
  void addRow(Batch rows, int width, int row, boolean withValues) {
    int start = size;
    for (int i = 0; i < width; i++) {
      if (rows.columns()[i] instanceof Vector.Longs numbers) {
        addNumber(numbers.values()[row]);
      } else {
        byte[] tagged = Values.toBytes(new Object[] {rows.columns()[i].get(row)});
        add(tagged, 0, tagged.length);
      }
    }
    if (withValues) {
      byte[] held =
          Values.toBytes(Arrays.copyOfRange(Batches.row(rows, row), width, rows.columns().length));
      add(held, 0, held.length <= MAX_HELD_BYTES ? held.length : 0);
    }
    end(start);
  }

  private void end(int keyLength) {
    int length = size - keyLength;
    if (length >= LONG_KEY) {
      addFixed(length, Integer.BYTES);
    }
    add(Math.min(length, LONG_KEY));
  }

  private void reserve(int more) {
    if (size + more > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(size + more, 2 * size));
    }
  }

  /** The length of a number, given its first byte. */
  static int numberLength(int firstByte) {
    int first = firstByte & 0xff;
    return first < ZERO ? ZERO - first : first - ZERO + 1;
  }

  /** The length of the index's key in an entry. */
  static int keyLength(byte[] entry) {
    int last = entry.length - 1;
    int length = entry[last] & 0xff;
    return length < LONG_KEY
        ? last - length
        : last - Integer.BYTES - ByteBuffer.wrap(entry).getInt(last - Integer.BYTES);
  }

  /** The tagged values that an entry holds, which are none if they were too long. */
  static byte[] heldValues(byte[] entry, int width) {
    boolean isLong = (entry[entry.length - 1] & 0xff) == LONG_KEY;
    return Arrays.copyOfRange(
        entry, endOfPrimaryKey(entry, width), entry.length - 1 - (isLong ? Integer.BYTES : 0));
  }

  /** The entry as it would be if it held no values. Entries keep their order. */
  static byte[] bare(byte[] entry, int width) {
    EntryBytes bare = new EntryBytes();
    bare.add(entry, 0, endOfPrimaryKey(entry, width));
    bare.end(keyLength(entry));
    return bare.copy();
  }

  private static int endOfPrimaryKey(byte[] entry, int width) {
    int at = keyLength(entry);
    for (int i = 0; i < width; i++) {
      at = isTag(entry[at]) ? Values.after(entry, at) : at + numberLength(entry[at]);
    }
    return at;
  }

  /** The tags of other values are far below a number's first byte. */
  private static boolean isTag(byte first) {
    return (first & 0xff) < ZERO - 1 - Long.BYTES;
  }

  static Object[] primaryKey(byte[] entry, int width) {
    Object[] key = new Object[width];
    int at = keyLength(entry);
    for (int i = 0; i < width; i++) {
      int first = entry[at] & 0xff;
      if (isTag(entry[at])) {
        key[i] = Values.readKey(entry, at, 1)[0];
        at = Values.after(entry, at);
      } else {
        long value = first < ZERO ? -1 : 0;
        for (int end = at++ + numberLength(first); at < end; at++) {
          value = (value << Byte.SIZE) | (entry[at] & 0xff);
        }
        key[i] = value;
      }
    }
    return key;
  }
}
