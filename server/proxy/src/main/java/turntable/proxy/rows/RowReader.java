package turntable.proxy.rows;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import turntable.proxy.dispatch.result.Result.Chunk;
import turntable.sql.memory.WorkMemory;

/** Reads a source in parts of any size. */
public final class RowReader implements RowSource {
  private static final byte[] NONE = {};

  private RowSource source;
  private byte[] bytes = NONE;
  private int offset;
  private int rowsLeft;
  private int lastChunkBytes = Integer.MAX_VALUE;

  public RowReader(RowSource source) {
    this.source = source;
  }

  @Override
  public @Nullable Chunk next() {
    return read(Long.MAX_VALUE);
  }

  /** For rows that come as values, which cannot be cut. It may give more than are wanted. */
  public @Nullable Chunk readUncut(long wanted) {
    Chunk chunk = source.next(wanted);
    lastChunkBytes = chunk == null ? 0 : chunk.dataRows().length;
    return chunk;
  }

  /** The most that it may hold unnoticed, as a source counts only large chunks. */
  public int uncountedBytes() {
    return Math.min(WorkMemory.LARGE_BYTES, Math.max(lastChunkBytes, bytes.length));
  }

  /** Between one and {@code max} rows, or null at the end. */
  public @Nullable Chunk read(long max) {
    while (rowsLeft == 0) {
      Chunk chunk = readUncut(max);
      if (chunk == null) {
        close();
        return null;
      }
      if (chunk.rows() > 0 && chunk.rows() <= max) {
        return chunk;
      }
      bytes = chunk.dataRows();
      offset = 0;
      rowsLeft = chunk.rows();
    }
    int rows = (int) Math.min(max, rowsLeft);
    int start = offset;
    for (int i = 0; i < rows; i++) {
      offset += RowFormat.messageLength(bytes, offset);
    }
    rowsLeft -= rows;
    return new Chunk(Arrays.copyOfRange(bytes, start, offset), rows);
  }

  @Override
  public void close() {
    source.close();
    source = () -> null;
    bytes = NONE;
    rowsLeft = 0;
  }
}
