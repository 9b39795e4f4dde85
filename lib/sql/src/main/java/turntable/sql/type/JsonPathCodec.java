package turntable.sql.type;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import turntable.sql.function.jsonpath.JsonPath;

/**
 * A JSON path is checked, and kept as it was written. Its binary form has a version before that.
 */
record JsonPathCodec() implements TypeCodec {
  private static final byte VERSION = 1;

  @Override
  public int compare(Object left, Object right) {
    return Texts.compare((String) left, (String) right);
  }

  @Override
  public long hash(Object value) {
    return Types.codec(SqlType.TEXT).hash(value);
  }

  @Override
  public String toText(Object value, Environment environment) {
    return (String) value;
  }

  @Override
  public Object fromText(String text, Environment environment) {
    return checked(text);
  }

  @Override
  public byte[] toBinary(Object value) {
    return ((char) VERSION + (String) value).getBytes(UTF_8);
  }

  @Override
  public Object fromBinary(byte[] bytes) {
    if (bytes.length == 0 || bytes[0] != VERSION) {
      throw Wire.badBinary();
    }
    return checked(Texts.decode(Arrays.copyOfRange(bytes, 1, bytes.length)));
  }

  private static String checked(String text) {
    var _ = JsonPath.parse(text);
    return text;
  }
}
