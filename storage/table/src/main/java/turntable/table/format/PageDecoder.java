package turntable.table.format;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;
import turntable.table.cache.PackedColumn;

/** Decodes the pages that ColumnEncoder writes. */
public final class PageDecoder {

  /** One unaligned read of a long yields at least this many bits. */
  private static final int BITS_PER_READ = Long.SIZE - 7;

  private final byte[] bytes;
  private final ByteBuffer in;
  private final int rows;
  private final boolean @Nullable [] nulls;

  private PageDecoder(byte[] bytes, int start, int rows) {
    this.bytes = bytes;
    this.rows = rows;
    in = ByteBuffer.wrap(bytes).position(start + Integer.BYTES);
    nulls = (Values.readUnsigned(in) & 1) == 0 ? null : readNulls(bytes, in.position(), rows);
    in.position(start + Integer.BYTES + Bytes.intAt(bytes, start));
  }

  /** The page's stored body is at {@code start} in {@code source}. */
  public static PackedColumn decode(
      FileIndex index, int column, int page, byte[] source, int start, Decompressors zstd) {
    Encoding encoding = index.encoding(column);
    if (!encoding.isCompressed()) {
      return new PageDecoder(source, start, index.rowsIn(page)).values(encoding);
    }
    int slot = index.slot(column, page);
    byte[] raw = zstd.decompress(source, start, index.lengths()[slot], index.rawLengths()[slot]);
    return new PageDecoder(raw, 0, index.rowsIn(page)).values(encoding);
  }

  private static boolean bit(byte[] bytes, int start, int index) {
    return (bytes[start + (index >> 3)] >> (index & 7) & 1) != 0;
  }

  private static boolean @Nullable [] readNulls(byte[] bytes, int start, int rows) {
    boolean[] nulls = new boolean[rows];
    boolean any = false;
    for (int row = 0; row < rows; row++) {
      nulls[row] = !bit(bytes, start, row);
      any |= nulls[row];
    }
    return any ? nulls : null;
  }

  private boolean isNull(int row) {
    return nulls != null && nulls[row];
  }

  private PackedColumn values(Encoding encoding) {
    return switch (encoding) {
      case BOOLEAN -> PackedColumn.ofNumbers(booleans(), nulls);
      case INT32, DATE -> PackedColumn.ofNumbers(widen(deltas(), encoding == Encoding.DATE), nulls);
      case INT64, DECIMAL -> PackedColumn.ofNumbers(deltas(), nulls);
      case DOUBLE -> PackedColumn.ofNumbers(doubleBits(), nulls);
      case TEXT, BYTES, WIDE_DECIMAL, NUMERIC_TEXT, UUID_TEXT, TAGGED ->
          PackedColumn.ofEntries(bytes, starts(), nulls != null);
    };
  }

  private long[] booleans() {
    long[] values = new long[rows];
    int next = 0;
    for (int row = 0; row < rows; row++) {
      values[row] = !isNull(row) && bit(bytes, in.position(), next++) ? 1 : 0;
    }
    return values;
  }

  private long[] doubleBits() {
    long[] values = new long[rows];
    in.order(ByteOrder.LITTLE_ENDIAN);
    for (int row = 0; row < rows; row++) {
      values[row] = isNull(row) ? 0 : in.getLong();
    }
    return values;
  }

  private int[] starts() {
    int[] starts = new int[rows];
    int at = in.position();
    for (int row = 0; row < rows; row++) {
      if (isNull(row)) {
        starts[row] = PackedColumn.NULL;
      } else {
        starts[row] = at + Integer.BYTES;
        at = starts[row] + Bytes.intAt(bytes, at);
      }
    }
    return starts;
  }

  /** The deltas of an int column wrap at 32 bits. */
  private static long[] widen(long[] values, boolean dates) {
    for (int row = 0; row < values.length; row++) {
      int value = (int) values[row];
      if (dates && (value == Integer.MIN_VALUE || value == Integer.MAX_VALUE)) {
        values[row] = value < 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
      } else {
        values[row] = value;
      }
    }
    return values;
  }

  /**
   * Parquet's DELTA_BINARY_PACKED: blocks with a least delta, in groups that each have a bit width.
   */
  private long[] deltas() {
    int blockValues = (int) Values.readUnsigned(in);
    int groups = (int) Values.readUnsigned(in);
    int groupValues = blockValues / groups;
    int count = (int) Values.readUnsigned(in);
    long[] values = new long[rows];
    values[0] = Values.readSigned(in);
    for (int done = 1; done < count; ) {
      long leastDelta = Values.readSigned(in);
      int widthsAt = in.position();
      int at = widthsAt + groups;
      for (int group = 0; group < groups && done < count; group++) {
        int width = bytes[widthsAt + group];
        int end = Math.min(count, done + groupValues);
        unpack(at, width, leastDelta, values, done, end);
        at += width * groupValues / Byte.SIZE;
        done = end;
      }
      in.position(at);
    }
    // The stored values skip the NULLs, so they are spread out from the back.
    for (int row = rows - 1; nulls != null && row >= 0; row--) {
      values[row] = nulls[row] ? 0 : values[--count];
    }
    return values;
  }

  private void unpack(int at, int width, long leastDelta, long[] values, int start, int end) {
    long value = values[start - 1];
    boolean wholeLongs =
        width <= BITS_PER_READ
            && at + width * (end - start) / Byte.SIZE + Long.BYTES <= bytes.length;
    long mask = (1L << width) - 1;
    for (int i = start, bit = 0; i < end; i++, bit += width) {
      value +=
          leastDelta
              + (wholeLongs
                  ? (Bytes.longAt(bytes, at + (bit >> 3)) >>> (bit & 7)) & mask
                  : bitsByByte(at, bit, width));
      values[i] = value;
    }
  }

  private long bitsByByte(int at, int firstBit, int width) {
    long bits = 0;
    for (int got = 0; got < width; ) {
      int bit = firstBit + got;
      bits |= (long) ((bytes[at + (bit >> 3)] & 0xff) >>> (bit & 7)) << got;
      got += Byte.SIZE - (bit & 7);
    }
    return width == Long.SIZE ? bits : bits & ((1L << width) - 1);
  }
}
