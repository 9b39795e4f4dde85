package turntable.sql.plan;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.sql.function.AggregateFunction;

/**
 * One window function, computed into {@code output}. {@code aggregate} and {@code filter} go with
 * the kind AGGREGATE.
 */
public record WindowCall(
    Column output,
    Kind kind,
    @Nullable AggregateFunction aggregate,
    List<Expr> arguments,
    @Nullable Expr filter,
    Frame frame) {
  public enum Kind {
    ROW_NUMBER,
    RANK,
    DENSE_RANK,
    PERCENT_RANK,
    CUME_DIST,
    NTILE,
    LAG,
    LEAD,
    FIRST_VALUE,
    LAST_VALUE,
    NTH_VALUE,
    AGGREGATE
  }

  public enum Unit {
    ROWS,
    RANGE,
    GROUPS
  }

  public enum Exclusion {
    NO_OTHERS,
    CURRENT_ROW,
    GROUP,
    TIES
  }

  public enum Edge {
    UNBOUNDED_PRECEDING,
    PRECEDING,
    CURRENT_ROW,
    FOLLOWING,
    UNBOUNDED_FOLLOWING
  }

  /**
   * One end of a frame.
   *
   * @param offset the distance as written; a bigint for ROWS and GROUPS
   * @param limit for RANGE with an offset: the sort key's value at this end, computed from the
   *     current row
   */
  public record Bound(Edge edge, @Nullable Expr offset, @Nullable Expr limit) {}

  public record Frame(Unit unit, Bound start, Bound end, Exclusion exclusion) {}
}
