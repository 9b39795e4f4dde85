package turntable.sql.type;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Numeric. Its binary form is a digit count, a weight, a sign, a scale and base-10,000 digits. */
record NumericCodec(SqlType type) implements TypeCodec {
  private static final int BASE = 10_000;
  private static final int GROUP = 4;
  private static final int NEGATIVE = 0x4000;
  private static final int NAN = 0xc000;
  private static final int POSITIVE_INFINITY = 0xd000;
  private static final int NEGATIVE_INFINITY = 0xf000;

  private static final int LONG_DIGITS = 18;

  /** It means nothing, but PostgreSQL sends it. */
  private static final int SCALE_OF_INFINITY = 32;

  @Override
  public int compare(Object left, Object right) {
    return Numerics.compare(left, right);
  }

  @Override
  public long hash(Object value) {
    if (value instanceof BigDecimal number && number.precision() > LONG_DIGITS) {
      BigDecimal bare = number.stripTrailingZeros();
      if (bare.precision() > LONG_DIGITS) {
        return Wire.mix(Wire.hash(bare.unscaledValue().toByteArray()) + bare.scale());
      }
    }
    return lastingHash(value);
  }

  /** It has only the lowest 64 bits of the digits. */
  @Override
  public long lastingHash(Object value) {
    if (value instanceof BigDecimal number) {
      BigDecimal bare = number.stripTrailingZeros();
      return Wire.mix(bare.unscaledValue().longValue() * 31 + bare.scale());
    }
    return ((NonFinite) value).ordinal();
  }

  @Override
  public String toText(Object value, Environment environment) {
    return Numerics.toText(value);
  }

  @Override
  public Object fromText(String text, Environment environment) {
    return Numerics.fit(Numerics.parse(text), type);
  }

  @Override
  public byte[] toBinary(Object value) {
    if (!(value instanceof BigDecimal number)) {
      int sign =
          switch ((NonFinite) value) {
            case NAN -> NAN;
            case POSITIVE_INFINITY -> POSITIVE_INFINITY;
            case NEGATIVE_INFINITY -> NEGATIVE_INFINITY;
          };
      return write(0, sign, sign == NAN ? 0 : SCALE_OF_INFINITY);
    }
    if (number.signum() == 0) {
      return write(0, 0, number.scale());
    }
    int fractionGroups = Math.ceilDiv(number.scale(), GROUP);
    String digits = number.abs().movePointRight(fractionGroups * GROUP).toPlainString();
    int groups = Math.ceilDiv(digits.length(), GROUP);
    int count = groups;
    while (group(digits, groups - count) == 0) {
      count--;
    }
    int[] kept = new int[count];
    Arrays.setAll(kept, i -> group(digits, groups - i - 1));
    return write(
        groups - fractionGroups - 1, number.signum() < 0 ? NEGATIVE : 0, number.scale(), kept);
  }

  @Override
  public void writeText(long value, int scale, Environment environment, WireBuffer out) {
    out.addDecimal(value, scale);
  }

  @Override
  public void writeBinary(long value, int scale, WireBuffer out) {
    if (value == 0
        || scale < 0
        || value > Long.MAX_VALUE / BASE
        || value < -Long.MAX_VALUE / BASE) {
      out.add(toBinary(BigDecimal.valueOf(value, scale)));
      return;
    }
    long digits = Math.abs(value) * Math.powExact(10L, Math.floorMod(-scale, GROUP));
    int lastWeight = -Math.ceilDiv(scale, GROUP);
    for (; digits % BASE == 0; digits /= BASE) {
      lastWeight++;
    }
    int count = 1;
    long unit = 1;
    for (; digits / BASE >= unit; unit *= BASE) {
      count++;
    }
    out.addBigEndian(count, Short.BYTES)
        .addBigEndian(lastWeight + count - 1L, Short.BYTES)
        .addBigEndian(value < 0 ? NEGATIVE : 0, Short.BYTES)
        .addBigEndian(scale, Short.BYTES);
    for (; unit > 0; unit /= BASE) {
      out.addBigEndian(digits / unit % BASE, Short.BYTES);
    }
  }

  private static int group(String digits, int fromRight) {
    int end = digits.length() - fromRight * GROUP;
    return Integer.parseInt(digits, Math.max(0, end - GROUP), end, 10);
  }

  private static byte[] write(int weight, int sign, int scale, int... digits) {
    ByteBuffer out = ByteBuffer.allocate((4 + digits.length) * Short.BYTES);
    out.putShort((short) digits.length)
        .putShort((short) weight)
        .putShort((short) sign)
        .putShort((short) scale);
    for (int digit : digits) {
      out.putShort((short) digit);
    }
    return out.array();
  }

  @Override
  public Object fromBinary(byte[] bytes) {
    return Numerics.fit(Wire.decode(bytes, NumericCodec::read), type);
  }

  private static Object read(ByteBuffer in) {
    int count = in.getChar();
    int weight = in.getShort();
    int sign = in.getChar();
    int scale = in.getChar();
    if (scale > Numerics.MAX_SCALE) {
      throw Wire.badBinary();
    }
    BigDecimal magnitude =
        readDigits(in, count)
            .scaleByPowerOfTen((weight - count + 1) * GROUP)
            .setScale(scale, RoundingMode.DOWN);
    return switch (sign) {
      case 0 -> magnitude;
      case NEGATIVE -> magnitude.negate();
      case NAN -> NonFinite.NAN;
      case POSITIVE_INFINITY -> NonFinite.POSITIVE_INFINITY;
      case NEGATIVE_INFINITY -> NonFinite.NEGATIVE_INFINITY;
      default -> throw Wire.badBinary();
    };
  }

  /** Halving keeps a number of many digits from taking quadratic time. */
  private static BigDecimal readDigits(ByteBuffer in, int count) {
    if (count > 4) {
      return readDigits(in, count - count / 2)
          .scaleByPowerOfTen(count / 2 * GROUP)
          .add(readDigits(in, count / 2));
    }
    long value = 0;
    for (int i = 0; i < count; i++) {
      int digit = in.getChar();
      if (digit >= BASE) {
        throw Wire.badBinary();
      }
      value = value * BASE + digit;
    }
    return BigDecimal.valueOf(value);
  }
}
