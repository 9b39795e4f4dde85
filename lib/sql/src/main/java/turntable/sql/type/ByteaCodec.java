package turntable.sql.type;

import java.util.Arrays;
import java.util.HexFormat;

/** Bytea, which is always shown in hex. */
record ByteaCodec() implements TypeCodec {
  @Override
  public int compare(Object left, Object right) {
    return Arrays.compareUnsigned((byte[]) left, (byte[]) right);
  }

  @Override
  public long hash(Object value) {
    return Wire.hash((byte[]) value);
  }

  @Override
  public long lastingHash(Object value) {
    return Wire.mix(Arrays.hashCode((byte[]) value));
  }

  @Override
  public String toText(Object value, Environment environment) {
    return "\\x" + HexFormat.of().formatHex((byte[]) value);
  }

  @Override
  public Object fromText(String text, Environment environment) {
    return text.startsWith("\\x") ? Bytes.fromHex(text.substring(2)) : Bytes.fromEscaped(text);
  }

  @Override
  public byte[] toBinary(Object value) {
    return (byte[]) value;
  }

  @Override
  public Object fromBinary(byte[] bytes) {
    return bytes;
  }
}
