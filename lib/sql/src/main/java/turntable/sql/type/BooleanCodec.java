package turntable.sql.type;

/** Reads any unambiguous prefix of true, false, yes, no, on and off. */
record BooleanCodec() implements TypeCodec {
  @Override
  public int compare(Object left, Object right) {
    return Boolean.compare((Boolean) left, (Boolean) right);
  }

  @Override
  public long hash(Object value) {
    return Wire.mix((Boolean) value ? 1 : 0);
  }

  @Override
  public String toText(Object value, Environment environment) {
    return (Boolean) value ? "t" : "f";
  }

  @Override
  public Object fromText(String text, Environment environment) {
    return switch (Texts.lower(Texts.trim(text))) {
      case "t", "tr", "tru", "true", "y", "ye", "yes", "on", "1" -> true;
      case "f", "fa", "fal", "fals", "false", "n", "no", "of", "off", "0" -> false;
      default -> throw Wire.badText(TypeKind.BOOL, text);
    };
  }

  @Override
  public byte[] toBinary(Object value) {
    return new byte[] {(byte) ((Boolean) value ? 1 : 0)};
  }

  @Override
  public Object fromBinary(byte[] bytes) {
    return Wire.signed(bytes, 1) != 0;
  }
}
