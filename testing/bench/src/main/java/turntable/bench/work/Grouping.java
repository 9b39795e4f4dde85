package turntable.bench.work;

import static java.util.Objects.requireNonNull;
import static turntable.bench.data.LedgerTable.NULL;

import java.sql.SQLException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.zone.ZoneOffsetTransition;
import turntable.bench.check.WrongAnswer;
import turntable.bench.client.Rows;
import turntable.bench.data.LedgerTable;
import turntable.bench.data.LedgerTable.Row;

/**
 * What a dashboard groups by. Each group is a long that sorts as the SQL value does, with NULL
 * last.
 */
enum Grouping {
  STATUS("t.status"),
  QTY_BAND("t.qty / 3"),
  UNPRICED("t.fee IS NULL"),
  REF_DIGIT("t.ref % 10"),
  NEW_YORK_DAY("(t.booked_at AT TIME ZONE 'America/New_York')::date"),
  LOCAL_DAY("date_trunc('day', t.booked_at)"),
  LOCAL_HOUR("extract(hour FROM t.booked_at)"),
  JOINED_STATUS("o.status"),
  JOINED_QTY_BAND("o.qty / 5");

  private static final ZoneId NEW_YORK = ZoneId.of("America/New_York");
  private static final long DAY = 86_400;
  private static final long LEAST_BAND = -2;

  final String sql;

  Grouping(String sql) {
    this.sql = sql;
  }

  boolean joins() {
    return this == JOINED_STATUS || this == JOINED_QTY_BAND;
  }

  WallClock clock(ZoneId sessionZone) {
    return new WallClock(this == NEW_YORK_DAY ? NEW_YORK : sessionZone);
  }

  boolean isByTime() {
    return this == NEW_YORK_DAY || this == LOCAL_DAY || this == LOCAL_HOUR;
  }

  /** Rows whose noise differs by a multiple of this share a group, unless that is by time. */
  int period(LedgerTable table) {
    return switch (this) {
      case STATUS -> Row.STATUS_PERIOD;
      case QTY_BAND -> Row.QTY_PERIOD;
      case UNPRICED -> Row.UNPRICED_PERIOD;
      case REF_DIGIT, JOINED_STATUS, JOINED_QTY_BAND -> (int) table.refs();
      case NEW_YORK_DAY, LOCAL_DAY, LOCAL_HOUR -> 1;
    };
  }

  /** No row that was booked at this second or later has a lower group. */
  long least(long second) {
    return this == NEW_YORK_DAY || this == LOCAL_DAY ? second / DAY - 1 : LEAST_BAND;
  }

  long of(Row row, LedgerTable table, LedgerTable joined) {
    return switch (this) {
      case STATUS -> row.status();
      case QTY_BAND -> divide(row.qty(), 3);
      case UNPRICED -> row.fee() == NULL ? 1 : 0;
      case REF_DIGIT -> table.ref(row) % 10;
      case JOINED_STATUS -> joined.row(table.ref(row)).status();
      case JOINED_QTY_BAND -> divide(joined.row(table.ref(row)).qty(), 5);
      case NEW_YORK_DAY, LOCAL_DAY, LOCAL_HOUR -> throw new IllegalStateException("by time");
    };
  }

  long ofTime(long localSecond) {
    return this == LOCAL_HOUR ? localSecond % DAY / 3_600 : localSecond / DAY;
  }

  long read(Rows row, ZoneId sessionZone) throws SQLException {
    if (row.isNull(1)) {
      return NULL;
    }
    return switch (this) {
      case STATUS, JOINED_STATUS -> LedgerTable.STATUSES.indexOf(row.getString(1));
      case QTY_BAND, REF_DIGIT, LOCAL_HOUR, JOINED_QTY_BAND ->
          requireNonNull(row.getBigDecimal(1)).longValueExact();
      case UNPRICED -> row.getBoolean(1) ? 1 : 0;
      case NEW_YORK_DAY -> row.getDate(1).toEpochDay();
      case LOCAL_DAY -> {
        LocalDateTime midnight = row.getTime(1).atZoneSameInstant(sessionZone).toLocalDateTime();
        WrongAnswer.expect(
            LocalTime.MIDNIGHT,
            midnight.toLocalTime(),
            () -> "the start of a day in " + sessionZone);
        yield midnight.toLocalDate().toEpochDay();
      }
    };
  }

  private static long divide(long value, long divisor) {
    return value == NULL ? NULL : value / divisor;
  }

  /** Local seconds. It keeps the last offset, since rows come in time order. */
  static final class WallClock {
    private final ZoneId zone;
    private long from = Long.MAX_VALUE;
    private long until;
    private long offset;

    WallClock(ZoneId zone) {
      this.zone = zone;
    }

    long at(long second) {
      if (second < from || second >= until) {
        Instant instant = Instant.ofEpochSecond(second);
        ZoneOffsetTransition next = zone.getRules().nextTransition(instant);
        from = second;
        until = next == null ? Long.MAX_VALUE : next.toEpochSecond();
        offset = zone.getRules().getOffset(instant).getTotalSeconds();
      }
      return second + offset;
    }
  }
}
