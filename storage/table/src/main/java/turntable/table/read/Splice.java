package turntable.table.read;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.jspecify.annotations.Nullable;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.Form;
import turntable.kernel.vector.Vector;
import turntable.kernel.vector.VectorBuilder;
import turntable.table.layer.Chunk;

/** A recipe for one chunk made of stretches of two others. */
final class Splice {
  /** Pairs of a start and a count. The start of a stretch of the newer chunk is complemented. */
  private final IntArrayList stretches = new IntArrayList();

  private int size;

  int size() {
    return size;
  }

  void addOlder(int start, int count) {
    add(start, count);
  }

  void addNewer(int start, int count) {
    add(~start, count);
  }

  private void add(int start, int count) {
    stretches.add(start);
    stretches.add(count);
    size += count;
  }

  Chunk apply(Chunk older, Chunk newer) {
    Vector[] columns = new Vector[older.rows().columns().length];
    for (int i = 0; i < columns.length; i++) {
      columns[i] = apply(older.column(i), newer.column(i));
    }
    return new Chunk(new Batch(columns, size), flags(older.deletes(), newer.deletes()));
  }

  private Vector apply(Vector older, Vector newer) {
    if (older instanceof Vector.Longs a && newer instanceof Vector.Longs b) {
      return new Vector.Longs(
          copy(a.values(), b.values(), new long[size]), flags(a.nulls(), b.nulls()), size);
    }
    if (older instanceof Vector.Decimals a
        && newer instanceof Vector.Decimals b
        && a.scale() == b.scale()) {
      return new Vector.Decimals(
          copy(a.unscaled(), b.unscaled(), new long[size]),
          a.scale(),
          flags(a.nulls(), b.nulls()),
          size);
    }
    if (older instanceof Vector.Boxed a && newer instanceof Vector.Boxed b) {
      return new Vector.Boxed(copy(a.values(), b.values(), new Object[size]), size);
    }
    VectorBuilder out = new VectorBuilder(Form.of(older), size);
    for (int i = 0; i < stretches.size(); i += 2) {
      int start = stretches.getInt(i);
      out.append(start < 0 ? newer : older, start < 0 ? ~start : start, stretches.getInt(i + 1));
    }
    return out.build();
  }

  private boolean @Nullable [] flags(boolean @Nullable [] older, boolean @Nullable [] newer) {
    return older == null && newer == null ? null : copy(older, newer, new boolean[size]);
  }

  /** A null array stands for zeros. */
  private <A> A copy(@Nullable Object older, @Nullable Object newer, A out) {
    int[] pairs = stretches.elements();
    for (int i = 0, at = 0; i < stretches.size(); at += pairs[i + 1], i += 2) {
      Object from = pairs[i] < 0 ? newer : older;
      if (from != null) {
        System.arraycopy(from, pairs[i] < 0 ? ~pairs[i] : pairs[i], out, at, pairs[i + 1]);
      }
    }
    return out;
  }
}
