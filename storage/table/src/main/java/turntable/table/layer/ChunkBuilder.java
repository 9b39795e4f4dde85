package turntable.table.layer;

import java.util.BitSet;
import java.util.List;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.Vector;
import turntable.kernel.vector.VectorBuilder;
import turntable.table.format.Schema;
import turntable.table.read.Projection;

/** Collects rows into one chunk. */
public final class ChunkBuilder {
  private final VectorBuilder[] columns;
  private final BitSet deletes = new BitSet(0);
  private int size;

  public ChunkBuilder(Projection projection, int expectedRows) {
    Schema.Field[] fields = projection.columns();
    columns = new VectorBuilder[fields.length];
    for (int i = 0; i < columns.length; i++) {
      columns[i] = new VectorBuilder(fields[i].type(), expectedRows);
    }
  }

  /** One or more chunks, end to end. */
  public static Chunk concat(Projection projection, List<Chunk> chunks) {
    if (chunks.size() == 1) {
      return chunks.getFirst();
    }
    ChunkBuilder builder =
        new ChunkBuilder(projection, chunks.stream().mapToInt(Chunk::size).sum());
    chunks.forEach(builder::append);
    return builder.build();
  }

  public int size() {
    return size;
  }

  public VectorBuilder column(int index) {
    return columns[index];
  }

  /** Counts rows whose values the caller has appended to each column. */
  public void endRows(int count, boolean deleted) {
    if (deleted) {
      deletes.set(size, size + count);
    }
    size += count;
  }

  private void append(Chunk chunk) {
    for (int i = 0; i < columns.length; i++) {
      columns[i].append(chunk.column(i), 0, chunk.size());
    }
    for (int row = 0; chunk.deletes() != null && row < chunk.size(); row++) {
      deletes.set(size + row, chunk.isDelete(row));
    }
    size += chunk.size();
  }

  public Chunk build() {
    Vector[] vectors = new Vector[columns.length];
    for (int i = 0; i < vectors.length; i++) {
      vectors[i] = columns[i].build();
    }
    boolean[] flags = deletes.isEmpty() ? null : new boolean[size];
    for (int row = 0; flags != null && row < size; row++) {
      flags[row] = deletes.get(row);
    }
    return new Chunk(new Batch(vectors, size), flags);
  }
}
