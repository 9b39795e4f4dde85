package turntable.table.read;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.BatchStream;
import turntable.kernel.vector.Batches;
import turntable.kernel.vector.Scratch;
import turntable.table.layer.Chunk;
import turntable.table.layer.ChunkBuilder;
import turntable.table.layer.Contents;
import turntable.table.layer.Cursor;

/**
 * The live rows of some key ranges. It knows how far it has got, so it can carry on in other files.
 */
final class SnapshotScan implements BatchStream {
  /** Many short ranges give many short chunks, which are joined up to this size. */
  private static final int MIN_BATCH_ROWS = 512;

  /** Wide rows count as one more for each this many bytes, which keeps such a batch to 4 MiB. */
  private static final int BYTES_PER_ROW = 8 << 10;

  private final Base base;
  private final Contents staged;
  private final LayerReader reader;
  private final KeyRanges ranges;
  private final Pruner pruner;
  private final ScanMemory memory;

  /** What has yet to be returned; null if nothing is left. */
  private @Nullable KeyRanges rest;

  private Scratch scratch = Scratch.NONE;
  private boolean ended;
  private Cursor cursor = Cursor.EMPTY;
  private @Nullable Contents cursorContents;

  SnapshotScan(Base base, Contents staged, LayerReader reader, KeyRanges ranges, Pruner pruner) {
    this(base, staged, reader, ranges, pruner, 1);
  }

  /** One of {@code streams} that may be read side by side. */
  SnapshotScan(
      Base base,
      Contents staged,
      LayerReader reader,
      KeyRanges ranges,
      Pruner pruner,
      int streams) {
    memory = new ScanMemory(reader.store().cache(), base.tableId(), reader.projection(), streams);
    this.base = base;
    this.staged = staged;
    this.reader = reader;
    this.ranges = ranges;
    this.rest = ranges;
    this.pruner = pruner;
  }

  /** The chunks of several ranges are kept until they fill a batch. */
  @Override
  public void lend() {
    if (ranges.isOneRange() && !ranges.first().isOneKey()) {
      scratch = Scratch.take();
    }
  }

  @Override
  public @Nullable Batch next() {
    List<Chunk> chunks = new ArrayList<>(1);
    for (int rows = 0; !ended && rows < (ranges.isOneRange() ? 1 : MIN_BATCH_ROWS); ) {
      Chunk chunk =
          base.<@Nullable Chunk>read(contents ->
              ranges.isOneRange() && ranges.first().isOneKey()
                  ? lookUp(contents)
                  : advance(contents));
      if (chunk != null) {
        chunks.add(chunk);
        rows +=
            chunk.size()
                + (ranges.isOneRange() ? 0 : (int) (Batches.bytes(chunk.rows()) / BYTES_PER_ROW));
      }
    }
    return chunks.isEmpty()
        ? null
        : reader.projection().output(ChunkBuilder.concat(reader.projection(), chunks));
  }

  private @Nullable Chunk lookUp(Contents contents) {
    Chunk row = reader.find(staged.over(contents), ranges.first().low());
    ended = true;
    return row == null || row.isDelete(0) ? null : row;
  }

  @SuppressWarnings("ReferenceEquality") // Contents are replaced whole, and comparing them is dear.
  private @Nullable Chunk advance(Contents contents) {
    if (cursorContents != contents) {
      dropCursor();
      Cursor merged =
          rest == null
              ? Cursor.EMPTY
              : reader.merge(staged.over(contents), rest, pruner, !ranges.isOneRange(), memory);
      merged.lend(scratch);
      cursor = merged.withoutDeletes();
    }
    // A cursor that throws is not used again.
    cursorContents = null;
    Chunk chunk = cursor.next();
    cursorContents = contents;
    if (chunk == null) {
      ended = true;
      dropCursor();
      scratch.giveBack();
    } else {
      rest = after(chunk);
    }
    return chunk;
  }

  @Override
  public void close() {
    ended = true;
    dropCursor();
  }

  private void dropCursor() {
    cursor = Cursor.EMPTY;
    memory.release();
  }

  private @Nullable KeyRanges after(Chunk chunk) {
    KeyRange keys = chunk.keysAfter();
    return keys != null
        ? ranges.from(keys.low(), keys.lowIncluded())
        : ranges.from(reader.projection().order().key(chunk, chunk.size() - 1), false);
  }
}
