package turntable.sql.type;

import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.UUID;
import java.util.regex.Pattern;

/** UUIDs, ordered by their bytes. Input may have braces, and a hyphen after any four digits. */
record UuidCodec() implements TypeCodec {
  private static final Pattern SYNTAX = Pattern.compile("(?:\\p{XDigit}{4}-?){7}\\p{XDigit}{4}");

  @Override
  public int compare(Object left, Object right) {
    UUID a = (UUID) left;
    UUID b = (UUID) right;
    int order = Long.compareUnsigned(a.getMostSignificantBits(), b.getMostSignificantBits());
    return order != 0
        ? order
        : Long.compareUnsigned(a.getLeastSignificantBits(), b.getLeastSignificantBits());
  }

  @Override
  public long hash(Object value) {
    UUID id = (UUID) value;
    return Wire.mix(Wire.mix(id.getMostSignificantBits()) + id.getLeastSignificantBits());
  }

  @Override
  public String toText(Object value, Environment environment) {
    return value.toString();
  }

  @Override
  public Object fromText(String text, Environment environment) {
    String bare =
        text.startsWith("{") && text.endsWith("}") ? text.substring(1, text.length() - 1) : text;
    if (!SYNTAX.matcher(bare).matches()) {
      throw Wire.badText(TypeKind.UUID, text);
    }
    return fromBinary(HexFormat.of().parseHex(bare.replace("-", "")));
  }

  @Override
  public byte[] toBinary(Object value) {
    UUID id = (UUID) value;
    return ByteBuffer.allocate(2 * Long.BYTES)
        .putLong(id.getMostSignificantBits())
        .putLong(id.getLeastSignificantBits())
        .array();
  }

  @Override
  public Object fromBinary(byte[] bytes) {
    return Wire.decode(bytes, in -> new UUID(in.getLong(), in.getLong()));
  }
}
