package turntable.table.read;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.Form;
import turntable.kernel.vector.Vector;
import turntable.kernel.vector.VectorBuilder;
import turntable.table.layer.Chunk;

/** Writes newer rows over the older rows that have their keys, in the older chunk's own arrays. */
final class Patch {
  private final int[] from;
  private final int[] to;
  private int count;

  Patch(int capacity) {
    from = new int[capacity];
    to = new int[capacity];
  }

  void add(int newerRow, int olderRow) {
    from[count] = newerRow;
    to[count++] = olderRow;
  }

  /** The older chunk must not be used afterwards. */
  Chunk apply(Chunk older, Chunk newer, int keyWidth) {
    if (count == 0) {
      return older;
    }
    Vector[] columns = older.rows().columns().clone();
    for (int i = 0; i < columns.length; i++) {
      // Equal keys of other types may still differ, as 1.0 and 1.00 do.
      if (i >= keyWidth || !(columns[i] instanceof Vector.Longs)) {
        columns[i] = apply(columns[i], newer.column(i));
      }
    }
    return new Chunk(
        new Batch(columns, older.size()), flags(older.deletes(), newer.deletes(), older.size()));
  }

  private Vector apply(Vector older, Vector newer) {
    int size = older.size();
    if (older instanceof Vector.Longs a && newer instanceof Vector.Longs b) {
      return new Vector.Longs(
          longs(a.values(), b.values()), flags(a.nulls(), b.nulls(), size), size);
    }
    if (older instanceof Vector.Decimals a
        && newer instanceof Vector.Decimals b
        && (a.scale() == b.scale() || areNull(b))) {
      return new Vector.Decimals(
          longs(a.unscaled(), b.unscaled()), a.scale(), flags(a.nulls(), b.nulls(), size), size);
    }
    Vector coded = older instanceof Vector.Boxed boxed ? codes(boxed, newer) : null;
    if (coded != null) {
      return coded;
    }
    VectorBuilder out = new VectorBuilder(Form.of(older), size);
    for (int i = 0; i < count; i++) {
      out.append(older, out.size(), to[i] - out.size());
      out.append(newer, from[i]);
    }
    out.append(older, out.size(), size - out.size());
    return out.build();
  }

  private boolean areNull(Vector newer) {
    return Arrays.stream(from, 0, count).allMatch(newer::isNull);
  }

  private long[] longs(long[] older, long[] newer) {
    for (int i = 0; i < count; i++) {
      older[to[i]] = newer[from[i]];
    }
    return older;
  }

  private boolean @Nullable [] flags(
      boolean @Nullable [] older, boolean @Nullable [] newer, int size) {
    if (older == null && newer == null) {
      return null;
    }
    boolean[] flags = older == null ? new boolean[size] : older;
    for (int i = 0; i < count; i++) {
      flags[to[i]] = newer != null && newer[from[i]];
    }
    return flags;
  }

  /**
   * Null unless the vector is coded and its dictionary has every new value. Rows that were changed
   * before giving up are right.
   */
  private @Nullable Vector codes(Vector.Boxed older, Vector newer) {
    byte[] codes = older.codes();
    if (codes == null) {
      return null;
    }
    @Nullable Object[] dictionary = older.dictionary();
    for (int i = 0; i < count; i++) {
      Object value = newer.get(from[i]);
      if (!Objects.equals(value, dictionary[codes[to[i]]])) {
        int code = Arrays.asList(dictionary).indexOf(value);
        if (code < 0) {
          return null;
        }
        codes[to[i]] = (byte) code;
      }
    }
    return Vector.Boxed.coded(codes, dictionary, older.size());
  }
}
