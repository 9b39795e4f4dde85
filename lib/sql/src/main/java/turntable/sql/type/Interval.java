package turntable.sql.type;

/** An interval as PostgreSQL keeps it: three fields that never carry into each other. */
public record Interval(int months, int days, long micros) {}
