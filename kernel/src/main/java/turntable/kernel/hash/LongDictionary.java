package turntable.kernel.hash;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import turntable.kernel.vector.Vector;

/** A dictionary of integers, dates or times. */
public final class LongDictionary extends Dictionary {
  private final LongIds table = new LongIds();
  private long min = Long.MAX_VALUE;
  private long max = Long.MIN_VALUE;

  LongDictionary(boolean nullIsValue) {
    super(nullIsValue);
  }

  public long min() {
    return min;
  }

  public long max() {
    return max;
  }

  @Override
  public int[] ids(Vector vector, boolean add) {
    var longs = (Vector.Longs) vector;
    long[] values = longs.values();
    boolean[] nulls = longs.nulls();
    int[] ids = new int[longs.size()];
    for (int row = 0; row < ids.length; row++) {
      if (nulls != null && nulls[row]) {
        ids[row] = idOfNull(add);
      } else {
        ids[row] = add ? add(values[row]) : table.find(values[row]);
      }
    }
    return ids;
  }

  private int add(long value) {
    int id = table.add(value, size());
    if (id == size()) {
      min = Math.min(min, value);
      max = Math.max(max, value);
    }
    return seen(id);
  }

  @Override
  public List<Object> sortedValues() {
    long[] keys = table.keys();
    Arrays.sort(keys);
    List<Object> values = new ArrayList<>(keys.length);
    for (long key : keys) {
      values.add(key);
    }
    return values;
  }

  @Override
  public long bytes() {
    return table.bytes();
  }
}
