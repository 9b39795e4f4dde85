package turntable.sql.plan;

/** One key of an ordering, with its null placement stated. */
public record SortKey(Expr value, boolean descending, boolean nullsFirst) {}
