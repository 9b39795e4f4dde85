package turntable.sql.function;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/** That a setting or a sequence has no value yet, as a text that an engine can raise later. */
public final class PutOffError {
  /** Gives its first argument, unless the second is such a text. */
  public static final String FUNCTION = "pg_unless_failed";

  private static final List<SqlState> STATES =
      List.of(SqlState.UNDEFINED_OBJECT, SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE);

  private PutOffError() {}

  /** Null for any other error. */
  public static @Nullable String textOf(SqlException error) {
    return STATES.contains(error.state()) ? error.state() + error.getMessage() : null;
  }

  /** Null for any other text. */
  public static @Nullable SqlException parse(String text) {
    return STATES.stream()
        .filter(state -> text.startsWith(state.name()))
        .map(state -> new SqlException(state, text.substring(state.name().length())))
        .findFirst()
        .orElse(null);
  }

  static void register(Registry r) {
    r.nullAware(
        FUNCTION + "(anyelement, text): anyelement",
        a -> {
          SqlException error = a.isNull(1) ? null : parse((String) a.get(1));
          // A drift check compares the statement, not the state of one session.
          if (error != null && a.environment().fixedDraw() == null) {
            throw error;
          }
          return a.isNull(0) ? null : a.get(0);
        });
  }
}
