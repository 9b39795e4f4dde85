package turntable.sql.type;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/** Bit strings. A value has the character 0 or 1 for each bit, so its bytes sort as it does. */
public record BitCodec(SqlType type) implements TypeCodec {
  @Override
  public int compare(Object left, Object right) {
    return Arrays.compare((byte[]) left, (byte[]) right);
  }

  @Override
  public long hash(Object value) {
    return Wire.mix(Arrays.hashCode((byte[]) value));
  }

  @Override
  public String toText(Object value, Environment environment) {
    return new String((byte[]) value, UTF_8);
  }

  @Override
  public Object fromText(String text, Environment environment) {
    boolean hex = text.regionMatches(true, 0, "x", 0, 1);
    String digits = hex || text.regionMatches(true, 0, "b", 0, 1) ? text.substring(1) : text;
    int each = hex ? 4 : 1;
    byte[] bits = zeros((long) each * digits.length());
    for (int i = 0; i < digits.length(); i++) {
      int letter = digits.codePointAt(i);
      if (!HexFormat.isHexDigit(letter) || HexFormat.fromHexDigit(letter) >> each != 0) {
        throw new SqlException(
            SqlState.INVALID_TEXT_REPRESENTATION,
            "\"%c\" is not a valid %s digit".formatted(letter, hex ? "hexadecimal" : "binary"));
      }
      System.arraycopy(ofNumber(HexFormat.fromHexDigit(letter), each), 0, bits, i * each, each);
    }
    return fit(bits, type, false);
  }

  @Override
  public byte[] toBinary(Object value) {
    byte[] bits = (byte[]) value;
    byte[] packed =
        ByteBuffer.allocate(Integer.BYTES + Math.ceilDiv(bits.length, Byte.SIZE))
            .putInt(bits.length)
            .array();
    for (int i = 0; i < bits.length; i++) {
      packed[Integer.BYTES + i / Byte.SIZE] |= (byte) ((bits[i] & 1) << (7 - i % Byte.SIZE));
    }
    return packed;
  }

  @Override
  public Object fromBinary(byte[] bytes) {
    return Wire.decode(
        bytes,
        in -> {
          int length = in.getInt();
          if (length < 0 || Math.ceilDiv(length, Byte.SIZE) != in.remaining()) {
            throw new SqlException(
                SqlState.INVALID_BINARY_REPRESENTATION, "invalid length in external bit string");
          }
          byte[] bits = zeros(length);
          for (int at = 0; at < length; at += Byte.SIZE) {
            System.arraycopy(
                ofNumber(in.get(), Byte.SIZE), 0, bits, at, Math.min(Byte.SIZE, length - at));
          }
          return fit(bits, type, false);
        });
  }

  public static boolean holds(TypeKind kind) {
    return kind == TypeKind.BIT || kind == TypeKind.VARBIT;
  }

  public static byte[] zeros(long length) {
    byte[] bits = new byte[Texts.checkLength(length)];
    Arrays.fill(bits, (byte) '0');
    return bits;
  }

  /** The last bits of a number, with its sign repeated in front. */
  public static byte[] ofNumber(long number, int length) {
    byte[] bits = zeros(length);
    for (int i = 0; i < length; i++) {
      bits[i] |= (byte) ((number >> Math.min(Long.SIZE - 1, length - 1 - i)) & 1);
    }
    return bits;
  }

  public static long toNumber(byte[] bits, TypeKind kind) {
    if (bits.length > (kind == TypeKind.INT4 ? Integer.SIZE : Long.SIZE)) {
      throw Integers.outOfRange(kind);
    }
    long number = 0;
    for (byte bit : bits) {
      number = (number << 1) | (bit & 1);
    }
    return kind == TypeKind.INT4 ? (int) number : number;
  }

  /** Only an {@code explicit} cast cuts or pads. */
  public static byte[] fit(byte[] bits, SqlType type, boolean explicit) {
    int length = type.typmod();
    if (length < 0
        || bits.length == length
        || (type.kind() == TypeKind.VARBIT && bits.length < length)) {
      return bits;
    }
    if (!explicit) {
      throw type.kind() == TypeKind.BIT
          ? new SqlException(
              SqlState.STRING_DATA_LENGTH_MISMATCH,
              "bit string length "
                  + bits.length
                  + " does not match type "
                  + Types.displayName(type))
          : new SqlException(
              SqlState.STRING_DATA_RIGHT_TRUNCATION,
              "bit string too long for type " + Types.displayName(type));
    }
    byte[] fitted = zeros(length);
    System.arraycopy(bits, 0, fitted, 0, Math.min(length, bits.length));
    return fitted;
  }
}
