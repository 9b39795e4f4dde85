package turntable.sql.pack;

import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/** What {@code pg_limit} and {@code pg_offset} make of a bigint count. */
public enum RowCount {
  LIMIT(SqlState.INVALID_ROW_COUNT_IN_LIMIT_CLAUSE),
  OFFSET(SqlState.INVALID_ROW_COUNT_IN_RESULT_OFFSET_CLAUSE);

  /** Spark adds the limit to the offset as INTs. */
  public static final int MAX = Integer.MAX_VALUE / 2;

  private final SqlState ifNegative;

  RowCount(SqlState ifNegative) {
    this.ifNegative = ifNegative;
  }

  public int toInt(@Nullable Object count) {
    long rows = count instanceof Long given ? given : this == LIMIT ? MAX : 0;
    if (rows < 0) {
      throw new SqlException(ifNegative, this + " must not be negative");
    }
    return (int) Math.min(rows, MAX);
  }
}
