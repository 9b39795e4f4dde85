package turntable.proxy.rows;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import turntable.proxy.dispatch.result.Result.Chunk;

/** Reads a source in parts of any size. */
public final class RowReader implements RowSource {
  private RowSource source;
  private byte[] bytes = new byte[0];
  private int offset;
  private int rowsLeft;

  public RowReader(RowSource source) {
    this.source = source;
  }

  @Override
  public @Nullable Chunk next() {
    return read(Long.MAX_VALUE);
  }

  /** For rows that come as values, which cannot be cut. It may give more than are wanted. */
  public @Nullable Chunk readUncut(long wanted) {
    return source.next(wanted);
  }

  /** Between one and {@code max} rows, or null at the end. */
  public @Nullable Chunk read(long max) {
    while (rowsLeft == 0) {
      Chunk chunk = source.next(max);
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
    rowsLeft = 0;
  }
}
