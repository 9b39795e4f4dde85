package turntable.table.read;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.BatchStream;
import turntable.kernel.vector.Vector;
import turntable.kernel.vector.Vectors;
import turntable.lake.LakeColumn;
import turntable.lake.LakeFile;
import turntable.lake.LakeReader;
import turntable.lake.LakeScan;
import turntable.net.EagerThreads;
import turntable.parquet.Host;
import turntable.parquet.Span;
import turntable.table.cache.FileStore;
import turntable.table.cache.ForeignFiles;
import turntable.table.format.ForeignTable;
import turntable.table.format.Schema;
import turntable.table.layer.Chunk;
import turntable.table.layer.Cursor;
import turntable.table.layer.Run;

/**
 * Reads some ranges of a foreign run. Such a run is always the oldest layer, so it may leave out
 * any row that fails a restriction.
 */
final class ForeignCursor implements Cursor {
  /** Ranges closer than this mostly share their pages, and are read by one scan. */
  private static final int NEAR_ROWS = 1 << 15;

  private final FileStore store;
  private final Host host;
  private final ForeignWalk walk;
  private final Schema.Field[] fields;
  private final LakeScan wanted;

  /** Each field's place among the wanted columns, or -1. */
  private final int[] places;

  /** What no scan has been opened for; null at the end. */
  private @Nullable KeyRanges ranges;

  private @Nullable LakeReader reader;
  private @Nullable BatchStream scan;

  ForeignCursor(
      FileStore store, Run run, Projection projection, KeyRanges ranges, Pruner pruner, Host host) {
    this.host = host;
    this.store = store;
    this.ranges = ranges;
    walk = new ForeignWalk(store, run, pruner);
    fields = projection.columns();
    places = new int[fields.length];
    List<LakeColumn> columns = new ArrayList<>();
    for (int i = 0; i < fields.length; i++) {
      LakeColumn column = walk.columnOf(fields[i]);
      places[i] = column == null ? -1 : columns.size();
      if (column != null) {
        columns.add(column);
      }
    }
    wanted = walk.scanOf(columns, pruner, false);
  }

  @Override
  public @Nullable Chunk next() {
    while (scan != null || ranges != null) {
      if (scan == null) {
        openNext(requireNonNull(ranges));
      } else {
        Batch batch = scan.next();
        if (batch != null) {
          return chunkOf(batch);
        }
        scan.close();
        scan = null;
      }
    }
    return null;
  }

  private void openNext(KeyRanges left) {
    Span ids = walk.idsIn(left.first());
    LakeFile file = walk.first(ids);
    if (file == null) {
      ranges = left.afterFirst();
      return;
    }
    Span span = ForeignWalk.common(file, ids);
    long end = span.end();
    BitSet between = new BitSet(0);
    for (KeyRanges more = left.afterFirst(); more != null; more = more.afterFirst()) {
      Span next = ForeignWalk.common(file, walk.idsIn(more.first()));
      if (next.length() <= 0 || next.start() - end > NEAR_ROWS) {
        break;
      }
      between.set((int) (end - file.idBase()), (int) (next.start() - file.idBase()));
      end = next.end();
    }
    ranges = left.from(new Object[] {end}, true);
    EagerThreads.giveWay();
    Span rows = new Span(span.start() - file.idBase(), end - file.idBase());
    List<Span> groups = walk.rowGroups(file);
    // A file that is not as its table describes it gets its error from the plain scan.
    scan =
        groups.isEmpty() || groups.getLast().end() != file.rows()
            ? reader().scan(wanted, file, rows, between)
            : new DecodedScan(store.foreign(), reader(), wanted, file, groups, rows, between);
  }

  private LakeReader reader() {
    if (reader == null) {
      ForeignFiles.Described table = walk.table();
      reader =
          new LakeReader(
              table.columns().values(),
              store.foreign().storeOf(table.stored()),
              store.foreign(),
              host);
    }
    return reader;
  }

  private Chunk chunkOf(Batch batch) {
    Vector[] vectors = new Vector[fields.length];
    for (int i = 0; i < vectors.length; i++) {
      Schema.Field field = fields[i];
      vectors[i] =
          places[i] >= 0
              ? batch.columns()[places[i]]
              : Vectors.constant(
                  field.type(),
                  field.id() == Schema.STAMP ? (Object) ForeignTable.STAMP : field.missingValue(),
                  batch.size());
    }
    return new Chunk(new Batch(vectors, batch.size()), null);
  }
}
