package turntable.kernel.hash;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.kernel.runtime.Rows;
import turntable.kernel.vector.Form;
import turntable.kernel.vector.Vector;
import turntable.sql.memory.Effort;
import turntable.sql.memory.ValueSizes;
import turntable.sql.type.SqlType;

/**
 * The distinct keys of several columns, each kept whole. A row costs one probe, where a dictionary
 * for each column would cost two for each. NULL is a value like any other.
 */
final class WideKeys {
  /** One long of each key flags the NULLs among its others. */
  static final int MAX_COLUMNS = Long.SIZE;

  private static final int PAGE_BITS = 7;
  private static final int PAGE_KEYS = 1 << PAGE_BITS;
  private static final long SPREAD = 0x9E3779B97F4A7C15L;

  private final int[] longColumns;
  private final int[] boxedColumns;
  private final Equality[] equalities;
  private final int longsPerKey;
  private final HashedIds table = new HashedIds();
  private final List<long[]> longPages = new ArrayList<>();
  private final List<@Nullable Object[]> boxedPages = new ArrayList<>();
  private int size;
  private long valueBytes;

  WideKeys(List<SqlType> types) {
    IntPredicate isLong = column -> Form.of(types.get(column)) == Form.LONGS;
    longColumns = IntStream.range(0, types.size()).filter(isLong).toArray();
    boxedColumns = IntStream.range(0, types.size()).filter(isLong.negate()).toArray();
    equalities =
        Arrays.stream(boxedColumns)
            .mapToObj(i -> Equality.of(types.get(i)))
            .toArray(Equality[]::new);
    longsPerKey = longColumns.length == 0 ? 0 : longColumns.length + 1;
  }

  /** As {@link KeyTable#tryAdd}. */
  int @Nullable [] tryAdd(Rows rows, LongPredicate room) {
    return Dictionary.allows(room, table.bytesToGrow(rows.size())) ? ids(rows, true) : null;
  }

  int[] ids(Rows rows, boolean add) {
    int count = rows.size();
    long[] hashes = new long[count];
    long[] longs = longsOf(rows, hashes);
    Effort effort = new Effort();
    @Nullable Object[] boxed = boxedOf(rows, hashes, effort);
    int[] ids = new int[count];
    for (int row = 0; row < count; row++) {
      int hash = (int) (hashes[row] >>> Integer.SIZE);
      int cell = table.first(hash);
      int id = table.idAt(cell);
      while (id != Dictionary.ABSENT && !isKey(id, longs, boxed, row)) {
        effort.add(ValueSizes.OBJECT_BYTES);
        cell = table.next(hash, cell);
        id = table.idAt(cell);
      }
      if (id == Dictionary.ABSENT && add) {
        id = store(longs, boxed, row);
        table.put(cell, hash, id);
      }
      ids[row] = id;
    }
    return ids;
  }

  private static long mix(long hash, long value) {
    return (Long.rotateLeft(hash, Integer.SIZE) ^ value) * SPREAD;
  }

  /** The rows' longs, row after row. It mixes them into the hashes. */
  private long[] longsOf(Rows rows, long[] hashes) {
    long[] all = new long[hashes.length * longsPerKey];
    for (int i = 0; i < longColumns.length; i++) {
      Vector.Longs column = (Vector.Longs) rows.column(longColumns[i]);
      for (int row = 0; row < hashes.length; row++) {
        long value = column.isNull(row) ? SPREAD : column.values()[row];
        all[row * longsPerKey] |= column.isNull(row) ? 1L << i : 0;
        all[row * longsPerKey + i + 1] = value;
        hashes[row] = mix(hashes[row], value);
      }
    }
    return all;
  }

  private @Nullable Object[] boxedOf(Rows rows, long[] hashes, Effort effort) {
    int width = boxedColumns.length;
    @Nullable Object[] all = new Object[hashes.length * width];
    for (int i = 0; i < width; i++) {
      Vector column = rows.column(boxedColumns[i]);
      for (int row = 0; row < hashes.length; row++) {
        Object value = column instanceof Vector.Boxed texts ? texts.get(row) : column.get(row);
        effort.add(equalities[i].steps(value));
        all[row * width + i] = value;
        hashes[row] = mix(hashes[row], equalities[i].hash(value));
      }
    }
    return all;
  }

  private boolean isKey(int id, long[] longs, @Nullable Object[] boxed, int row) {
    int place = id % PAGE_KEYS;
    for (int i = 0; i < longsPerKey; i++) {
      if (longPages.get(id >> PAGE_BITS)[place * longsPerKey + i] != longs[row * longsPerKey + i]) {
        return false;
      }
    }
    int width = boxedColumns.length;
    @Nullable Object[] page = boxedPages.get(id >> PAGE_BITS);
    for (int i = 0; i < width; i++) {
      if (!equalities[i].holds(page[place * width + i], boxed[row * width + i])) {
        return false;
      }
    }
    return true;
  }

  private int store(long[] longs, @Nullable Object[] boxed, int row) {
    int width = boxedColumns.length;
    int place = size % PAGE_KEYS;
    if (place == 0) {
      longPages.add(new long[PAGE_KEYS * longsPerKey]);
      boxedPages.add(new Object[PAGE_KEYS * width]);
    }
    System.arraycopy(
        longs, row * longsPerKey, longPages.getLast(), place * longsPerKey, longsPerKey);
    System.arraycopy(boxed, row * width, boxedPages.getLast(), place * width, width);
    for (int i = 0; i < width; i++) {
      valueBytes += ValueSizes.of(boxed[row * width + i]);
    }
    return size++;
  }

  int size() {
    return size;
  }

  long bytes() {
    long perKey =
        (long) Long.BYTES * longsPerKey + (long) ValueSizes.REFERENCE_BYTES * boxedColumns.length;
    return table.bytes() + valueBytes + perKey * size;
  }
}
