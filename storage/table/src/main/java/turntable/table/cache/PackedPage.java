package turntable.table.cache;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import turntable.kernel.vector.Scratch;
import turntable.kernel.vector.Vector;
import turntable.kernel.vector.Vectors;
import turntable.parquet.page.Bytes;
import turntable.table.format.FileIndex;

/**
 * The columns of a page that have been decoded so far, in one array. It is about as small as the
 * stored page, any value can be read alone, and the collector has nothing in it to trace. The array
 * starts with a head for each of the file's columns, which describes a {@link PackedColumn}. No
 * vector that it gives shares its bytes.
 */
public record PackedPage(FileIndex index, int rows, byte[] bytes) {
  // Places in a head. A body's start is zero until the column is added.
  private static final int BASE = 0;
  private static final int STEP = 8;
  private static final int START = 16;
  private static final int ENTRIES = 20;
  private static final int WIDTH = 24;
  private static final int HAS_NULLS = 25;
  private static final int CODED = 26;
  private static final int HEAD_BYTES = 28;

  private static final byte[] NO_COLUMNS = {};

  public static PackedPage of(FileIndex index, int page, byte @Nullable [] bytes) {
    return new PackedPage(index, index.rowsIn(page), bytes == null ? NO_COLUMNS : bytes);
  }

  public boolean has(int column) {
    return bytes.length > 0 && start(column) != 0;
  }

  /** This page with more columns, given by their numbers in the file. */
  public PackedPage with(@Nullable PackedColumn[] added) {
    // Residues are read as whole longs, so the array ends with one to spare.
    int at = Math.max(bytes.length - Long.BYTES, added.length * HEAD_BYTES);
    int size = at + Long.BYTES;
    for (PackedColumn column : added) {
      size += column == null ? 0 : column.body().length;
    }
    byte[] grown = Arrays.copyOf(bytes, size);
    for (int number = 0; number < added.length; number++) {
      PackedColumn column = added[number];
      if (column != null) {
        int head = number * HEAD_BYTES;
        Bytes.setLong(grown, head + BASE, column.base());
        Bytes.setLong(grown, head + STEP, column.step());
        Bytes.setInt(grown, head + START, at);
        Bytes.setInt(grown, head + ENTRIES, column.entries());
        grown[head + WIDTH] = (byte) column.width();
        grown[head + HAS_NULLS] = (byte) (column.hasNulls() ? 1 : 0);
        grown[head + CODED] = (byte) (column.coded() ? 1 : 0);
        System.arraycopy(column.body(), 0, grown, at, column.body().length);
        at += column.body().length;
      }
    }
    return new PackedPage(index, rows, grown);
  }

  /** The value of a row that is not NULL, in a column of longs. */
  public long number(int column, int row) {
    int head = column * HEAD_BYTES;
    int width = width(column);
    long onLine = Bytes.longAt(bytes, head + BASE) + Bytes.longAt(bytes, head + STEP) * row;
    return width == 0
        ? onLine
        : onLine + (Bytes.longAt(bytes, start(column) + row * width) & mask(width));
  }

  /** Consecutive rows. */
  public Vector slice(int column, int first, int count) {
    return slice(column, first, count, Scratch.NONE);
  }

  public Vector slice(int column, int first, int count, Scratch scratch) {
    if (entries(column) == 0) {
      long[] numbers = scratch.longs(count);
      unpack(column, first, count, numbers);
      return vector(
          column,
          numbers,
          hasNulls(column) ? clearNulls(column, first, count, numbers) : null,
          count);
    }
    if (isWorthCoding(column, count)) {
      return Vector.Boxed.coded(
          Arrays.copyOfRange(bytes, start(column) + first, start(column) + first + count),
          dictionary(column),
          count);
    }
    @Nullable Object[] values = new Object[count];
    for (int i = 0; i < count; i++) {
      values[i] = boxed(column, first + i);
    }
    return new Vector.Boxed(values, count);
  }

  public Vector gather(int column, int[] picks, int count) {
    if (entries(column) == 0) {
      long[] numbers = new long[count];
      boolean[] nulls = hasNulls(column) ? new boolean[count] : null;
      for (int i = 0; i < count; i++) {
        if (nulls != null && isNull(column, picks[i])) {
          nulls[i] = true;
        } else {
          numbers[i] = number(column, picks[i]);
        }
      }
      return vector(column, numbers, nulls, count);
    }
    if (isWorthCoding(column, count)) {
      return Vectors.gather(slice(column, 0, rows), picks, count);
    }
    @Nullable Object[] values = new Object[count];
    for (int i = 0; i < count; i++) {
      values[i] = boxed(column, picks[i]);
    }
    return new Vector.Boxed(values, count);
  }

  private void unpack(int column, int first, int count, long[] values) {
    byte[] from = bytes;
    int width = width(column);
    int at = start(column) + first * width;
    long step = Bytes.longAt(from, column * HEAD_BYTES + STEP);
    long base = Bytes.longAt(from, column * HEAD_BYTES + BASE) + step * first;
    // A loop of its own for each common width lets the compiler use vector instructions.
    switch (width) {
      case 0 -> {
        for (int i = 0; i < count; i++, base += step) {
          values[i] = base;
        }
        return;
      }
      case 1 -> {
        for (int i = 0; i < count; i++) {
          values[i] = base + (from[at + i] & 0xff);
        }
      }
      case 2 -> {
        for (int i = 0; i < count; i++) {
          values[i] = base + Bytes.charAt(from, at + 2 * i);
        }
      }
      default -> {
        long mask = mask(width);
        for (int i = 0; i < count; i++, at += width) {
          values[i] = base + (Bytes.longAt(from, at) & mask);
        }
      }
    }
    for (int i = 0; step != 0 && i < count; i++) {
      values[i] += step * i;
    }
  }

  /**
   * Flags the NULLs among some rows and makes their numbers zero. Returns null if there is none.
   */
  private boolean @Nullable [] clearNulls(int column, int first, int count, long[] numbers) {
    boolean[] nulls = null;
    int bitmap = bitmap(column);
    for (int word = first / Long.SIZE; word * Long.SIZE < first + count; word++) {
      long bits = Bytes.longAt(bytes, bitmap + word * Long.BYTES);
      int offset = word * Long.SIZE - first;
      for (bits &= offset < 0 ? -1L << -offset : -1L; bits != 0; bits &= bits - 1) {
        int row = offset + Long.numberOfTrailingZeros(bits);
        if (row >= count) {
          break;
        }
        if (nulls == null) {
          nulls = new boolean[count];
        }
        nulls[row] = true;
        numbers[row] = 0;
      }
    }
    return nulls;
  }

  private Vector vector(int column, long[] numbers, boolean @Nullable [] nulls, int count) {
    return switch (index.encoding(column)) {
      case DECIMAL -> new Vector.Decimals(numbers, index.scales()[column], nulls, count);
      case DOUBLE -> {
        double[] values = new double[count];
        for (int i = 0; i < values.length; i++) {
          values[i] = Double.longBitsToDouble(numbers[i]);
        }
        yield new Vector.Doubles(values, nulls, values.length);
      }
      case BOOLEAN -> {
        boolean[] values = new boolean[count];
        for (int i = 0; i < values.length; i++) {
          values[i] = numbers[i] != 0;
        }
        yield new Vector.Booleans(values, nulls, values.length);
      }
      default -> new Vector.Longs(numbers, nulls, count);
    };
  }

  private boolean isWorthCoding(int column, int count) {
    return isCoded(column) && count > entries(column);
  }

  private @Nullable Object[] dictionary(int column) {
    @Nullable Object[] values = new Object[entries(column)];
    for (int code = 1; code < values.length; code++) {
      values[code] = entry(column, code);
    }
    return values;
  }

  private @Nullable Object boxed(int column, int row) {
    int entry = (int) number(column, row);
    return (isCoded(column) ? entry == 0 : hasNulls(column) && isNull(column, row))
        ? null
        : entry(column, entry);
  }

  /** The length of a row's value, in a column whose values vary in length. Otherwise zero. */
  public int entryBytes(int column, int row) {
    if (entries(column) == 0) {
      return 0;
    }
    int at = placeOf(column, (int) number(column, row));
    return Bytes.intAt(bytes, at + Integer.BYTES) - Bytes.intAt(bytes, at);
  }

  private int placeOf(int column, int entry) {
    return bitmap(column)
        + (hasNulls(column) ? PackedColumn.bitmapBytes(rows) : 0)
        + entry * Integer.BYTES;
  }

  private Object entry(int column, int entry) {
    int at = placeOf(column, entry);
    int from = Bytes.intAt(bytes, at);
    return index
        .encoding(column)
        .fromBytes(
            bytes,
            start(column) + from,
            Bytes.intAt(bytes, at + Integer.BYTES) - from,
            index.scales()[column]);
  }

  private boolean isNull(int column, int row) {
    return (bytes[bitmap(column) + (row >> 3)] >> (row & 7) & 1) != 0;
  }

  private int bitmap(int column) {
    return start(column) + rows * width(column);
  }

  private int start(int column) {
    return Bytes.intAt(bytes, column * HEAD_BYTES + START);
  }

  private int entries(int column) {
    return Bytes.intAt(bytes, column * HEAD_BYTES + ENTRIES);
  }

  private int width(int column) {
    return bytes[column * HEAD_BYTES + WIDTH];
  }

  private boolean hasNulls(int column) {
    return bytes[column * HEAD_BYTES + HAS_NULLS] != 0;
  }

  private boolean isCoded(int column) {
    return bytes[column * HEAD_BYTES + CODED] != 0;
  }

  private static long mask(int width) {
    return -1L >>> (Long.SIZE - width * Byte.SIZE);
  }
}
