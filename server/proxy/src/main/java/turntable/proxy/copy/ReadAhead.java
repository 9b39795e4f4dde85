package turntable.proxy.copy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import turntable.net.Transport;
import turntable.sql.SqlException;

/**
 * Cuts records into blocks on the caller's thread, and parses a few blocks side by side. Rows and
 * errors still come in the input's order.
 */
final class ReadAhead {
  /** About a millisecond of work, so that short statements wait little for a processor. */
  private static final int BLOCK_BYTES = 64 << 10;

  private static final int BLOCK_RECORDS = 2048;
  private static final int MAX_BYTES_AHEAD = 8 * BLOCK_BYTES;
  private static final int MAX_BLOCKS_AHEAD = 8;

  private record Block(int bytes, long[] lines, CompletableFuture<List<@Nullable Object[]>> rows) {}

  private final Input input;
  private final Lines lines;
  private final Records records;
  private final Queue<Block> ahead = new ArrayDeque<>();
  private long bytesAhead;
  private boolean ended;

  /** What stopped the cutting, which counts only once the records before it are found good. */
  private @Nullable SqlException failure;

  private List<@Nullable Object[]> rows = List.of();
  private long[] rowLines = {};
  private int taken;

  ReadAhead(Input input, Lines lines, Records records) {
    this.input = input;
    this.lines = lines;
    this.records = records;
  }

  /** Null at the end. */
  @Nullable Object @Nullable [] next() {
    while (taken == rows.size()) {
      while (!ended && bytesAhead < MAX_BYTES_AHEAD && ahead.size() < MAX_BLOCKS_AHEAD) {
        cut();
      }
      Block block = ahead.poll();
      if (block == null) {
        if (failure != null) {
          throw failure;
        }
        return null;
      }
      bytesAhead -= block.bytes;
      rows = Transport.await(block.rows);
      rowLines = block.lines;
      taken = 0;
    }
    return rows.get(taken++);
  }

  /** The line of the row that was given last. */
  long line() {
    return rowLines[taken - 1];
  }

  private void cut() {
    ByteBuf text = Unpooled.buffer(BLOCK_BYTES + BLOCK_BYTES / 8);
    int[] starts = new int[BLOCK_RECORDS + 1];
    long[] numbers = new long[BLOCK_RECORDS];
    int count = 0;
    try {
      while (!ended && count < BLOCK_RECORDS && text.writerIndex() < BLOCK_BYTES) {
        ended = !lines.advance();
        if (!ended) {
          numbers[count++] = lines.number();
          starts[count] = text.writeBytes(input.bytes, input.start, lines.length()).writerIndex();
        }
      }
    } catch (SqlException error) {
      failure = records.located(error, lines.number(), "");
      ended = true;
    }
    long[] cutLines = Arrays.copyOf(numbers, count);
    bytesAhead += text.writerIndex();
    ahead.add(
        new Block(
            text.writerIndex(),
            cutLines,
            CompletableFuture.supplyAsync(
                () -> parse(text.array(), starts, cutLines), Thread::startVirtualThread)));
  }

  private List<@Nullable Object[]> parse(byte[] text, int[] starts, long[] numbers) {
    Records own = records.forAnotherThread();
    List<@Nullable Object[]> parsed = new ArrayList<>(numbers.length);
    for (int i = 0; i < numbers.length; i++) {
      parsed.add(own.parse(text, starts[i], starts[i + 1] - starts[i], numbers[i]));
    }
    return parsed;
  }
}
