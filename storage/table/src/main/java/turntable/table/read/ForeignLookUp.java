package turntable.table.read;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.kernel.vector.Batches;
import turntable.sql.SqlException;
import turntable.sql.memory.Effort;
import turntable.table.cache.FileStore;
import turntable.table.cache.Weighed;
import turntable.table.format.FileName;
import turntable.table.format.KeyOrder;
import turntable.table.format.Schema;
import turntable.table.layer.Chunk;
import turntable.table.layer.Cursor;
import turntable.table.layer.Run;

/**
 * Finds one row of a foreign run. That takes a whole page of each column, often a megabyte, so the
 * rows around it are kept for the next look-up.
 */
record ForeignLookUp(FileStore store, Run run, Projection projection) {
  /** Making this many rows takes about a tenth as long as unpacking their pages. */
  private static final int STRETCH_ROWS = 8192;

  private static final long MAX_STRETCH_BYTES = 8 << 20;

  private record Key(FileName run, List<Schema.Field> fields, long first) {}

  /** {@code chunks} is null if the rows are too wide to keep. */
  private record Stretch(@Nullable List<Chunk> chunks, long weight) implements Weighed {}

  @Nullable Chunk find(long id) {
    List<Chunk> chunks = around(id);
    if (chunks == null) {
      return scan(id, id).next();
    }
    int at =
        KeyOrder.countWhile(
            0, chunks.size(), i -> idOf(chunks.get(i), chunks.get(i).size() - 1) < id);
    if (at == chunks.size()) {
      return null;
    }
    Chunk chunk = chunks.get(at);
    int row = KeyOrder.countWhile(0, chunk.size(), i -> idOf(chunk, i) < id);
    return idOf(chunk, row) == id ? chunk.gather(new int[] {row}, 1) : null;
  }

  private @Nullable List<Chunk> around(long id) {
    long first = id - Math.floorMod(id, STRETCH_ROWS);
    Key key = new Key(run.root().file(), List.of(projection.columns()), first);
    try {
      return store.cache().get(key, Stretch.class, () -> read(first)).chunks();
    } catch (SqlException e) {
      // The fault may lie in another row, or in the next file.
      Effort.rethrowIfStopped(e);
      return null;
    }
  }

  private Stretch read(long first) {
    List<Chunk> chunks = new ArrayList<>();
    long bytes = 0;
    Cursor rows = scan(first, first + STRETCH_ROWS - 1);
    for (Chunk chunk = rows.next(); chunk != null; chunk = rows.next()) {
      chunks.add(chunk);
      bytes += Batches.bytes(chunk.rows());
      if (bytes > MAX_STRETCH_BYTES) {
        return new Stretch(null, 0);
      }
    }
    return new Stretch(chunks, bytes);
  }

  private Cursor scan(long first, long last) {
    KeyRange ids =
        new KeyRange(projection.order(), new Object[] {first}, true, new Object[] {last}, true);
    return new ForeignCursor(
        store,
        run,
        projection,
        KeyRanges.of(ids),
        Pruner.none(projection.schema()),
        new ScanHost());
  }

  private static long idOf(Chunk chunk, int row) {
    return (Long) requireNonNull(chunk.column(0).get(row));
  }
}
