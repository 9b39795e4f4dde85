package turntable.parquet.page;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Objects;

/**
 * The small parts of Parquet's encodings. Every buffer here wraps its whole array, so its positions
 * are the array's.
 */
public final class Packed {
  /** One unaligned read of a long yields at least this many bits. */
  private static final int BITS_PER_READ = Long.SIZE - 7;

  private Packed() {}

  public static ByteBuffer wrap(byte[] bytes, int start, int length) {
    return ByteBuffer.wrap(bytes, start, length).order(ByteOrder.LITTLE_ENDIAN);
  }

  public static byte[] arrayOf(ByteBuffer in) {
    if (in.arrayOffset() != 0) {
      throw new IllegalStateException("a buffer does not wrap its whole array");
    }
    return in.array();
  }

  /** The buffer's next bytes, which it moves past. */
  public static ByteBuffer take(ByteBuffer in, int length) {
    return wrap(arrayOf(in), skip(in, length), length);
  }

  /** Returns where the skipped bytes start. */
  static int skip(ByteBuffer in, long length) {
    int start = in.position();
    in.position(start + (int) Objects.checkIndex(length, in.remaining() + 1L));
    return start;
  }

  static long unsigned(ByteBuffer in) {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = in.get();
      value |= (next & 0x7fL) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }

  static long signed(ByteBuffer in) {
    long zigzag = unsigned(in);
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  /** Numbers of {@code width} bits each from the bit {@code first}, least significant first. */
  static void unpack(ByteBuffer in, long first, int width, long[] into, int start, int count) {
    long end = first + (long) count * width;
    Objects.checkFromToIndex(first, end, (long) in.limit() * Byte.SIZE);
    byte[] bytes = arrayOf(in);
    if (width == 0) {
      Arrays.fill(into, start, start + count, 0);
    } else if (width <= BITS_PER_READ && (end >> 3) + Long.BYTES <= bytes.length) {
      long mask = (1L << width) - 1;
      int at = (int) (first >> 3);
      for (int i = start, bit = (int) (first & 7); i < start + count; i++, bit += width) {
        into[i] = (Bytes.longAt(bytes, at + (bit >> 3)) >>> (bit & 7)) & mask;
      }
    } else {
      for (int i = 0; i < count; i++) {
        into[start + i] = bitsByByte(bytes, first + (long) i * width, width);
      }
    }
  }

  private static long bitsByByte(byte[] bytes, long first, int width) {
    long bits = 0;
    for (int got = 0; got < width; ) {
      long bit = first + got;
      bits |= (long) ((bytes[(int) (bit >> 3)] & 0xff) >>> (bit & 7)) << got;
      got += Byte.SIZE - (int) (bit & 7);
    }
    return width == Long.SIZE ? bits : bits & ((1L << width) - 1);
  }
}
