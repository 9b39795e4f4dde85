package turntable.kernel.hash;

import java.util.Arrays;
import java.util.List;
import turntable.kernel.runtime.Rows;
import turntable.sql.type.SqlType;

/**
 * The distinct keys of any number of columns. Each column has a dictionary, and the ids of the
 * columns so far are paired with those of the next, so every step is a tight loop over one array.
 */
public final class KeyTable {
  private final Dictionary[] columns;
  private final LongIds[] pairs;
  private final int[] pairCounts;

  public KeyTable(List<SqlType> types, boolean nullIsValue) {
    columns = new Dictionary[types.size()];
    Arrays.setAll(columns, i -> Dictionary.of(types.get(i), nullIsValue));
    pairs = new LongIds[Math.max(0, columns.length - 1)];
    Arrays.setAll(pairs, _ -> new LongIds());
    pairCounts = new int[pairs.length];
  }

  /**
   * Each row's id, as {@link Dictionary#ids} gives it. The keys are the rows' first columns; with
   * none, every row has id 0.
   */
  public int[] ids(Rows rows, boolean add) {
    if (columns.length == 0) {
      return new int[rows.size()];
    }
    int[] ids = columns[0].ids(rows.column(0), add);
    for (int step = 0; step < pairs.length; step++) {
      pair(step, ids, columns[step + 1].ids(rows.column(step + 1), add), add);
    }
    return ids;
  }

  private void pair(int step, int[] ids, int[] next, boolean add) {
    LongIds table = pairs[step];
    for (int row = 0; row < ids.length; row++) {
      long key = (long) ids[row] << Integer.SIZE | next[row];
      if (key < 0) {
        ids[row] = Dictionary.ABSENT;
      } else if (add) {
        ids[row] = table.add(key, pairCounts[step]);
        if (ids[row] == pairCounts[step]) {
          pairCounts[step]++;
        }
      } else {
        ids[row] = table.find(key);
      }
    }
  }

  public int size() {
    return switch (columns.length) {
      case 0 -> 1;
      case 1 -> columns[0].size();
      default -> pairCounts[pairs.length - 1];
    };
  }

  public Dictionary column(int index) {
    return columns[index];
  }

  /** Adds the rows' keys, and returns the rows that were first to have theirs. */
  public Rows addNew(Rows rows) {
    int before = size();
    return firstRows(rows, ids(rows, true), before);
  }

  /** The first row with each id from {@code firstNewId} on. */
  public static Rows firstRows(Rows rows, int[] ids, int firstNewId) {
    int[] firsts = new int[ids.length];
    int count = 0;
    for (int row = 0; row < ids.length; row++) {
      if (ids[row] == firstNewId + count) {
        firsts[count++] = row;
      }
    }
    return rows.keep(firsts, count);
  }

  public long bytes() {
    long bytes = 0;
    for (Dictionary column : columns) {
      bytes += column.bytes();
    }
    for (LongIds pair : pairs) {
      bytes += pair.bytes();
    }
    return bytes;
  }
}
