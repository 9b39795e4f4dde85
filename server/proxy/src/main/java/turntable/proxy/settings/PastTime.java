package turntable.proxy.settings;

import java.time.Instant;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import turntable.sql.type.DateTimes;
import turntable.sql.type.Environment;
import turntable.sql.type.SqlType;
import turntable.sql.type.Types;

/** Reads the value of turntable.as_of. */
public final class PastTime {
  private record Clock(ZoneId timeZone, long transactionTime, long statementTime)
      implements Environment {}

  private PastTime() {}

  /** The time in UTC, so that it means the same whenever and wherever it is read again. */
  public static String canonical(String written, ZoneId zone) {
    if (written.isEmpty()) {
      return written;
    }
    long now = DateTimes.micros(Instant.now());
    long micros =
        (Long) Types.codec(SqlType.TIMESTAMPTZ).fromText(written, new Clock(zone, now, now));
    if (micros < 0 || micros > 2 * now) {
      throw Checks.invalid(Settings.AS_OF, written);
    }
    return Instant.EPOCH.plus(micros, ChronoUnit.MICROS).toString();
  }
}
