package turntable.sql.type;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import turntable.sql.SqlException;

/** The string types. A char(n) compares without its padding. */
record TextCodec(SqlType type) implements TypeCodec {
  @Override
  public int compare(Object left, Object right) {
    return Texts.compare(significant(left), significant(right));
  }

  @Override
  public long hash(Object value) {
    String text = significant(value);
    long hash = text.length();
    for (int i = 0; i < text.length(); i++) {
      hash = (hash + text.charAt(i)) * 0x100000001b3L;
    }
    return Wire.mix(hash);
  }

  private String significant(Object value) {
    return type.kind() == TypeKind.BPCHAR ? Texts.withoutPadding((String) value) : (String) value;
  }

  @Override
  public String toText(Object value, Environment environment) {
    return (String) value;
  }

  @Override
  public Object fromText(String text, Environment environment) {
    return type.kind() == TypeKind.CHAR ? oneByte(text) : Texts.fit(text, type, false);
  }

  /** A "char" is the first byte, or the byte that a backslash and three octal digits give. */
  private static String oneByte(String text) {
    int code =
        text.matches("\\\\[0-7]{3}")
            ? Integer.parseInt(text, 1, 4, 8) & 0xff
            : text.isEmpty() ? 0 : text.charAt(0);
    if (code > Byte.MAX_VALUE) {
      throw SqlException.unsupported("a \"char\" outside ASCII");
    }
    return code == 0 ? "" : Character.toString(code);
  }

  @Override
  public byte[] toBinary(Object value) {
    return type.kind() == TypeKind.CHAR && value.equals("")
        ? new byte[1]
        : ((String) value).getBytes(UTF_8);
  }

  @Override
  public Object fromBinary(byte[] bytes) {
    return type.kind() == TypeKind.CHAR && Arrays.equals(bytes, new byte[1])
        ? ""
        : Texts.fit(Texts.decode(bytes), type, false);
  }
}
