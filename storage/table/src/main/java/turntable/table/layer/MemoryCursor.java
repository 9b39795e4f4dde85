package turntable.table.layer;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.kernel.vector.Batches;
import turntable.table.layer.DecodedLeaves.Columns;
import turntable.table.read.KeyRanges;
import turntable.table.read.Projection;

/** Reads some ranges of a {@link MemoryLayer}, from its {@link DecodedLeaves} where it can. */
final class MemoryCursor implements Cursor {
  /** A scan starts with few rows, because a LIMIT may end it. */
  private static final int FIRST_CHUNK_ROWS = 128;

  /** Copying fewer rows from each column costs as much as decoding them. */
  private static final int LEAST_ROWS_TO_KEEP = 4;

  /** Decoded columns may take this many times the heap of the stored rows. */
  private static final int MOST_GROWTH = 2;

  private record Stretch(RowTree.Node leaf, int start, int end) {}

  private final MemoryLayer layer;
  private final Projection projection;
  private final List<Stretch> stretches = new ArrayList<>();
  private @Nullable KeyRanges rest;
  private int limit = FIRST_CHUNK_ROWS;
  private int rows;

  MemoryCursor(MemoryLayer layer, KeyRanges ranges, Projection projection) {
    this.layer = layer;
    this.rest = ranges;
    this.projection = projection;
  }

  @Override
  public @Nullable Chunk next() {
    stretches.clear();
    rows = 0;
    while (rest != null && rows < limit) {
      layer.tree().visit(rest.first(), this::take);
      if (rows < limit) {
        rest = layer.skipToRows(rest.afterFirst());
      } else {
        Stretch last = stretches.getLast();
        rest = rest.from(last.leaf.key(last.end - 1), false);
      }
    }
    limit = Batches.ROWS;
    if (rows == 0) {
      return null;
    }
    RowDecoder out = new RowDecoder(layer.layout(), projection, rows);
    for (Stretch stretch : stretches) {
      Columns columns = columnsOf(stretch, out);
      if (columns != null) {
        out.add(columns, stretch.start, stretch.end);
      } else {
        for (int row = stretch.start; row < stretch.end; row++) {
          out.add(stretch.leaf.row(row));
        }
      }
    }
    return out.build();
  }

  private boolean take(RowTree.Node leaf, int start, int end) {
    int count = Math.min(end - start, limit - rows);
    stretches.add(new Stretch(leaf, start, start + count));
    rows += count;
    return rows < limit;
  }

  /** Null unless the leaf has the wanted columns decoded, or it pays to decode them all now. */
  private @Nullable Columns columnsOf(Stretch stretch, RowDecoder wanted) {
    RowTree.Node leaf = stretch.leaf;
    Columns known = leaf.decoded;
    int count = stretch.end - stretch.start;
    if (count < LEAST_ROWS_TO_KEEP || DecodedLeaves.isRetired(known)) {
      return null;
    }
    if (known != null && wanted.canTake(known)) {
      return known;
    }
    DecodedLeaves leaves = layer.tree().decoded();
    if (2 * count < leaf.size() || leaves.bytes() > MOST_GROWTH * layer.tree().weight()) {
      return null;
    }
    RowDecoder whole = new RowDecoder(layer.layout(), projection, leaf.size());
    for (int row = 0; row < leaf.size(); row++) {
      whole.add(leaf.row(row));
    }
    Columns columns = whole.buildBeside(known);
    leaves.keep(leaf, columns);
    return columns;
  }
}
