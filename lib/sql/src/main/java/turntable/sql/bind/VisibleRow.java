package turntable.sql.bind;

import java.util.List;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.function.ScalarFunction;
import turntable.sql.type.SqlType;

/** Stops a write through a view that has met a row which the view hides. */
public final class VisibleRow {
  /**
   * Takes the view's condition and name, and gives true or fails. It is not immutable, so that a
   * constant condition fails only if there is such a row.
   */
  public static final ScalarFunction REQUIRE =
      new ScalarFunction(
          "require visible",
          List.of(SqlType.BOOL, SqlType.TEXT),
          SqlType.BOOL,
          ScalarFunction.Volatility.STABLE,
          false,
          ScalarFunction.Intrinsic.NONE,
          (arguments, _) -> {
            if (!Boolean.TRUE.equals(arguments[0])) {
              throw new SqlException(
                  SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                  "conflicting row is not visible through view \"" + arguments[1] + '"');
            }
            return true;
          });

  private VisibleRow() {}
}
