package turntable.proxy.copy;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.memory.Charge;

/**
 * The bytes of a COPY, whose messages may be cut anywhere. {@code bytes[start..end)} are those not
 * yet used.
 */
final class Input {
  /** Bounds one line, or one binary value, which is copied several times on its way. */
  static final int MAX_ROW_BYTES = (int) Math.min(128 << 20, Runtime.getRuntime().maxMemory() / 32);

  private static final int FIRST_BYTES = 1 << 16;

  /** What the buffer holds is also parsed and encoded. */
  private static final int COPIES = 2;

  private final Supplier<byte @Nullable []> messages;
  final Charge charge;
  private boolean ended;

  byte[] bytes = new byte[FIRST_BYTES];
  int start;
  int end;

  /** {@code messages} gives null at the end. */
  Input(Supplier<byte @Nullable []> messages, Charge charge) {
    this.messages = messages;
    this.charge = charge;
    count(FIRST_BYTES);
  }

  private void count(int more) {
    long needed = (long) COPIES * more;
    if (!charge.addIfRoom(needed)) {
      throw charge.refusal(needed, false);
    }
  }

  static SqlException badFormat(String message) {
    return new SqlException(SqlState.BAD_COPY_FILE_FORMAT, message);
  }

  /**
   * Whether {@code count} unused bytes can be had. It may move them, so hold offsets from {@code
   * start}.
   */
  boolean has(int count) {
    return end - start >= count || fill(count);
  }

  /** The byte this far past {@code start}, or -1 beyond the end. */
  int at(int offset) {
    return has(offset + 1) ? bytes[start + offset] & 0xff : -1;
  }

  /** Throws away whatever follows the end marker. */
  void drain() {
    while (!ended) {
      ended = messages.get() == null;
    }
    start = end;
  }

  private boolean fill(int count) {
    if (count > MAX_ROW_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a row of COPY data can have at most " + (MAX_ROW_BYTES >> 20) + " MB");
    }
    while (end - start < count && !ended) {
      byte[] more = messages.get();
      ended = more == null;
      if (more != null) {
        append(more);
      }
    }
    return end - start >= count;
  }

  private void append(byte[] more) {
    if (end + more.length > bytes.length) {
      int unused = end - start;
      int wanted = 2 * unused + more.length;
      byte[] roomier = bytes;
      if (wanted > bytes.length) {
        count(wanted - bytes.length);
        roomier = new byte[wanted];
      }
      System.arraycopy(bytes, start, roomier, 0, unused);
      bytes = roomier;
      start = 0;
      end = unused;
    }
    System.arraycopy(more, 0, bytes, end, more.length);
    end += more.length;
  }
}
