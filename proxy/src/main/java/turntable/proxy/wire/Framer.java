package turntable.proxy.wire;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/**
 * Cuts a client's bytes into messages. Memory follows the bytes that arrive, not the lengths
 * claimed.
 */
final class Framer {
  /** Room for a statement or parameter far larger than tools send, yet many fit a heap. */
  static final int MAX_MESSAGE_BYTES = 128 << 20;

  /** PostgreSQL's limit on what a stranger may send. */
  static final int MAX_UNAUTHENTICATED_BYTES = 10_000;

  private static final int FIRST_ALLOCATION_BYTES = 1 << 17;

  private boolean typed;
  private int headerBytes;
  private char type = Message.STARTUP;
  private int length;
  private byte @Nullable [] body;
  private int filled;

  /** From now on each message starts with a type byte. */
  void expectTypes() {
    typed = true;
  }

  /** The next whole message, or null once the input is used up. */
  @Nullable Message next(ByteBuf in, int maxBytes) {
    if (body == null && !readHeader(in, maxBytes)) {
      return null;
    }
    byte[] bytes = requireNonNull(body);
    int count = Math.min(in.readableBytes(), length - filled);
    if (filled + count > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.min(length, 2 * (filled + count)));
    }
    in.readBytes(bytes, filled, count);
    filled += count;
    if (filled < length) {
      body = bytes;
      return null;
    }
    body = null;
    headerBytes = 0;
    length = 0;
    filled = 0;
    return new Message(type, bytes);
  }

  private boolean readHeader(ByteBuf in, int maxBytes) {
    while (headerBytes < Integer.BYTES + (typed ? 1 : 0)) {
      if (!in.isReadable()) {
        return false;
      }
      short next = in.readUnsignedByte();
      if (typed && headerBytes == 0) {
        type = (char) next;
      } else {
        length = length << Byte.SIZE | next;
      }
      headerBytes++;
    }
    if (length < Integer.BYTES) {
      throw Message.violation("invalid message length");
    }
    length -= Integer.BYTES;
    if (length > maxBytes) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a message of " + length + " bytes is over the limit of " + maxBytes);
    }
    body = new byte[Math.min(length, FIRST_ALLOCATION_BYTES)];
    return true;
  }
}
