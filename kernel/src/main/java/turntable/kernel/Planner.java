package turntable.kernel;

import java.util.List;
import java.util.function.IntToLongFunction;
import turntable.sql.SqlException;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Source;

/** Turns a typed plan into a query that can be run. */
public final class Planner {
  private Planner() {}

  /**
   * Plans a query. The result is right for sources of any size: {@code estimatedRows}, by slot,
   * only guides the order of joins.
   */
  public static PreparedQuery prepare(
      Plan plan, List<Source> sources, IntToLongFunction estimatedRows, Resources resources) {
    return (_, _, _) -> {
      throw SqlException.unsupported("running a query");
    };
  }
}
