package turntable.sql.type;

import static java.nio.charset.StandardCharsets.UTF_8;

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
    return Texts.fit(text, type, false);
  }

  @Override
  public byte[] toBinary(Object value) {
    return ((String) value).getBytes(UTF_8);
  }

  @Override
  public Object fromBinary(byte[] bytes) {
    return Texts.fit(Texts.decode(bytes), type, false);
  }
}
