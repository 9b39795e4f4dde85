package turntable.sql.function;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/** That a setting or a sequence has no value yet, as a text that an engine can raise later. */
public final class PutOffError {
  private static final List<SqlState> STATES =
      List.of(SqlState.UNDEFINED_OBJECT, SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE);

  private PutOffError() {}

  /** Null for any other error. */
  public static @Nullable String textOf(SqlException error) {
    return STATES.contains(error.state()) ? error.state() + error.getMessage() : null;
  }

  /** Passes over any other text, such as those that a drift check makes up. */
  static void raise(String text) {
    for (SqlState state : STATES) {
      if (text.startsWith(state.name())) {
        throw new SqlException(state, text.substring(state.name().length()));
      }
    }
  }
}
