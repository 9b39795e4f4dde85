package turntable.proxy.dispatch.call;

import java.time.ZoneId;
import turntable.sql.type.Environment;
import turntable.sql.type.IntervalStyle;

/** The time zone and the clock of a read, which its conditions keep when they are tested again. */
record Moment(
    ZoneId timeZone, IntervalStyle intervalStyle, long transactionTime, long statementTime)
    implements Environment {}
