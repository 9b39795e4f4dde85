package turntable.proxy.session;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import turntable.proxy.spi.SessionInfo;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/** A session's statements by name. The empty name is replaced freely. */
final class PreparedStatements {
  /** Enough for a client to prepare a statement for each of its tables. */
  private static final int MAX_STATEMENTS = 100_000;

  private final Map<String, Prepared> byName = new HashMap<>();

  void put(String name, Prepared statement) {
    if (!name.isEmpty() && byName.containsKey(name)) {
      throw new SqlException(
          SqlState.DUPLICATE_PREPARED_STATEMENT,
          "prepared statement \"" + name + "\" already exists");
    }
    if (byName.size() >= MAX_STATEMENTS) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a session can hold at most " + MAX_STATEMENTS + " prepared statements");
    }
    byName.put(name, statement);
  }

  Prepared get(String name) {
    Prepared statement = byName.get(name);
    if (statement == null) {
      // pgJDBC and asyncpg prepare the statement again when they see this routine's name.
      throw new SqlException(
              SqlState.INVALID_SQL_STATEMENT_NAME,
              name.isEmpty()
                  ? "unnamed prepared statement does not exist"
                  : "prepared statement \"" + name + "\" does not exist")
          .with('R', "FetchPreparedStatement");
    }
    return statement;
  }

  @Nullable Prepared find(String name) {
    return byName.get(name);
  }

  List<SessionInfo.PreparedInfo> list() {
    return byName.entrySet().stream()
        .filter(each -> !each.getKey().isEmpty())
        .map(each ->
            new SessionInfo.PreparedInfo(
                each.getKey(), each.getValue().text(), each.getValue().parameters()))
        .toList();
  }

  void close(String name) {
    byName.remove(name);
  }

  void closeAll() {
    byName.keySet().removeIf(name -> !name.isEmpty());
  }
}
