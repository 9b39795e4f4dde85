package turntable.proxy.wire;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.memory.Charge;
import turntable.sql.parse.Identifiers;

/** One message from a client, read field by field. A malformed one throws PROTOCOL_VIOLATION. */
public final class Message {
  /** The type of the first message, which has no type byte. */
  public static final char STARTUP = 0;

  private final char type;
  private final ByteBuffer body;
  private final @Nullable Charge charge;
  private final @Nullable Supplier<SqlException> refusal;
  private long arrivedAt;

  /** A message whose body is still to be filled, with its charge if it is large. */
  Message(char type, @Nullable Charge charge, int length) {
    this.type = type;
    this.body = ByteBuffer.allocate(length);
    this.charge = charge;
    this.refusal = null;
  }

  /**
   * Stands in for a message that was too large. Reading it throws what its reader is to be told.
   */
  Message(char type, Supplier<SqlException> refusal) {
    this.type = type;
    this.body = ByteBuffer.allocate(0);
    this.charge = null;
    this.refusal = refusal;
  }

  /** Reads the same bytes, and leaves the other's place in them. */
  Message(Message other) {
    this.type = other.type;
    this.body = other.body.duplicate();
    this.charge = null;
    this.refusal = other.refusal;
  }

  void noteArrival(long nanoTime) {
    arrivedAt = nanoTime;
  }

  /** When its last byte was read, by the nanosecond clock. */
  public long arrivedAt() {
    return arrivedAt;
  }

  /** Writes it as the client sent it. False if it was too large to be kept. */
  boolean putBack(ByteBuf out) {
    out.writeByte(type).writeInt(length() + Integer.BYTES).writeBytes(body.array());
    return refusal == null;
  }

  boolean isCharged() {
    return charge != null;
  }

  void release() {
    if (charge != null) {
      charge.close();
    }
  }

  int length() {
    return body.capacity();
  }

  public char type() {
    return type;
  }

  /** The whole body, however much has been read. */
  public byte[] body() {
    return require(0).array();
  }

  public char readChar() {
    return (char) (require(1).get() & 0xff);
  }

  public int readUnsignedShort() {
    return Short.toUnsignedInt(require(Short.BYTES).getShort());
  }

  public int readInt() {
    return require(Integer.BYTES).getInt();
  }

  /** A length and that many bytes; null for the length -1. */
  public byte @Nullable [] readValue() {
    int length = readInt();
    if (length == -1) {
      return null;
    }
    require(length);
    byte[] value = new byte[length];
    body.get(value);
    return value;
  }

  public String readString() {
    byte[] bytes = body();
    int start = body.position();
    int end = start;
    while (end < bytes.length && bytes[end] != 0) {
      end++;
    }
    if (end == bytes.length) {
      throw violation("invalid string in message");
    }
    body.position(end + 1);
    return Utf8.decode(bytes, start, end - start);
  }

  /** The name of a statement or portal, cut as one in SQL is. */
  public String readName() {
    return Identifiers.truncate(readString());
  }

  /** A Sync with a body is malformed, and fails its transaction. */
  public boolean isSync() {
    return type == 'S' && length() == 0 && refusal == null;
  }

  public void requireEnd() {
    if (require(0).hasRemaining()) {
      throw violation("invalid message format");
    }
  }

  public static SqlException violation(String message) {
    return new SqlException(SqlState.PROTOCOL_VIOLATION, message);
  }

  private ByteBuffer require(int count) {
    if (refusal != null) {
      throw refusal.get();
    }
    if (count < 0 || body.remaining() < count) {
      throw violation("insufficient data left in message");
    }
    return body;
  }
}
