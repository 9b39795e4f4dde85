package turntable.sql.type;

import java.time.ZoneId;
import java.time.ZoneOffset;

/** Date, time and both timestamps. Their binary forms count from the year 2000. */
record DateTimeCodec(SqlType type) implements LongCodec {
  @Override
  public String toText(Object value, Environment environment) {
    return DateTimeText.of((Long) value, type.kind(), zone(environment), false);
  }

  @Override
  public void writeText(long value, int scale, Environment environment, WireBuffer out) {
    DateTimeText.write(value, type.kind(), zone(environment), false, out);
  }

  private ZoneId zone(Environment environment) {
    return type.kind() == TypeKind.TIMESTAMPTZ ? environment.timeZone() : ZoneOffset.UTC;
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
    WireBuffer out = new WireBuffer(Long.BYTES);
    writeBinary((Long) value, 0, out);
    return out.toBytes();
  }

  @Override
  public void writeBinary(long moment, int scale, WireBuffer out) {
    long sent = DateTimes.isFinite(moment) ? moment - origin() : moment;
    if (type.kind() == TypeKind.DATE) {
      out.addBigEndian(Math.clamp(sent, Integer.MIN_VALUE, Integer.MAX_VALUE), Integer.BYTES);
    } else {
      out.addBigEndian(sent, Long.BYTES);
    }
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
        ? DateTimes.fit(DateTimes.checkTimestamp(DateTimes.add(micros, origin())), type)
        : micros;
  }

  private long origin() {
    return type.kind() == TypeKind.TIME
        ? 0
        : DateTimes.POSTGRES_EPOCH_DAY * (type.kind() == TypeKind.DATE ? 1 : DateTimes.DAY);
  }
}
