package turntable.sql.type;

import java.nio.ByteBuffer;

/** Intervals, which compare as if a month were 30 days and a day 24 hours. */
record IntervalCodec(SqlType type) implements TypeCodec {
  @Override
  public int compare(Object left, Object right) {
    Interval a = (Interval) left;
    Interval b = (Interval) right;
    int order = Long.compare(wholeDays(a), wholeDays(b));
    return order != 0
        ? order
        : Long.compare(DateTimes.timeOfDay(a.micros()), DateTimes.timeOfDay(b.micros()));
  }

  @Override
  public long hash(Object value) {
    return Wire.mix(
        wholeDays((Interval) value) * DateTimes.DAY
            + DateTimes.timeOfDay(((Interval) value).micros()));
  }

  private static long wholeDays(Interval interval) {
    return interval.months() * 30L
        + interval.days()
        + Math.floorDiv(interval.micros(), DateTimes.DAY);
  }

  @Override
  public String toText(Object value, Environment environment) {
    return environment.intervalStyle().show((Interval) value);
  }

  @Override
  public Object fromText(String text, Environment environment) {
    return DateTimes.fit(IntervalParser.parse(text, IntervalModifier.of(type.typmod())), type);
  }

  @Override
  public byte[] toBinary(Object value) {
    Interval interval = (Interval) value;
    return ByteBuffer.allocate(16)
        .putLong(interval.micros())
        .putInt(interval.days())
        .putInt(interval.months())
        .array();
  }

  @Override
  public Object fromBinary(byte[] bytes) {
    return Wire.decode(
        bytes,
        in -> {
          long micros = in.getLong();
          int days = in.getInt();
          return DateTimes.fit(new Interval(in.getInt(), days, micros), type);
        });
  }
}
