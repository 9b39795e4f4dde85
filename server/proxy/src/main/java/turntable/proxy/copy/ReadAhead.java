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
import turntable.sql.memory.ValueSizes;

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

  /** For the values of a block that is parsed ahead. Its other records wait for their turn. */
  private static final int VALUE_BYTES = 16 * BLOCK_BYTES;

  @SuppressWarnings("ArrayRecordComponent")
  private record Text(byte[] bytes, int[] starts, long[] lines) {
    int length() {
      return starts[lines.length];
    }

    @Nullable Object[] parse(int record, Records by) {
      return by.parse(bytes, starts[record], starts[record + 1] - starts[record], lines[record]);
    }
  }

  /** {@code rows} are those of its first records. */
  private record Block(Text text, long charged, CompletableFuture<List<@Nullable Object[]>> rows) {
    static Block unparsed(Text text) {
      return new Block(text, 0, CompletableFuture.completedFuture(List.of()));
    }
  }

  private final Input input;
  private final Lines lines;
  private final Records records;
  private final Queue<Block> ahead = new ArrayDeque<>();
  private long bytesAhead;
  private boolean ended;

  /** What stopped the cutting, which counts only once the records before it are found good. */
  private @Nullable SqlException failure;

  private List<@Nullable Object[]> rows = List.of();
  private Block current = Block.unparsed(new Text(new byte[0], new int[1], new long[0]));
  private int taken;

  ReadAhead(Input input, Lines lines, Records records) {
    this.input = input;
    this.lines = lines;
    this.records = records;
  }

  /** Null at the end. */
  @Nullable Object @Nullable [] next() {
    while (taken == current.text.lines.length) {
      input.charge.remove(current.charged);
      fill();
      Block block = ahead.poll();
      if (block == null) {
        if (failure != null) {
          throw failure;
        }
        return null;
      }
      bytesAhead -= block.text.length();
      current = block;
      rows = Transport.await(block.rows);
      taken = 0;
    }
    int record = taken++;
    return record < rows.size() ? rows.get(record) : current.text.parse(record, records);
  }

  /** The line of the row that was given last. */
  long line() {
    return current.text.lines[taken - 1];
  }

  /** Nothing is parsed ahead while other work needs the memory. */
  private void fill() {
    long room = VALUE_BYTES + 2L * BLOCK_BYTES;
    while (!ended
        && bytesAhead < MAX_BYTES_AHEAD
        && ahead.size() < MAX_BLOCKS_AHEAD
        && input.charge.addOrSpill(room)) {
      Text text = cut();
      ahead.add(
          new Block(
              text,
              room,
              CompletableFuture.supplyAsync(() -> firstRows(text), Thread::startVirtualThread)));
    }
    if (!ended && ahead.isEmpty()) {
      ahead.add(Block.unparsed(cut()));
    }
  }

  private Text cut() {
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
    bytesAhead += text.writerIndex();
    return new Text(text.array(), starts, Arrays.copyOf(numbers, count));
  }

  private List<@Nullable Object[]> firstRows(Text text) {
    Records own = records.forAnotherThread();
    List<@Nullable Object[]> parsed = new ArrayList<>(text.lines.length);
    long bytes = 0;
    // Only a block's last record can be long.
    int count = text.lines.length - (text.length() > 2 * BLOCK_BYTES ? 1 : 0);
    while (parsed.size() < count && bytes < VALUE_BYTES) {
      @Nullable Object[] row = text.parse(parsed.size(), own);
      parsed.add(row);
      for (Object value : row) {
        bytes += Integer.BYTES + ValueSizes.of(value);
      }
    }
    return parsed;
  }
}
