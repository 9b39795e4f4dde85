package turntable.sql.type;

import java.io.ByteArrayOutputStream;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/** What the codecs share: hashing, fixed-width binary forms and the errors for bad input. */
final class Wire {
  private Wire() {}

  static long mix(long value) {
    long bits = (value ^ (value >>> 32)) * 0x9e3779b97f4a7c15L;
    bits = (bits ^ (bits >>> 29)) * 0xbf58476d1ce4e5b9L;
    return bits ^ (bits >>> 32);
  }

  static long hash(byte[] bytes) {
    long hash = bytes.length;
    for (byte each : bytes) {
      hash = (hash + (each & 0xff)) * 0x100000001b3L;
    }
    return mix(hash);
  }

  static byte[] bigEndian(long value, int width) {
    byte[] bytes = new byte[width];
    for (int i = 0; i < width; i++) {
      bytes[i] = (byte) (value >> (8 * (width - 1 - i)));
    }
    return bytes;
  }

  static long signed(byte[] bytes, int width) {
    requireLength(bytes, width);
    long value = bytes[0];
    for (int i = 1; i < width; i++) {
      value = (value << 8) | (bytes[i] & 0xff);
    }
    return value;
  }

  static void requireLength(byte[] bytes, int length) {
    if (bytes.length != length) {
      throw bytes.length < length ? truncated() : badBinary();
    }
  }

  /** Decodes a value that must fill the bytes exactly. */
  static Object decode(byte[] bytes, Function<ByteBuffer, Object> reader) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    try {
      Object value = reader.apply(buffer);
      if (buffer.hasRemaining()) {
        throw badBinary();
      }
      return value;
    } catch (BufferUnderflowException e) {
      throw truncated();
    }
  }

  static void writeInt(ByteArrayOutputStream out, int value) {
    out.writeBytes(bigEndian(value, Integer.BYTES));
  }

  /** Writes an element of an array or a record: its length, or -1 for NULL, then its bytes. */
  static void writeElement(ByteArrayOutputStream out, @Nullable Object value, TypeCodec codec) {
    if (value == null) {
      writeInt(out, -1);
      return;
    }
    byte[] bytes = codec.toBinary(value);
    writeInt(out, bytes.length);
    out.writeBytes(bytes);
  }

  static @Nullable Object readElement(ByteBuffer in, TypeCodec codec) {
    int length = in.getInt();
    if (length == -1) {
      return null;
    }
    if (length < 0 || length > in.remaining()) {
      throw badBinary();
    }
    byte[] bytes = new byte[length];
    in.get(bytes);
    return codec.fromBinary(bytes);
  }

  static SqlException badBinary() {
    return new SqlException(SqlState.INVALID_BINARY_REPRESENTATION, "incorrect binary data format");
  }

  static SqlException badText(TypeKind kind, String text) {
    return new SqlException(
        SqlState.INVALID_TEXT_REPRESENTATION,
        "invalid input syntax for type "
            + Types.displayName(SqlType.of(kind))
            + ": \""
            + text
            + "\"");
  }

  private static SqlException truncated() {
    return new SqlException(SqlState.PROTOCOL_VIOLATION, "insufficient data left in message");
  }
}
