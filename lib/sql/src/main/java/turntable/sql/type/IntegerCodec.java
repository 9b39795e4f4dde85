package turntable.sql.type;

import turntable.sql.SqlException;
import turntable.sql.SqlState;

/** Smallint, integer and bigint. */
record IntegerCodec(TypeKind kind) implements LongCodec {
  @Override
  public String toText(Object value, Environment environment) {
    return value.toString();
  }

  @Override
  public Object fromText(String text, Environment environment) {
    return parse(text, kind, kind);
  }

  /** Parses within the range of {@code range}; errors name the type {@code named}. */
  static long parse(String text, TypeKind range, TypeKind named) {
    String number = Texts.trim(text);
    int start = number.startsWith("-") || number.startsWith("+") ? 1 : 0;
    int end = start;
    while (end < number.length() && Texts.isDigit(number.charAt(end))) {
      end++;
    }
    if (end == start) {
      throw Wire.badText(named, text);
    }
    long value;
    try {
      value = Long.parseLong(number, 0, end, 10);
    } catch (NumberFormatException e) {
      throw outOfRange(text, named);
    }
    if (!Integers.fits(value, range)) {
      throw outOfRange(text, named);
    }
    if (end < number.length()) {
      throw Wire.badText(named, text);
    }
    return value;
  }

  static SqlException outOfRange(String text, TypeKind kind) {
    return new SqlException(
        SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
        "value \"" + text + "\" is out of range for type " + Types.displayName(SqlType.of(kind)));
  }

  @Override
  public byte[] toBinary(Object value) {
    return Wire.bigEndian((Long) value, Integers.width(kind));
  }

  @Override
  public Object fromBinary(byte[] bytes) {
    return Wire.signed(bytes, Integers.width(kind));
  }

  @Override
  public void writeText(long value, int scale, Environment environment, WireBuffer out) {
    out.addDecimal(value, 0);
  }

  @Override
  public void writeBinary(long value, int scale, WireBuffer out) {
    out.addBigEndian(value, Integers.width(kind));
  }
}
