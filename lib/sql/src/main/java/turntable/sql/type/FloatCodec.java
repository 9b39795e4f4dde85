package turntable.sql.type;

/** Real and double precision. */
record FloatCodec(TypeKind kind) implements TypeCodec {
  @Override
  public int compare(Object left, Object right) {
    return Floats.compare((Double) left, (Double) right);
  }

  /** Adding zero turns a negative zero into a positive one. */
  @Override
  public long hash(Object value) {
    return Wire.mix(Double.doubleToLongBits((Double) value + 0.0));
  }

  @Override
  public String toText(Object value, Environment environment) {
    return Floats.toText((Double) value, kind);
  }

  @Override
  public Object fromText(String text, Environment environment) {
    return Floats.parse(text, kind);
  }

  @Override
  public byte[] toBinary(Object value) {
    Double number = (Double) value;
    return kind == TypeKind.FLOAT4
        ? Wire.bigEndian(Float.floatToIntBits(number.floatValue()), Float.BYTES)
        : Wire.bigEndian(Double.doubleToLongBits(number), Double.BYTES);
  }

  @Override
  public Object fromBinary(byte[] bytes) {
    return kind == TypeKind.FLOAT4
        ? (double) Float.intBitsToFloat((int) Wire.signed(bytes, Float.BYTES))
        : Double.longBitsToDouble(Wire.signed(bytes, Double.BYTES));
  }
}
