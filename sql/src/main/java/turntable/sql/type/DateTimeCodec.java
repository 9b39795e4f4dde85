package turntable.sql.type;

import java.time.ZoneOffset;

/** Date, time and both timestamps. Their binary forms count from the year 2000. */
record DateTimeCodec(SqlType type) implements LongCodec {
  @Override
  public String toText(Object value, Environment environment) {
    return DateTimeText.of(
        (Long) value,
        type.kind(),
        type.kind() == TypeKind.TIMESTAMPTZ ? environment.timeZone() : ZoneOffset.UTC,
        false);
  }

  @Override
  public Object fromText(String text, Environment environment) {
    long plain = IsoTimes.parse(text, type.kind(), environment);
    return DateTimes.fit(
        plain != IsoTimes.NOT_PLAIN ? plain : DateTimeParser.parse(text, type.kind(), environment),
        type);
  }

  @Override
  public byte[] toBinary(Object value) {
    long moment = (Long) value;
    long sent = DateTimes.isFinite(moment) ? moment - origin() : moment;
    return type.kind() == TypeKind.DATE
        ? Wire.bigEndian(Math.clamp(sent, Integer.MIN_VALUE, Integer.MAX_VALUE), Integer.BYTES)
        : Wire.bigEndian(sent, Long.BYTES);
  }

  @Override
  public Object fromBinary(byte[] bytes) {
    if (type.kind() == TypeKind.DATE) {
      long days = Wire.signed(bytes, Integer.BYTES);
      return days == Integer.MAX_VALUE
          ? DateTimes.INFINITY
          : days == Integer.MIN_VALUE
              ? DateTimes.NEGATIVE_INFINITY
              : DateTimes.checkDate(days + origin());
    }
    long micros = Wire.signed(bytes, Long.BYTES);
    if (type.kind() == TypeKind.TIME && (micros < 0 || micros > DateTimes.DAY)) {
      throw DateTimes.outOfRange("time");
    }
    return DateTimes.isFinite(micros)
        ? DateTimes.fit(DateTimes.checkTimestamp(micros + origin()), type)
        : micros;
  }

  private long origin() {
    return type.kind() == TypeKind.TIME
        ? 0
        : DateTimes.POSTGRES_EPOCH_DAY * (type.kind() == TypeKind.DATE ? 1 : DateTimes.DAY);
  }
}
