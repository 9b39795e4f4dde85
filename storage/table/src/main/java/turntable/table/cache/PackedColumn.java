package turntable.table.cache;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import turntable.parquet.page.Bytes;

/**
 * One column of a page on its way into a {@link PackedPage}. Each row has a number, which is {@code
 * base + step * row} plus an unsigned residue of {@code width} bytes. For values of varying length
 * the number picks an entry.
 *
 * @param body the residues; then a bit for each NULL, if there is one; then the entries' starts and
 *     one end, and their bytes
 * @param coded whether rows share entries, of which the first then stands for NULL
 */
public record PackedColumn(
    long base, long step, int width, boolean hasNulls, boolean coded, int entries, byte[] body) {
  /** Codes are bytes, and a scan decodes each entry once, so they pay only if there are few. */
  private static final int MAX_CODES = 128;

  private static final int HASH_BITS = 9;
  private static final long SPREAD = 0x9E3779B97F4A7C15L;

  /** The place of a NULL among the starts of values. */
  public static final int NULL = -1;

  static int bitmapBytes(int rows) {
    return Math.ceilDiv(rows, Long.SIZE) * Long.BYTES;
  }

  /**
   * It overwrites the values of NULL rows. All arithmetic may wrap, and still gives each value
   * back.
   */
  public static PackedColumn ofNumbers(long[] values, boolean @Nullable [] nulls) {
    int rows = values.length;
    if (nulls != null) {
      imitateNeighbours(values, nulls);
    }
    Line flat = Line.fit(values, 0);
    long slope = (values[rows - 1] - values[0]) / Math.max(1, rows - 1);
    Line sloped = flat.width == 0 || slope == 0 ? flat : Line.fit(values, slope);
    Line line = sloped.width < flat.width ? sloped : flat;
    int width = line.width;
    byte[] body = new byte[rows * width + (nulls == null ? 0 : bitmapBytes(rows)) + Long.BYTES];
    for (int row = 0; row < rows && width > 0; row++) {
      Bytes.setLong(body, row * width, values[row] - line.step * row - line.base);
    }
    for (int row = 0; nulls != null && row < rows; row++) {
      body[rows * width + (row >> 3)] |= (byte) ((nulls[row] ? 1 : 0) << (row & 7));
    }
    return new PackedColumn(line.base, line.step, width, nulls != null, false, 0, body);
  }

  private record Line(long base, long step, int width) {
    static Line fit(long[] values, long step) {
      long least = Long.MAX_VALUE;
      long greatest = Long.MIN_VALUE;
      for (int row = 0; row < values.length; row++) {
        long offset = values[row] - step * row;
        least = Math.min(least, offset);
        greatest = Math.max(greatest, offset);
      }
      return new Line(
          least,
          step,
          Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(greatest - least), Byte.SIZE));
    }
  }

  /** So that a NULL widens no residue. */
  private static void imitateNeighbours(long[] values, boolean[] nulls) {
    int first = 0;
    while (first < values.length - 1 && nulls[first]) {
      first++;
    }
    long last = values[first];
    for (int row = 0; row < values.length; row++) {
      last = nulls[row] ? last : values[row];
      values[row] = last;
    }
  }

  /** Each value has its length, little-endian, in the four bytes before its start. */
  public static PackedColumn ofEntries(byte[] source, int[] starts, boolean hasNulls) {
    PackedColumn coded = coded(source, starts);
    if (coded != null) {
      return coded;
    }
    byte[] bitmap = new byte[hasNulls ? bitmapBytes(starts.length) : 0];
    for (int row = 0; row < starts.length; row++) {
      if (starts[row] == NULL) {
        bitmap[row >> 3] |= (byte) (1 << (row & 7));
      }
    }
    return new PackedColumn(
        0,
        1,
        0,
        hasNulls,
        false,
        starts.length,
        withEntries(bitmap, source, starts, starts.length));
  }

  private static @Nullable PackedColumn coded(byte[] source, int[] starts) {
    byte[] codes = new byte[starts.length];
    byte[] table = new byte[1 << HASH_BITS];
    int[] distinct = new int[Math.clamp(starts.length / 4, 1, MAX_CODES)];
    distinct[0] = NULL;
    int count = 1;
    for (int row = 0; row < starts.length; row++) {
      int start = starts[row];
      if (start == NULL) {
        continue;
      }
      int slot = hash(source, start);
      while (table[slot] != 0 && !same(source, distinct[table[slot]], start)) {
        slot = (slot + 1) % table.length;
      }
      if (table[slot] == 0) {
        if (count == distinct.length) {
          return null;
        }
        distinct[count] = start;
        table[slot] = (byte) count++;
      }
      codes[row] = table[slot];
    }
    return new PackedColumn(
        0, 0, 1, false, true, count, withEntries(codes, source, distinct, count));
  }

  private static int length(byte[] source, int start) {
    return start == NULL ? 0 : Bytes.intAt(source, start - Integer.BYTES);
  }

  /** Reads four bytes at each end, where the length makes up for a shorter value. */
  private static int hash(byte[] source, int start) {
    int length = length(source, start);
    long tail = Bytes.intAt(source, start + length - Integer.BYTES);
    long head = length < Integer.BYTES ? 0 : Bytes.intAt(source, start);
    return (int) ((((head << Integer.SIZE) + tail + length) * SPREAD) >>> (Long.SIZE - HASH_BITS));
  }

  private static boolean same(byte[] source, int left, int right) {
    return Arrays.equals(
        source, left, left + length(source, left), source, right, right + length(source, right));
  }

  private static byte[] withEntries(byte[] before, byte[] source, int[] starts, int count) {
    int at = before.length + (count + 1) * Integer.BYTES;
    int size = at;
    for (int i = 0; i < count; i++) {
      size += length(source, starts[i]);
    }
    byte[] body = Arrays.copyOf(before, size);
    for (int i = 0; i < count; i++) {
      Bytes.setInt(body, before.length + i * Integer.BYTES, at);
      if (starts[i] != NULL) {
        System.arraycopy(source, starts[i], body, at, length(source, starts[i]));
        at += length(source, starts[i]);
      }
    }
    Bytes.setInt(body, before.length + count * Integer.BYTES, at);
    return body;
  }
}
