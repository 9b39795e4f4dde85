package turntable.table.export;

import static java.util.Objects.requireNonNull;

import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import turntable.table.cache.DataFile;
import turntable.table.cache.FileStore;
import turntable.table.cache.Weighed;
import turntable.table.format.FileName;
import turntable.table.format.KeyOrder;
import turntable.table.format.Schema;
import turntable.table.format.Segment;
import turntable.table.layer.Chunk;
import turntable.table.layer.Cursor;
import turntable.table.layer.Run;
import turntable.table.read.KeyRange;
import turntable.table.read.LayerReader;
import turntable.table.read.PageReader;
import turntable.table.read.Projection;

/**
 * Finds the rows of a data file that are not in the table: deletes, and those whose key a newer run
 * has.
 */
final class HiddenRows {
  private static final int READ_AHEAD_PAGES = 16;

  /** {@code by} is a newer run's root, or the file itself for its own deletes. */
  private record Key(FileName file, FileName by) {}

  private record Positions(BitSet rows) implements Weighed {
    @Override
    public long weight() {
      return 64L + rows.size() / Byte.SIZE;
    }
  }

  private final FileStore store;
  private final Projection keys;
  private final KeyOrder order;

  HiddenRows(FileStore store, Schema schema) {
    this.store = store;
    keys = new Projection(schema, new int[0]);
    order = schema.order();
  }

  BitSet in(Segment file, List<Run> newer) {
    BitSet hidden = new BitSet();
    if (file.deletes() > 0) {
      hidden.or(remembered(file, file, () -> deletes(file)));
    }
    for (Run run : newer) {
      if (KeyRange.of(order, file).overlaps(run.root())) {
        hidden.or(remembered(file, run.root(), () -> replaced(file, run)));
      }
    }
    return hidden;
  }

  private BitSet remembered(Segment file, Segment by, Supplier<BitSet> find) {
    return store
        .cache()
        .get(new Key(file.file(), by.file()), Positions.class, () -> new Positions(find.get()))
        .rows();
  }

  private BitSet deletes(Segment file) {
    BitSet rows = new BitSet();
    Cursor cursor =
        new LayerReader(store, keys, true)
            .merge(List.of(new Run(keys.schema().layout().keyIds(), file)), KeyRange.all(order));
    int position = 0;
    for (Chunk chunk = cursor.next(); chunk != null; chunk = cursor.next()) {
      for (int row = 0; row < chunk.size(); row++) {
        rows.set(position++, chunk.isDelete(row));
      }
    }
    return rows;
  }

  /** Reads only the pages that the newer keys fall in. */
  private BitSet replaced(Segment segment, Run newer) {
    BitSet rows = new BitSet();
    DataFile file = store.open(segment);
    PageReader reader = new PageReader(file, keys, true);
    Cursor cursor =
        new LayerReader(store, keys, true).merge(List.of(newer), KeyRange.of(order, segment));
    int page = -1;
    Chunk own = null;
    for (Chunk chunk = cursor.next(); chunk != null; chunk = cursor.next()) {
      for (int row = 0; row < chunk.size(); row++) {
        if (own == null || order.compare(chunk, row, own, own.size() - 1) > 0) {
          page = file.pageOf(order.key(chunk, row), order);
          own =
              requireNonNull(
                  reader.read(page, null, Math.min(file.index().pages(), page + READ_AHEAD_PAGES)));
        }
        int found = find(own, chunk, row);
        if (found >= 0) {
          rows.set(page * file.index().pageRows() + found);
        }
      }
    }
    return rows;
  }

  private int find(Chunk page, Chunk wanted, int row) {
    int at = KeyOrder.countWhile(0, page.size(), i -> order.compare(page, i, wanted, row) < 0);
    return at < page.size() && order.compare(page, at, wanted, row) == 0 ? at : -1;
  }
}
