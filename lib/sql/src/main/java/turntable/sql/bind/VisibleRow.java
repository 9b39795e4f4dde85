package turntable.sql.bind;

import java.util.List;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.function.ScalarFunction;
import turntable.sql.type.SqlType;

/** Stops a write through a view that has met a row which the view hides. */
public final class VisibleRow {
  /** Takes the view's condition and name. */
  public static final ScalarFunction REQUIRE =
      Requirement.function(
          "require visible",
          List.of(SqlType.BOOL, SqlType.TEXT),
          arguments ->
              new SqlException(
                  SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                  "conflicting row is not visible through view \"" + arguments[1] + '"'));

  private VisibleRow() {}
}
