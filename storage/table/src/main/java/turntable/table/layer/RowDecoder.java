package turntable.table.layer;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import turntable.kernel.vector.Vector;
import turntable.kernel.vector.VectorBuilder;
import turntable.kernel.vector.Vectors;
import turntable.table.format.RowLayout;
import turntable.table.format.Schema;
import turntable.table.format.Values;
import turntable.table.layer.DecodedLeaves.Columns;
import turntable.table.read.Projection;

/** Makes one chunk of a known number of rows that share a layout. */
final class RowDecoder {
  private final ChunkBuilder out;

  /** By a column's place in the layout; null where it is not wanted. */
  private final @Nullable VectorBuilder[] targets;

  /** How many of a row's first values include all that are wanted. */
  private int needed;

  RowDecoder(RowLayout layout, Projection projection, int rows) {
    out = new ChunkBuilder(projection, rows);
    targets = new VectorBuilder[layout.columnIds().size() + 2];
    Schema.Field[] fields = projection.columns();
    for (int i = 0; i < fields.length; i++) {
      int index = layout.indexOf(fields[i].id());
      if (index < 0) {
        out.column(i)
            .append(Vectors.constant(fields[i].type(), fields[i].missingValue(), rows), 0, rows);
      } else {
        targets[index] = out.column(i);
        needed = Math.max(needed, index + 1);
      }
    }
  }

  void add(byte[] row) {
    for (int i = 0, at = RowLayout.VALUES_START; i < needed; i++) {
      VectorBuilder target = targets[i];
      at = target == null ? Values.after(row, at) : Values.readInto(row, at, target);
    }
    out.endRows(1, RowLayout.isDelete(row));
  }

  boolean canTake(Columns leaf) {
    for (int i = 0; i < needed; i++) {
      if (targets[i] != null && leaf.vectors()[i] == null) {
        return false;
      }
    }
    return true;
  }

  /** Adds some rows of a leaf that it {@link #canTake}. */
  void add(Columns leaf, int start, int end) {
    for (int i = 0; i < needed; i++) {
      VectorBuilder target = targets[i];
      if (target != null) {
        target.append(requireNonNull(leaf.vectors()[i]), start, end - start);
      }
    }
    if (leaf.deletes() == 0) {
      out.endRows(end - start, false);
      return;
    }
    for (int row = start; row < end; row++) {
      out.endRows(1, (leaf.deletes() >>> row & 1) != 0);
    }
  }

  Chunk build() {
    return out.build();
  }

  /** For the rows of one leaf: these columns, and any that it had. */
  Columns buildBeside(@Nullable Columns known) {
    @Nullable Vector[] vectors =
        known == null ? new Vector[targets.length] : known.vectors().clone();
    for (int i = 0; i < needed; i++) {
      VectorBuilder target = targets[i];
      if (target != null && vectors[i] == null) {
        vectors[i] = withoutIdleScale(target.build());
      }
    }
    Chunk chunk = out.build();
    long deletes = 0;
    for (int row = 0; row < chunk.size(); row++) {
      deletes |= (chunk.isDelete(row) ? 1L : 0) << row;
    }
    return Columns.of(vectors, deletes);
  }

  /** NULLs alone have a scale of zero, which would make a builder box the numerics after them. */
  private static Vector withoutIdleScale(Vector vector) {
    boolean onlyNulls = vector instanceof Vector.Decimals;
    for (int row = 0; onlyNulls && row < vector.size(); row++) {
      onlyNulls = vector.isNull(row);
    }
    return onlyNulls ? new Vector.Boxed(new Object[vector.size()], vector.size()) : vector;
  }
}
