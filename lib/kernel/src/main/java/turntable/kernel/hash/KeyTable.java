package turntable.kernel.hash;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import turntable.kernel.runtime.Rows;
import turntable.kernel.vector.Form;
import turntable.kernel.vector.Vector;
import turntable.sql.type.SqlType;

/**
 * The distinct keys of any number of columns. Each column has a dictionary, and the ids of the
 * columns so far are paired with those of the next, so every step is a tight loop over one array.
 * That is slow for groups of several texts, which are kept as {@link WideKeys}.
 */
public final class KeyTable {
  private static final int NEAR_BITS = 4;
  private static final int LEAST_WIDE_COLUMNS = 3;

  /** If the first keys repeat this often, dictionaries are faster: they work on codes. */
  private static final int ROWS_PER_REPEATED_KEY = 8;

  private final Dictionary[] columns;
  private final LongDictionary[] pairs;

  /** Unless it is null, it has the keys and the dictionaries are empty. */
  private @Nullable WideKeys wide;

  public KeyTable(List<SqlType> types, boolean nullIsValue) {
    this(types, nullIsValue, null);
  }

  /** For keys in which NULL is a value, and whose columns are never asked for. */
  public static KeyTable ofGroups(List<SqlType> types) {
    return types.size() >= LEAST_WIDE_COLUMNS
            && types.size() <= WideKeys.MAX_COLUMNS
            && types.stream().anyMatch(type -> Form.of(type) == Form.BOXED)
        ? new KeyTable(types, true, new WideKeys(types))
        : new KeyTable(types, true);
  }

  private KeyTable(List<SqlType> types, boolean nullIsValue, @Nullable WideKeys wide) {
    this.wide = wide;
    columns = new Dictionary[types.size()];
    pairs = new LongDictionary[Math.max(0, columns.length - 1)];
    for (int i = 0; i < columns.length; i++) {
      columns[i] = Dictionary.of(types.get(i), nullIsValue);
    }
    for (int i = 0; i < pairs.length; i++) {
      pairs[i] = new LongDictionary(false);
    }
  }

  /**
   * Each row's id, as {@link Dictionary#ids} gives it. The keys are the rows' first columns; with
   * none, every row has id 0.
   */
  public int[] ids(Rows rows, boolean add) {
    if (add && wide != null) {
      return requireNonNull(tryAdd(rows, _ -> true));
    }
    return wide != null
        ? wide.ids(rows, false)
        : requireNonNull(ids(rows, (dictionary, values) -> dictionary.ids(values, add)));
  }

  private int @Nullable [] ids(Rows rows, Lookup lookup) {
    if (columns.length == 0) {
      return new int[rows.size()];
    }
    int[] ids = lookup.ids(columns[0], rows.column(0));
    for (int step = 0; ids != null && step < pairs.length; step++) {
      int[] next = lookup.ids(columns[step + 1], rows.column(step + 1));
      ids = next == null ? null : lookup.ids(pairs[step], pair(ids, next));
    }
    return ids;
  }

  private interface Lookup {
    int @Nullable [] ids(Dictionary dictionary, Vector values);
  }

  /**
   * Adds the rows' keys and returns their ids. One key can make the table many times larger, so it
   * first asks {@code room} for the bytes that it needs beyond {@link #bytes}. If refused, it adds
   * no key and returns null.
   */
  public int @Nullable [] tryAdd(Rows rows, LongPredicate room) {
    if (wide != null) {
      boolean first = wide.size() == 0;
      int[] ids = wide.tryAdd(rows, room);
      if (ids == null || !first || wide.size() >= rows.size() / ROWS_PER_REPEATED_KEY) {
        return ids;
      }
      wide = null;
    }
    return ids(rows, (dictionary, values) -> dictionary.tryAdd(values, room));
  }

  /** As {@link #tryAdd}, but the array may be longer than the rows, and lasts only as they do. */
  public int @Nullable [] tryAddLent(Rows rows, LongPredicate room) {
    return columns.length == 1
        ? columns[0].tryAdd(rows.column(0), room, rows.scratch())
        : tryAdd(rows, room);
  }

  /**
   * One long for each pair of ids, or NULL if either is absent. While the second ids are small, the
   * longs lie close together.
   */
  private static Vector pair(int[] first, int[] second) {
    long[] codes = new long[first.length];
    boolean[] absent = new boolean[first.length];
    int all = 0;
    for (int row = 0; row < codes.length; row++) {
      codes[row] =
          ((long) (second[row] >>> NEAR_BITS) << (Integer.SIZE + NEAR_BITS))
              | ((long) first[row] << NEAR_BITS)
              | (second[row] & ((1 << NEAR_BITS) - 1));
      absent[row] = (first[row] | second[row]) < 0;
      all |= first[row] | second[row];
    }
    return new Vector.Longs(codes, all < 0 ? absent : null, codes.length);
  }

  public int size() {
    if (wide != null) {
      return wide.size();
    }
    return switch (columns.length) {
      case 0 -> 1;
      case 1 -> columns[0].size();
      default -> pairs[pairs.length - 1].size();
    };
  }

  /** Whether every row's key is here, which one with a NULL never is. */
  public boolean containsAll(Rows rows) {
    return allFound(ids(rows, false));
  }

  public static boolean allFound(int[] ids) {
    int all = 0;
    for (int id : ids) {
      all |= id;
    }
    return all >= 0;
  }

  public Dictionary column(int index) {
    return columns[index];
  }

  /** As {@link #tryAdd}, but returns the rows that were first to have their keys. */
  public @Nullable Rows tryAddNew(Rows rows, LongPredicate room) {
    int before = size();
    int[] ids = tryAdd(rows, room);
    return ids == null ? null : firstRows(rows, ids, before, size());
  }

  /** The first row with each id from {@code firstNewId} up to {@code endId}. */
  public static Rows firstRows(Rows rows, int[] ids, int firstNewId, int endId) {
    int[] firsts = new int[endId - firstNewId];
    int count = 0;
    for (int row = 0; row < rows.size() && count < firsts.length; row++) {
      if (ids[row] == firstNewId + count) {
        firsts[count++] = row;
      }
    }
    return rows.keep(firsts, count);
  }

  public long bytes() {
    long bytes = wide != null ? wide.bytes() : 0;
    for (Dictionary column : columns) {
      bytes += column.bytes();
    }
    for (Dictionary pair : pairs) {
      bytes += pair.bytes();
    }
    return bytes;
  }
}
