package turntable.table;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.BatchStream;
import turntable.kernel.vector.Batches;

/**
 * The live rows of some key ranges. It knows how far it has got, so it can carry on in other files.
 */
final class SnapshotScan implements BatchStream {
  private final Base base;
  private final Contents staged;
  private final LayerReader reader;
  private final List<KeyRange> ranges;
  private final Pruner pruner;

  /** The range being read, and the last rows returned from it. */
  private int range;

  private @Nullable Chunk last;

  private Cursor cursor = Cursor.EMPTY;
  private @Nullable Contents cursorContents;

  SnapshotScan(
      Base base, Contents staged, LayerReader reader, List<KeyRange> ranges, Pruner pruner) {
    this.base = base;
    this.staged = staged;
    this.reader = reader;
    this.ranges = ranges;
    this.pruner = pruner;
  }

  @Override
  public @Nullable Batch next() {
    while (range < ranges.size()) {
      Chunk chunk =
          base.<@Nullable Chunk>read(
              contents -> ranges.get(range).isOneKey() ? lookUp(contents) : advance(contents));
      if (chunk != null) {
        return reader.projection().output(chunk);
      }
    }
    return null;
  }

  /** Looks up a batch of single keys. */
  private @Nullable Chunk lookUp(Contents contents) {
    List<Layer> layers = staged.over(contents);
    List<Chunk> rows = new ArrayList<>(1);
    int next = range;
    while (next < ranges.size() && ranges.get(next).isOneKey() && rows.size() < Batches.ROWS) {
      Chunk row = reader.find(layers, ranges.get(next++).low());
      if (row != null && !row.isDelete(0)) {
        rows.add(row);
      }
    }
    range = next;
    return rows.isEmpty() ? null : ChunkBuilder.concat(reader.projection(), rows);
  }

  @SuppressWarnings("ReferenceEquality") // Contents are replaced whole, and comparing them is dear.
  private @Nullable Chunk advance(Contents contents) {
    if (cursorContents != contents) {
      KeyRange whole = ranges.get(range);
      KeyRange rest =
          last == null ? whole : whole.from(whole.order().key(last, last.size() - 1), false);
      cursor = reader.merge(staged.over(contents), rest, pruner).withoutDeletes();
    }
    // A cursor that throws is not used again.
    cursorContents = null;
    last = cursor.next();
    if (last == null) {
      range++;
    } else {
      cursorContents = contents;
    }
    return last;
  }
}
