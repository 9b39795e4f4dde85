package turntable.table.layer;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.Batches;
import turntable.kernel.vector.Vector;
import turntable.kernel.vector.Vectors;
import turntable.table.read.KeyRange;

/**
 * Rows in key order, laid out by a projection.
 *
 * @param deletes null when none is a delete
 * @param keysAfter set only if the key columns that are not output have been left empty, which a
 *     scan must ask for. It then has the keys that follow these rows.
 */
public record Chunk(Batch rows, boolean @Nullable [] deletes, @Nullable KeyRange keysAfter) {
  public Chunk(Batch rows, boolean @Nullable [] deletes) {
    this(rows, deletes, null);
  }

  public int size() {
    return rows.size();
  }

  public Vector column(int index) {
    return rows.columns()[index];
  }

  public boolean isDelete(int row) {
    return deletes != null && deletes[row];
  }

  public Chunk slice(int start, int count) {
    return count == size()
        ? this
        : new Chunk(
            Batches.slice(rows, start, count),
            deletes == null ? null : Arrays.copyOfRange(deletes, start, start + count));
  }

  public Chunk gather(int[] picks, int count) {
    return new Chunk(
        Batches.gather(rows, picks, count),
        deletes == null
            ? null
            : ((Vector.Booleans) Vectors.gather(deleteFlags(), picks, count)).values());
  }

  public Vector.Booleans deleteFlags() {
    return new Vector.Booleans(deletes == null ? new boolean[size()] : deletes, null, size());
  }

  Chunk withoutDeletes() {
    if (deletes == null) {
      return this;
    }
    int[] live = new int[size()];
    int count = 0;
    for (int row = 0; row < live.length; row++) {
      if (!deletes[row]) {
        live[count++] = row;
      }
    }
    return new Chunk(count == live.length ? rows : Batches.gather(rows, live, count), null);
  }
}
