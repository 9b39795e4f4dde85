package turntable.sql.type;

/** An environment whose style of intervals is replaced. */
public record StyledIntervals(Environment base, IntervalStyle intervalStyle)
    implements Environment.Forwarding {}
