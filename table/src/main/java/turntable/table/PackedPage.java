package turntable.table;

import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import turntable.kernel.vector.Vector;
import turntable.kernel.vector.Vectors;

/**
 * Values of varying length, kept as bytes so that the cache holds two arrays and not a thousand
 * strings. A page with few distinct values also keeps a vector that shares them.
 */
final class PackedPage implements Page {
  private static final int MAX_SHARED_VALUES = 128;
  private static final int HASH_SLOTS = 4 * MAX_SHARED_VALUES;
  static final int NULL = -1;

  private final byte[] bytes;
  private final int[] starts;
  private final Encoding encoding;
  private final int scale;

  // Set at the first scan. Threads that race do the same work twice.
  private volatile @Nullable Vector shared;
  private volatile boolean varied;

  /** Each value has its length, little-endian, in the four bytes before its start. */
  PackedPage(byte[] bytes, int[] starts, Encoding encoding, int scale) {
    this.bytes = bytes;
    this.starts = starts;
    this.encoding = encoding;
    this.scale = scale;
  }

  @Override
  public @Nullable Object get(int row) {
    int start = starts[row];
    return start == NULL ? null : encoding.fromBytes(bytes, start, lengthAt(start), scale);
  }

  @Override
  public Vector slice(int start, int count) {
    Vector whole = sharedFor(count);
    return whole != null ? Vectors.slice(whole, start, count) : decode(count, i -> start + i);
  }

  @Override
  public Vector gather(int[] rows, int count) {
    Vector whole = sharedFor(count);
    return whole != null ? Vectors.gather(whole, rows, count) : decode(count, i -> rows[i]);
  }

  private Vector decode(int count, IntUnaryOperator rowAt) {
    @Nullable Object[] values = new Object[count];
    for (int i = 0; i < count; i++) {
      values[i] = get(rowAt.applyAsInt(i));
    }
    return new Vector.Boxed(values, count);
  }

  /** Looking for shared values pays only when most of the page is wanted. */
  private @Nullable Vector sharedFor(int count) {
    if (shared == null && !varied && 2 * count > starts.length) {
      Vector whole = share();
      shared = whole;
      varied = whole == null;
    }
    return shared;
  }

  private @Nullable Vector share() {
    @Nullable Object[] values = new Object[starts.length];
    int[] rowsAfter = new int[HASH_SLOTS];
    int distinct = 0;
    for (int row = 0; row < values.length; row++) {
      int start = starts[row];
      if (start == NULL) {
        continue;
      }
      int end = start + lengthAt(start);
      int slot = hash(start, end);
      while (rowsAfter[slot] != 0 && !holds(rowsAfter[slot] - 1, start, end)) {
        slot = (slot + 1) % HASH_SLOTS;
      }
      if (rowsAfter[slot] != 0) {
        values[row] = values[rowsAfter[slot] - 1];
      } else if (++distinct > Math.min(MAX_SHARED_VALUES, values.length / 4)) {
        return null;
      } else {
        rowsAfter[slot] = row + 1;
        values[row] = get(row);
      }
    }
    return new Vector.Boxed(values, values.length);
  }

  private int hash(int start, int end) {
    int hash = 0;
    for (int i = start; i < end; i++) {
      hash = 31 * hash + bytes[i];
    }
    return Math.floorMod(hash ^ (hash >>> 9), HASH_SLOTS);
  }

  private boolean holds(int row, int start, int end) {
    return Arrays.equals(
        bytes, starts[row], starts[row] + lengthAt(starts[row]), bytes, start, end);
  }

  private int lengthAt(int start) {
    return PageDecoder.intAt(bytes, start - Integer.BYTES);
  }

  @Override
  public long weight() {
    return 100 + bytes.length + 12L * starts.length;
  }
}
