package turntable.sql.type;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.math.BigDecimal;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Bytes on their way to a client. It prints numbers in place, so that a result makes no string for
 * each value.
 */
public final class WireBuffer {
  /** Any long has at most this many digits. */
  private static final int MAX_DIGITS = 19;

  private static final long[] POWERS_OF_TEN =
      LongStream.iterate(1, power -> power * 10).limit(MAX_DIGITS).toArray();

  private static final byte[] DIGIT_PAIRS =
      IntStream.range(100, 200)
          .mapToObj(number -> Integer.toString(number).substring(1))
          .collect(Collectors.joining())
          .getBytes(UTF_8);

  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  private byte[] bytes;
  private int size;

  public WireBuffer(int capacity) {
    bytes = new byte[capacity];
  }

  public int size() {
    return size;
  }

  public byte[] toBytes() {
    return Arrays.copyOf(bytes, size);
  }

  @Override
  public String toString() {
    return new String(bytes, 0, size, UTF_8);
  }

  /** One ASCII character. */
  public WireBuffer add(char character) {
    reserve(1);
    bytes[size++] = (byte) character;
    return this;
  }

  public WireBuffer add(byte[] more) {
    reserve(more.length);
    System.arraycopy(more, 0, bytes, size, more.length);
    size += more.length;
    return this;
  }

  public WireBuffer add(String text) {
    return add(text.getBytes(UTF_8));
  }

  /** The low bytes of a number, the highest first. */
  public WireBuffer addBigEndian(long value, int width) {
    reserve(width);
    setBigEndian(size, value, width);
    size += width;
    return this;
  }

  public void setBigEndian(int at, long value, int width) {
    if (width == Integer.BYTES) {
      INTS.set(bytes, at, (int) value);
      return;
    }
    for (int i = 0; i < width; i++) {
      bytes[at + i] = (byte) (value >> (Byte.SIZE * (width - 1 - i)));
    }
  }

  /** A number from 0 to 99. */
  WireBuffer addTwoDigits(int value) {
    reserve(2);
    bytes[size++] = DIGIT_PAIRS[2 * value];
    bytes[size++] = DIGIT_PAIRS[2 * value + 1];
    return this;
  }

  /** A number that is not negative, with zeros in front up to a width of at least one. */
  WireBuffer addDigits(long value, int width) {
    // 1233 / 4096 is just under the logarithm of 2, so this is the number of digits or one less.
    int fewest = (Long.SIZE - Long.numberOfLeadingZeros(value)) * 1233 / 4096;
    int digits = Math.max(width, value >= POWERS_OF_TEN[fewest] ? fewest + 1 : fewest);
    reserve(digits);
    byte[] out = bytes;
    int at = size + digits;
    long rest = value;
    for (; at - size >= 2; rest /= 100) {
      int pair = 2 * (int) (rest % 100);
      out[--at] = DIGIT_PAIRS[pair + 1];
      out[--at] = DIGIT_PAIRS[pair];
    }
    if (at > size) {
      out[size] = (byte) ('0' + rest);
    }
    size += digits;
    return this;
  }

  /** A decimal with {@code scale} digits after the point. */
  WireBuffer addDecimal(long unscaled, int scale) {
    if (unscaled == Long.MIN_VALUE || scale < 0 || scale >= MAX_DIGITS) {
      return add(BigDecimal.valueOf(unscaled, scale).toPlainString());
    }
    if (unscaled < 0) {
      add('-');
    }
    long magnitude = Math.abs(unscaled);
    return scale == 0
        ? addDigits(magnitude, 1)
        : addDigits(magnitude / POWERS_OF_TEN[scale], 1)
            .add('.')
            .addDigits(magnitude % POWERS_OF_TEN[scale], scale);
  }

  /** Makes room for so many more bytes, at least. */
  public void reserve(int more) {
    if (bytes.length - size < more) {
      bytes = Arrays.copyOf(bytes, Math.max(Math.addExact(size, more), 4 * bytes.length));
    }
  }
}
