package turntable.proxy.wire;

import io.netty.buffer.ByteBuf;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.memory.Charge;
import turntable.sql.memory.MemoryAccount;

/**
 * Cuts a client's bytes into messages. One that is too large is refused from its length, and its
 * bytes are skipped.
 */
final class Framer {
  /** Room for a statement or parameter far larger than tools send. */
  private static final int MAX_MESSAGE_BYTES = 128 << 20;

  /** PostgreSQL's limit on what a stranger may send. */
  private static final int MAX_UNAUTHENTICATED_BYTES = 10_000;

  /** Smaller messages are not worth counting against the account. */
  private static final int MAX_FREE_BYTES = 1 << 14;

  /** A longer message makes its statement heavy, and must leave room for its copies. */
  static final int MAX_LIGHT_BYTES = 1 << 18;

  /** How many copies of a message may exist while it is worked on, itself included. */
  static final int COPIES = 6;

  private final MemoryAccount account;
  private boolean typed;
  private int headerBytes;
  private char type = Message.STARTUP;
  private int length;
  private int filled;
  private int skipping;
  private @Nullable Message partial;

  Framer(MemoryAccount account) {
    this.account = account;
  }

  /** From now on each message starts with a type byte. */
  void expectTypes() {
    typed = true;
  }

  /** The next whole message, or null once the input is used up. */
  @Nullable Message next(ByteBuf in, boolean authenticated) {
    int skipped = Math.min(skipping, in.readableBytes());
    in.skipBytes(skipped);
    skipping -= skipped;
    Message message = partial;
    if (message == null) {
      if (!readHeader(in)) {
        return null;
      }
      if (length < 0 || (!authenticated && length > MAX_UNAUTHENTICATED_BYTES)) {
        throw Message.violation("invalid message length");
      }
      try {
        message = new Message(type, reserve(), length);
      } catch (SqlException refusal) {
        skipping = length;
        return new Message(type, refusalFor(length, refusal));
      }
    }
    int count = Math.min(in.readableBytes(), length - filled);
    in.readBytes(message.body(), filled, count);
    boolean whole = filled + count == length;
    filled = whole ? 0 : filled + count;
    partial = whole ? null : message;
    return whole ? message : null;
  }

  /** Writes back the bytes of a message that has partly come. False if some were skipped. */
  boolean putBack(ByteBuf out) {
    if (partial != null) {
      out.writeByte(type).writeInt(length + Integer.BYTES).writeBytes(partial.body(), 0, filled);
    } else if (headerBytes > 0) {
      out.writeByte(type);
      for (int rest = headerBytes - 2; rest >= 0; rest--) {
        out.writeByte(length >> (rest * Byte.SIZE));
      }
    }
    return skipping == 0;
  }

  void close() {
    if (partial != null) {
      partial.release();
    }
    partial = null;
  }

  /** Its copies are charged later, by a thread that can wait for room. */
  private @Nullable Charge reserve() {
    if (length > MAX_MESSAGE_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a message can have at most " + (MAX_MESSAGE_BYTES >> 20) + " MB");
    }
    if (length <= MAX_FREE_BYTES) {
      return null;
    }
    Charge charge = chargeFor(length);
    charge.requireThatItCouldFit((long) length * COPIES);
    if (!(length <= MAX_LIGHT_BYTES ? charge.addIfRoom(length) : charge.addIfHalfFree(length))) {
      throw charge.busy();
    }
    return charge;
  }

  /** Only the session's thread can tell whether what is in the way is the session's own. */
  private Supplier<SqlException> refusalFor(int bytes, SqlException refusal) {
    return () ->
        refusal.state() == SqlState.SERIALIZATION_FAILURE
            ? chargeFor(bytes).refusal(bytes, bytes > MAX_LIGHT_BYTES)
            : refusal;
  }

  private Charge chargeFor(int bytes) {
    return account.open("a message of " + bytes + " bytes");
  }

  private boolean readHeader(ByteBuf in) {
    for (; headerBytes < Integer.BYTES + (typed ? 1 : 0); headerBytes++) {
      if (!in.isReadable()) {
        return false;
      }
      short next = in.readUnsignedByte();
      if (typed && headerBytes == 0) {
        type = (char) next;
      } else {
        length = length << Byte.SIZE | next;
      }
    }
    headerBytes = 0;
    length = length < 0 ? -1 : length - Integer.BYTES;
    return true;
  }
}
