package turntable.sql.type;

import static java.nio.charset.StandardCharsets.UTF_8;

/** The type "char": one byte, held as the text that shows it. */
public final class CharCodec implements TypeCodec {
  CharCodec() {}

  /** Outside ASCII that is a backslash and three octal digits. */
  public static String of(byte code) {
    return code < 0
        ? "\\" + Integer.toOctalString(code & 0xff)
        : code == 0 ? "" : Character.toString(code);
  }

  public static byte code(String text) {
    return text.length() == 4 && text.matches("\\\\[0-7]{3}")
        ? (byte) Integer.parseInt(text, 1, 4, 8)
        : text.isEmpty() ? 0 : text.getBytes(UTF_8)[0];
  }

  @Override
  public int compare(Object left, Object right) {
    return Byte.compareUnsigned(code((String) left), code((String) right));
  }

  @Override
  public long hash(Object value) {
    return Wire.mix(code((String) value));
  }

  @Override
  public String toText(Object value, Environment environment) {
    return (String) value;
  }

  @Override
  public Object fromText(String text, Environment environment) {
    return of(code(text));
  }

  @Override
  public byte[] toBinary(Object value) {
    return new byte[] {code((String) value)};
  }

  @Override
  public Object fromBinary(byte[] bytes) {
    return of(bytes.length == 0 ? 0 : bytes[0]);
  }
}
