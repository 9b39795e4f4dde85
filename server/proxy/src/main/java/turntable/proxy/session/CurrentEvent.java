package turntable.proxy.session;

import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.function.EventFunctions;

/** The client's statement, and the schema change whose event triggers are running. */
public final class CurrentEvent implements EventFunctions.Source {
  private static final int MAX_SHORT_LENGTH = 1 << 10;

  private @Nullable String query;
  private @Nullable Supplier<List<@Nullable Object[]>> commands;

  /** Null if it is too long to keep. */
  void noteQuery(@Nullable String text) {
    query = text;
  }

  /** For what a session keeps uncounted: the client's whole request, unless that is long. */
  public String shortQueryOr(String part) {
    return query == null || query.length() > MAX_SHORT_LENGTH ? part : query;
  }

  public void during(Supplier<List<@Nullable Object[]>> rows, Runnable triggers) {
    var outer = commands;
    commands = rows;
    try {
      triggers.run();
    } finally {
      commands = outer;
    }
  }

  @Override
  public String query() {
    if (query == null) {
      throw SqlException.unsupported("current_query for so long a query string");
    }
    return query;
  }

  @Override
  public List<@Nullable Object[]> commands() {
    if (commands == null) {
      throw new SqlException(
          SqlState.EVENT_TRIGGER_PROTOCOL_VIOLATED,
          EventFunctions.COMMANDS + "() can only be called in an event trigger function");
    }
    return commands.get();
  }
}
