package turntable.sql.pack;

import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/** What {@code pg_limit}, {@code pg_offset} and their long forms make of a bigint count. */
public enum RowCount {
  LIMIT(SqlState.INVALID_ROW_COUNT_IN_LIMIT_CLAUSE),
  OFFSET(SqlState.INVALID_ROW_COUNT_IN_RESULT_OFFSET_CLAUSE);

  /** Spark adds the limit to the offset as INTs. */
  public static final int MAX = Integer.MAX_VALUE / 2;

  private final SqlState ifNegative;

  RowCount(SqlState ifNegative) {
    this.ifNegative = ifNegative;
  }

  public static RowCount ofFunction(String name) {
    return name.endsWith("limit") ? LIMIT : OFFSET;
  }

  /** Two of these can be added. No row number comes near the point where they are cut off. */
  public long toLong(@Nullable Object count) {
    long rows = count instanceof Long given ? given : this == LIMIT ? Long.MAX_VALUE : 0;
    if (rows < 0) {
      throw new SqlException(ifNegative, this + " must not be negative");
    }
    return Math.min(rows, Long.MAX_VALUE / 2);
  }

  /** A count that Spark's own clause cannot hold makes the statement a blocker. */
  public int toInt(@Nullable Object count) {
    long rows = toLong(count);
    if (rows > MAX) {
      throw new SqlException(
          SqlState.BEYOND_ENGINE, "Spark has no " + this + " of more than " + MAX + " rows");
    }
    return (int) rows;
  }
}
