package turntable.sql.type;

import java.nio.ByteBuffer;
import java.time.ZoneOffset;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/**
 * A time with time zone is one Long: its time in UTC, then its offset. That is PostgreSQL's order.
 */
public record ZonedTimeCodec() implements LongCodec {
  private static final int OFFSET_BITS = 17;
  private static final int OFFSET_LIMIT = 16 * 3600;
  private static final Pattern TEXT =
      Pattern.compile(
          "(\\d\\d?:\\d\\d(?::\\d\\d(?:\\.\\d+)?)?) ?(?:([+-])(\\d\\d?)(?::(\\d\\d)(?::(\\d\\d))?)?|(Z|UTC))?",
          Pattern.CASE_INSENSITIVE);

  public static long of(long time, int secondsEast) {
    if (Math.abs(secondsEast) >= OFFSET_LIMIT) {
      throw badOffset();
    }
    return ((time - secondsEast * DateTimes.SECOND) << OFFSET_BITS) + OFFSET_LIMIT - secondsEast;
  }

  /** At the offset that the session's zone has at that time today. */
  public static long today(long time, Environment session) {
    long local =
        DateTimes.midnight(
                DateTimes.date(DateTimes.toLocal(session.transactionTime(), session.timeZone())))
            + time;
    return of(
        time, (int) ((local - DateTimes.toInstant(local, session.timeZone())) / DateTimes.SECOND));
  }

  private static SqlException badOffset() {
    return new SqlException(
        SqlState.INVALID_TIME_ZONE_DISPLACEMENT_VALUE, "time zone displacement out of range");
  }

  private static int secondsEast(long value) {
    return OFFSET_LIMIT - (int) (value & ((1 << OFFSET_BITS) - 1));
  }

  public static long time(long value) {
    return (value >> OFFSET_BITS) + secondsEast(value) * DateTimes.SECOND;
  }

  @Override
  public String toText(Object value, Environment environment) {
    return DateTimeText.of(time((Long) value), TypeKind.TIME, ZoneOffset.UTC, false)
        + DateTimeText.offset(secondsEast((Long) value));
  }

  @Override
  public Object fromText(String text, Environment environment) {
    // A time reads the same texts, so it knows which are malformed.
    long time = (Long) Types.codec(SqlType.of(TypeKind.TIME)).fromText(text, environment);
    Matcher parts = TEXT.matcher(Texts.trim(text));
    if (!parts.matches()) {
      throw SqlException.unsupported("a time with time zone written as \"" + text + '"');
    }
    if (parts.group(2) == null) {
      return parts.group(6) == null ? today(time, environment) : of(time, 0);
    }
    int seconds = 0;
    for (int group = 3; group <= 5; group++) {
      seconds =
          60 * seconds + (parts.group(group) == null ? 0 : Integer.parseInt(parts.group(group)));
    }
    return of(time, parts.group(2).equals("-") ? -seconds : seconds);
  }

  @Override
  public byte[] toBinary(Object value) {
    return ByteBuffer.allocate(Long.BYTES + Integer.BYTES)
        .putLong(time((Long) value))
        .putInt(-secondsEast((Long) value))
        .array();
  }

  @Override
  public Object fromBinary(byte[] bytes) {
    return Wire.decode(
        bytes,
        in -> {
          long time = in.getLong();
          if (time < 0 || time > DateTimes.DAY) {
            throw DateTimes.outOfRange("time");
          }
          return of(time, -Math.max(-OFFSET_LIMIT, in.getInt()));
        });
  }
}
