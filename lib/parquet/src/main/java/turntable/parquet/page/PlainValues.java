package turntable.parquet.page;

import java.nio.ByteBuffer;
import java.util.Objects;
import org.apache.parquet.format.Type;

/** The encoding PLAIN: one value after another. */
public final class PlainValues implements ValueDecoder {
  private static final int INT96_BYTES = 12;

  private final Type type;
  private final int width;
  private final ByteBuffer in;
  private long nextBit;

  public PlainValues(Type type, int fixedLength, ByteBuffer in) {
    this.type = type;
    this.in = in;
    width = widthOf(type, fixedLength);
    nextBit = (long) in.position() * Byte.SIZE;
  }

  /** In bytes, or 0 for a type without one width. */
  public static int widthOf(Type type, int fixedLength) {
    return switch (type) {
      case INT32, FLOAT -> Integer.BYTES;
      case INT64, DOUBLE -> Long.BYTES;
      case INT96 -> INT96_BYTES;
      case FIXED_LEN_BYTE_ARRAY -> Objects.checkIndex(fixedLength, Integer.MAX_VALUE);
      case BOOLEAN, BYTE_ARRAY -> 0;
    };
  }

  /** BYTE_STREAM_SPLIT has every value's first byte, then every value's second, and so on. */
  static PlainValues ofSplitStreams(Type type, int fixedLength, ByteBuffer in) {
    int width = widthOf(type, fixedLength);
    int count = in.remaining() / width;
    byte[] split = Packed.arrayOf(in);
    byte[] joined = new byte[count * width];
    for (int stream = 0; stream < width && count > 0; stream++) {
      int from = in.position() + stream * count;
      for (int i = 0; i < count; i++) {
        joined[i * width + stream] = split[from + i];
      }
    }
    return new PlainValues(type, fixedLength, Packed.wrap(joined, 0, joined.length));
  }

  @Override
  public byte[] bytes() {
    return Packed.arrayOf(in);
  }

  @Override
  public void read(long[] into, int count) {
    byte[] bytes = Packed.arrayOf(in);
    int at = Packed.skip(in, (long) count * width);
    switch (type) {
      case BOOLEAN -> {
        Packed.unpack(in, nextBit, 1, into, 0, count);
        nextBit += count;
      }
      case INT32, FLOAT -> {
        for (int i = 0; i < count; i++) {
          into[i] = Bytes.intAt(bytes, at + i * Integer.BYTES);
        }
      }
      case INT64, DOUBLE -> {
        for (int i = 0; i < count; i++) {
          into[i] = Bytes.longAt(bytes, at + i * Long.BYTES);
        }
      }
      case INT96, FIXED_LEN_BYTE_ARRAY -> {
        for (int i = 0; i < count; i++) {
          into[i] = Slices.of(at + i * width, width);
        }
      }
      case BYTE_ARRAY -> readWithLengths(into, count);
    }
  }

  private void readWithLengths(long[] into, int count) {
    byte[] bytes = Packed.arrayOf(in);
    int at = in.position();
    int limit = in.limit();
    for (int i = 0; i < count; i++) {
      int length = Bytes.intAt(bytes, at);
      at += Integer.BYTES;
      into[i] = Slices.of(at, length);
      at += Objects.checkIndex(length, limit - at + 1);
    }
    in.position(at);
  }
}
