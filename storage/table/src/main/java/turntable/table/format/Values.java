package turntable.table.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import turntable.kernel.vector.VectorBuilder;
import turntable.parquet.page.Bytes;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.type.Interval;
import turntable.sql.type.NonFinite;
import turntable.sql.type.SqlArrays;

/** Values as bytes that say their own form, so they can be read under any later definition. */
public final class Values {
  private static final byte NULL = 0;
  private static final byte FALSE = 1;
  private static final byte TRUE = 2;
  private static final byte LONG = 3;
  private static final byte DOUBLE = 4;
  private static final byte DECIMAL = 5;
  private static final byte WIDE_DECIMAL = 6;
  private static final byte NON_FINITE = 7;
  private static final byte TEXT = 8;
  private static final byte BYTES = 9;
  private static final byte IDENTIFIER = 10;
  private static final byte INTERVAL = 11;
  private static final byte LIST = 12;

  /** Any number of this many digits fits a long. */
  static final int LONG_DIGITS = 18;

  private static final long TOP_BITS = 0x8080808080808080L;

  private Values() {}

  public static byte[] toBytes(@Nullable Object[] values) {
    ByteBuf out = Unpooled.buffer(32);
    for (Object value : values) {
      write(value, out);
    }
    return ByteBufUtil.getBytes(out);
  }

  /** Reads {@code count} values that are not NULL. */
  public static Object[] readKey(byte[] bytes, int start, int count) {
    ByteBuffer in = ByteBuffer.wrap(bytes).position(start);
    Object[] key = new Object[count];
    for (int i = 0; i < count; i++) {
      key[i] = requireNonNull(read(in));
    }
    return key;
  }

  static void write(@Nullable Object value, ByteBuf out) {
    switch (value) {
      case null -> out.writeByte(NULL);
      case Long number -> writeSigned(number, out.writeByte(LONG));
      case String text -> writeBytes(text.getBytes(UTF_8), out.writeByte(TEXT));
      case Boolean truth -> out.writeByte(truth ? TRUE : FALSE);
      case Double number -> out.writeByte(DOUBLE).writeDouble(number);
      case BigDecimal number when number.precision() <= LONG_DIGITS -> {
        writeSigned(number.scale(), out.writeByte(DECIMAL));
        writeSigned(number.scaleByPowerOfTen(number.scale()).longValue(), out);
      }
      case BigDecimal number -> {
        writeSigned(number.scale(), out.writeByte(WIDE_DECIMAL));
        writeBytes(number.unscaledValue().toByteArray(), out);
      }
      case NonFinite number -> out.writeByte(NON_FINITE).writeByte(number.ordinal());
      case byte[] bytes -> writeBytes(bytes, out.writeByte(BYTES));
      case UUID id ->
          out.writeByte(IDENTIFIER)
              .writeLong(id.getMostSignificantBits())
              .writeLong(id.getLeastSignificantBits());
      case Interval span ->
          out.writeByte(INTERVAL)
              .writeInt(span.months())
              .writeInt(span.days())
              .writeLong(span.micros());
      case List<?> list when SqlArrays.lowerBound(list) != 1 -> throw SqlArrays.unusualLowerBound();
      case List<?> list -> {
        writeSigned(list.size(), out.writeByte(LIST));
        list.forEach(element -> write(element, out));
      }
      default -> throw SqlException.unsupported("storing a value of " + value.getClass());
    }
  }

  static @Nullable Object read(ByteBuffer in) {
    byte tag = in.get();
    return switch (tag) {
      case NULL -> null;
      case FALSE -> false;
      case TRUE -> true;
      case LONG -> readSigned(in);
      case DOUBLE -> in.getDouble();
      case DECIMAL -> {
        int scale = readCount(in);
        yield BigDecimal.valueOf(readSigned(in), scale);
      }
      case WIDE_DECIMAL -> {
        int scale = readCount(in);
        yield new BigDecimal(new BigInteger(readBytes(in)), scale);
      }
      case NON_FINITE -> NonFinite.values()[in.get()];
      case TEXT -> {
        int length = readCount(in);
        int start = in.arrayOffset() + in.position();
        in.position(in.position() + length);
        yield new String(in.array(), start, length, UTF_8);
      }
      case BYTES -> readBytes(in);
      case IDENTIFIER -> new UUID(in.getLong(), in.getLong());
      case INTERVAL -> new Interval(in.getInt(), in.getInt(), in.getLong());
      case LIST -> {
        List<@Nullable Object> list = new ArrayList<>();
        for (int left = readCount(in); left > 0; left--) {
          list.add(read(in));
        }
        yield Collections.unmodifiableList(list);
      }
      default ->
          throw new SqlException(
              SqlState.DATA_CORRUPTED, "a stored value has the unknown tag " + tag);
    };
  }

  /** As read, without boxing the common forms. Returns where the next value starts. */
  public static int readInto(byte[] bytes, int at, VectorBuilder out) {
    switch (bytes[at]) {
      case NULL -> out.appendNull();
      case LONG -> out.appendLong(longAt(bytes, at));
      case DECIMAL ->
          out.appendDecimal(
              signedAt(bytes, afterNumber(bytes, at + 1)), (int) signedAt(bytes, at + 1));
      case TEXT ->
          out.append(
              new String(bytes, afterNumber(bytes, at + 1), (int) signedAt(bytes, at + 1), UTF_8));
      default -> out.append(read(ByteBuffer.wrap(bytes).position(at)));
    }
    return after(bytes, at);
  }

  /** The value at a place that is known to hold a Long. */
  static long longAt(byte[] bytes, int at) {
    return signedAt(bytes, at + 1);
  }

  static void skip(ByteBuffer in) {
    in.position(after(in.array(), in.arrayOffset() + in.position()) - in.arrayOffset());
  }

  /** Where the value after this one starts. */
  public static int after(byte[] bytes, int at) {
    return switch (bytes[at]) {
      case NULL, FALSE, TRUE -> at + 1;
      case LONG -> afterNumber(bytes, at + 1);
      case DOUBLE -> at + 1 + Double.BYTES;
      case DECIMAL -> afterNumber(bytes, afterNumber(bytes, at + 1));
      case TEXT, BYTES -> afterNumber(bytes, at + 1) + (int) signedAt(bytes, at + 1);
      default -> {
        ByteBuffer in = ByteBuffer.wrap(bytes).position(at);
        read(in);
        yield in.position();
      }
    };
  }

  /**
   * The top bit of each of the next eight bytes that ends a number; none if fewer are left. Numbers
   * vary in length, so a loop would mispredict.
   */
  private static long numberEnds(byte[] bytes, int at) {
    return at + Long.BYTES <= bytes.length ? ~Bytes.longAt(bytes, at) & TOP_BITS : 0;
  }

  private static int afterNumber(byte[] bytes, int at) {
    long ends = numberEnds(bytes, at);
    if (ends != 0) {
      return at + Long.numberOfTrailingZeros(ends) / Byte.SIZE + 1;
    }
    int last = at;
    while (bytes[last] < 0) {
      last++;
    }
    return last + 1;
  }

  private static long signedAt(byte[] bytes, int at) {
    long ends = numberEnds(bytes, at);
    return ends == 0
        ? readSigned(ByteBuffer.wrap(bytes).position(at))
        : unzigzag(Long.compress(Bytes.longAt(bytes, at) & (ends ^ (ends - 1)), ~TOP_BITS));
  }

  private static long unzigzag(long bits) {
    return (bits >>> 1) ^ -(bits & 1);
  }

  /** Zigzag, then seven bits a byte, as Parquet's delta encoding also has it. */
  static long readSigned(ByteBuffer in) {
    return unzigzag(readUnsigned(in));
  }

  static long readUnsigned(ByteBuffer in) {
    long bits = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = in.get();
      bits |= (next & 0x7fL) << shift;
      if (next >= 0) {
        return bits;
      }
    }
  }

  static void writeUnsigned(long bits, ByteBuf out) {
    long rest = bits;
    while ((rest >>> 7) != 0) {
      out.writeByte((int) rest | 0x80);
      rest >>>= 7;
    }
    out.writeByte((int) rest);
  }

  private static void writeSigned(long value, ByteBuf out) {
    writeUnsigned((value << 1) ^ (value >> 63), out);
  }

  private static int readCount(ByteBuffer in) {
    return Math.toIntExact(readSigned(in));
  }

  private static void writeBytes(byte[] bytes, ByteBuf out) {
    writeSigned(bytes.length, out);
    out.writeBytes(bytes);
  }

  private static byte[] readBytes(ByteBuffer in) {
    byte[] bytes = new byte[readCount(in)];
    in.get(bytes);
    return bytes;
  }
}
