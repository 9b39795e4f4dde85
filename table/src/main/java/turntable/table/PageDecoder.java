package turntable.table;

import com.github.luben.zstd.Zstd;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;
import turntable.kernel.vector.Vector;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/** Decodes the pages that ColumnEncoder writes, straight into vectors. */
final class PageDecoder {
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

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
    in.position(start + Integer.BYTES + intAt(bytes, start));
  }

  /** The page's stored body is at {@code start} in {@code source}. */
  static Page decode(FileIndex index, int column, int page, byte[] source, int start) {
    Encoding encoding = index.encoding(column);
    int scale = index.scales()[column];
    if (!encoding.isCompressed()) {
      return new PageDecoder(source, start, index.rowsIn(page)).values(encoding, scale);
    }
    int slot = index.slot(column, page);
    byte[] raw = new byte[index.rawLengths()[slot]];
    if (Zstd.decompressByteArray(raw, 0, raw.length, source, start, index.lengths()[slot])
        != raw.length) {
      throw new SqlException(SqlState.DATA_CORRUPTED, "a data page is shorter than its index says");
    }
    return new PageDecoder(raw, 0, index.rowsIn(page)).values(encoding, scale);
  }

  static int intAt(byte[] bytes, int at) {
    return (int) INTS.get(bytes, at);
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

  private Page values(Encoding encoding, int scale) {
    return switch (encoding) {
      case BOOLEAN -> new Page.Plain(new Vector.Booleans(booleans(), nulls, rows));
      case INT32, DATE ->
          new Page.Plain(new Vector.Longs(widen(deltas(), encoding == Encoding.DATE), nulls, rows));
      case INT64 -> new Page.Plain(new Vector.Longs(deltas(), nulls, rows));
      case DECIMAL -> new Page.Plain(new Vector.Decimals(deltas(), scale, nulls, rows));
      case DOUBLE -> new Page.Plain(new Vector.Doubles(doubles(), nulls, rows));
      case TEXT, BYTES, WIDE_DECIMAL, NUMERIC_TEXT, UUID_TEXT, TAGGED ->
          new PackedPage(bytes, starts(), encoding, scale);
    };
  }

  private boolean[] booleans() {
    boolean[] values = new boolean[rows];
    int next = 0;
    for (int row = 0; row < rows; row++) {
      values[row] = !isNull(row) && bit(bytes, in.position(), next++);
    }
    return values;
  }

  private double[] doubles() {
    double[] values = new double[rows];
    in.order(ByteOrder.LITTLE_ENDIAN);
    for (int row = 0; row < rows; row++) {
      values[row] = isNull(row) ? 0 : in.getDouble();
    }
    return values;
  }

  private int[] starts() {
    int[] starts = new int[rows];
    int at = in.position();
    for (int row = 0; row < rows; row++) {
      if (isNull(row)) {
        starts[row] = PackedPage.NULL;
      } else {
        starts[row] = at + Integer.BYTES;
        at = starts[row] + intAt(bytes, at);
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
                  ? ((long) LONGS.get(bytes, at + (bit >> 3)) >>> (bit & 7)) & mask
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
