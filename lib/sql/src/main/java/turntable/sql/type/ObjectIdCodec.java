package turntable.sql.type;

/** An unsigned 32-bit object id. The reg* types show it as the object's name. */
record ObjectIdCodec(TypeKind kind) implements LongCodec {
  private static final long MAX = 0xffff_ffffL;

  @Override
  public String toText(Object value, Environment environment) {
    long oid = (Long) value;
    if (kind == TypeKind.OID) {
      return value.toString();
    }
    if (oid == 0) {
      return "-";
    }
    SqlType type = kind == TypeKind.REGTYPE ? Types.ofOid((int) oid) : null;
    String name =
        type != null
            ? Types.displayName(type)
            : environment.service(ObjectNames.class).nameOf(kind, oid);
    return name == null ? value.toString() : name;
  }

  @Override
  public Object fromText(String text, Environment environment) {
    if (kind != TypeKind.OID && (text.isEmpty() || !text.chars().allMatch(Texts::isDigit))) {
      return text.equals("-") ? 0L : environment.service(ObjectNames.class).oidOf(kind, text);
    }
    long value = IntegerCodec.parse(text, TypeKind.INT8, TypeKind.OID);
    if (value < Integer.MIN_VALUE || value > MAX) {
      throw IntegerCodec.outOfRange(text, TypeKind.OID);
    }
    return value & MAX;
  }

  @Override
  public byte[] toBinary(Object value) {
    return Wire.bigEndian((Long) value, Integer.BYTES);
  }

  @Override
  public Object fromBinary(byte[] bytes) {
    return Wire.signed(bytes, Integer.BYTES) & MAX;
  }
}
