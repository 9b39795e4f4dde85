package turntable.kernel.hash;

import static java.util.Objects.requireNonNull;

import java.util.BitSet;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import turntable.kernel.runtime.Lazy;
import turntable.kernel.vector.Scratch;
import turntable.kernel.vector.Vector;

/**
 * A dictionary of integers, dates or times. It indexes an array while the values lie close
 * together, and hashes them otherwise.
 */
public final class LongDictionary extends Dictionary {
  /**
   * The array is taken up below this many cells for each value, and given up only well above it.
   */
  private static final int DENSE_CELLS = 8;

  private static final int SPARSE_CELLS = 32;
  private static final int MAX_CELLS = 1 << 28;

  /** A bitmap is worth clearing if it has at most this many bits for each value. */
  private static final int BITS_PER_VALUE = 4096;

  private @Nullable LongIds hashed;

  /** While nothing is hashed: for each value from {@code base}, its id plus one. */
  private int[] direct = {};

  private long base;
  private long min = Long.MAX_VALUE;
  private long max = Long.MIN_VALUE;
  private final Lazy<BitSet> members = new Lazy<>(this::bitmap);
  private boolean bitmapRefused;
  private long bitmapBytes;

  LongDictionary(boolean nullIsValue) {
    super(nullIsValue);
  }

  public long min() {
    return min;
  }

  public long max() {
    return max;
  }

  /** Adds every value from the least to the greatest. */
  public void fillGaps() {
    int[] _ =
        ids(new Vector.Longs(LongStream.rangeClosed(min, max).toArray(), null, (int) span()), true);
  }

  /** How many values lie from the least to the greatest. */
  public double span() {
    return span(min, max);
  }

  private static double span(long min, long max) {
    return min > max ? 0 : max - min < 0 ? Double.MAX_VALUE : (double) (max - min) + 1;
  }

  @Override
  public int[] ids(Vector vector, boolean add) {
    return add
        ? requireNonNull(tryAdd(vector, _ -> true))
        : fillIn(new int[vector.size()], 0, (Vector.Longs) vector, false);
  }

  @Override
  int @Nullable [] tryAdd(Vector vector, LongPredicate room, Scratch scratch) {
    var longs = (Vector.Longs) vector;
    int[] ids = scratch.ints(longs.size());
    // Where there are few groups, most batches bring no new one.
    int known = hashed == null ? find(longs, ids, 0, true) : 0;
    if (known == longs.size()) {
      return ids;
    }
    return makeRoom(longs, room) ? fillIn(ids, known, longs, true) : null;
  }

  private int[] fillIn(int[] ids, int start, Vector.Longs longs, boolean add) {
    long[] values = longs.values();
    boolean[] nulls = longs.nulls();
    LongIds table = hashed;
    if (table != null) {
      for (int row = start; row < longs.size(); row++) {
        if (nulls != null && nulls[row]) {
          ids[row] = idOfNull(add);
        } else {
          ids[row] = add ? seen(table.add(values[row], size())) : table.find(values[row]);
        }
      }
      return ids;
    }
    for (int row = find(longs, ids, start, add);
        row < longs.size();
        row = find(longs, ids, row + 1, add)) {
      if (nulls != null && nulls[row]) {
        ids[row] = idOfNull(true);
      } else {
        ids[row] = seen(size());
        direct[(int) (values[row] - base)] = ids[row] + 1;
      }
    }
    return ids;
  }

  /** Looks rows up in the array. With {@code stopIfAbsent}, it returns the first row that is. */
  private int find(Vector.Longs longs, int[] ids, int start, boolean stopIfAbsent) {
    long[] values = longs.values();
    boolean[] nulls = longs.nulls();
    int size = longs.size();
    int[] cells = direct;
    long first = base;
    int nullId = idOfNull(false);
    for (int row = start; row < size; row++) {
      long cell = values[row] - first;
      int id = Long.compareUnsigned(cell, cells.length) < 0 ? cells[(int) cell] - 1 : ABSENT;
      if (nulls != null) {
        id ^= (id ^ nullId) & -(nulls[row] ? 1 : 0);
      }
      if (id == ABSENT && stopIfAbsent) {
        return row;
      }
      ids[row] = id;
    }
    return size;
  }

  /** A bitmap stays in the processor's cache, and a miss in it costs no mispredicted branch. */
  @Override
  public boolean[] mayContain(Vector vector) {
    if (!usesBitmap()) {
      return super.mayContain(vector);
    }
    BitSet bits = members.get();
    long[] values = ((Vector.Longs) vector).values();
    boolean[] found = new boolean[vector.size()];
    for (int row = 0; row < found.length; row++) {
      found[row] = bits.get((int) (values[row] - min) & Integer.MAX_VALUE);
    }
    return found;
  }

  private boolean usesBitmap() {
    return !bitmapRefused && span() <= Math.min(MAX_CELLS, (double) BITS_PER_VALUE * size());
  }

  /** Counts the bitmap that {@link #mayContain} would make, or does without it. */
  public void reserveBitmap(LongPredicate room) {
    long bytes = usesBitmap() ? (long) span() / Byte.SIZE : 0;
    bitmapRefused = !allows(room, bytes);
    bitmapBytes = bitmapRefused ? 0 : bytes;
  }

  private BitSet bitmap() {
    BitSet bits = new BitSet((int) span());
    forEach((value, _) -> bits.set((int) (value - min)));
    return bits;
  }

  private boolean makeRoom(Vector.Longs added, LongPredicate room) {
    long low = min;
    long high = max;
    long[] values = added.values();
    boolean[] nulls = added.nulls();
    int size = added.size();
    if (nulls == null) {
      for (int row = 0; row < size; row++) {
        low = Math.min(low, values[row]);
        high = Math.max(high, values[row]);
      }
    } else {
      for (int row = 0; row < size; row++) {
        if ((values[row] < low || values[row] > high) && !nulls[row]) {
          low = Math.min(low, values[row]);
          high = Math.max(high, values[row]);
        }
      }
    }
    long keys = (long) size() + size;
    double span = span(low, high);
    boolean sparse =
        span > Math.min(MAX_CELLS, (double) keys * (hashed == null ? SPARSE_CELLS : DENSE_CELLS));
    boolean outgrown = !sparse && span > 0 && (hashed != null || !isCell(low) || !isCell(high));
    long arrayBytes = outgrown ? (size() == 0 ? 1 : 2) * (long) span * Integer.BYTES : 0;
    if (!allows(room, sparse ? bytesToHash(keys) : arrayBytes)) {
      return false;
    }
    min = low;
    max = high;
    if (sparse) {
      hash();
    } else if (outgrown) {
      index();
    }
    return true;
  }

  private long bytesToHash(long keys) {
    if (hashed == null) {
      return LongIds.peakBytes(keys);
    }
    return hashed.hasRoomFor(keys) ? 0 : LongIds.peakBytes(keys) - hashed.bytes();
  }

  private boolean isCell(long value) {
    return value - base >= 0 && value - base < direct.length;
  }

  private void hash() {
    if (hashed == null) {
      LongIds table = new LongIds();
      forEach((value, id) -> table.add(value, id));
      hashed = table;
      direct = new int[0];
    }
  }

  /** An array that has been outgrown once gets room to grow at both ends. */
  private void index() {
    int slack = size() == 0 ? 0 : (int) span() / 2;
    int[] cells = new int[(int) span() + 2 * slack];
    long first = min - slack;
    forEach((value, id) -> cells[(int) (value - first)] = id + 1);
    hashed = null;
    direct = cells;
    base = first;
  }

  private void forEach(LongIds.Visitor visitor) {
    if (hashed != null) {
      hashed.forEach(visitor);
    }
    for (int cell = 0; cell < direct.length; cell++) {
      if (direct[cell] != 0) {
        visitor.visit(base + cell, direct[cell] - 1);
      }
    }
  }

  @Override
  public List<Object> sortedValues() {
    LongStream.Builder values = LongStream.builder();
    forEach((value, _) -> values.add(value));
    return values.build().sorted().<Object>mapToObj(Long::valueOf).toList();
  }

  @Override
  public long bytes() {
    return bitmapBytes + (hashed != null ? hashed.bytes() : (long) Integer.BYTES * direct.length);
  }
}
