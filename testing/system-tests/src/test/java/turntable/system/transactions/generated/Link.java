package turntable.system.transactions.generated;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.TransactionState;
import turntable.client.Endpoint;
import turntable.system.Replay;

/** One connection. */
final class Link implements AutoCloseable {
  /** Ends a statement that hangs. A script can rightly wait long for its turn to crash. */
  private static final int ANSWER_SECONDS = 600;

  private final BaseConnection connection;
  private @Nullable Replay replay;

  Link(Endpoint endpoint) {
    try {
      connection =
          endpoint
              .connect(Map.of("socketTimeout", String.valueOf(ANSWER_SECONDS)))
              .unwrap(BaseConnection.class);
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
  }

  int processId() {
    return connection.getBackendPID();
  }

  boolean inTransaction() {
    return connection.getTransactionState() != TransactionState.IDLE;
  }

  /** How the script's own statements are sent from now on. */
  void follow(@Nullable Replay replay) {
    this.replay = replay;
  }

  CompletableFuture<Answer> start(String sql) {
    return CompletableFuture.supplyAsync(() -> run(sql, replay), Thread::startVirtualThread);
  }

  Answer run(String sql) {
    return run(sql, null);
  }

  private Answer run(String sql, @Nullable Replay by) {
    Replay.Reader reader = rows -> rows(rows, sql.contains("ORDER BY") || sql.startsWith("FETCH"));
    try {
      List<String> results = by == null ? send(sql, reader) : by.send(connection, sql, reader);
      return new Answer(String.join("; ", results), connection.getTransactionState(), "");
    } catch (SQLException e) {
      return new Answer(
          "error " + e.getSQLState(),
          connection.getTransactionState(),
          String.valueOf(e.getMessage()).lines().findFirst().orElse(""));
    }
  }

  private List<String> send(String sql, Replay.Reader reader) throws SQLException {
    try (var statement = connection.createStatement()) {
      List<String> results = new ArrayList<>();
      for (boolean rows = statement.execute(sql);
          rows || statement.getUpdateCount() >= 0;
          rows = statement.getMoreResults()) {
        results.add(
            rows ? reader.read(statement.getResultSet()) : statement.getUpdateCount() + " rows");
      }
      return results;
    }
  }

  /** Follows the replay, which may add something to a new table. */
  void setUp(String sql) {
    succeeded(sql, run(sql, replay));
  }

  String must(String sql) {
    return succeeded(sql, run(sql));
  }

  private static String succeeded(String sql, Answer answer) {
    if (answer.isError()) {
      throw new IllegalStateException(sql + ": " + answer);
    }
    return answer.text();
  }

  private static String rows(ResultSet result, boolean ordered) throws SQLException {
    List<String> rows = new ArrayList<>();
    while (result.next()) {
      StringJoiner row = new StringJoiner("|", "(", ")");
      for (int i = 1; i <= result.getMetaData().getColumnCount(); i++) {
        row.add(result.getString(i));
      }
      rows.add(row.toString());
    }
    if (!ordered) {
      rows.sort(null);
    }
    return rows.isEmpty() ? "none" : String.join(" ", rows);
  }

  void cancel() {
    try {
      connection.cancelQuery();
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Does not wait for a statement under way. */
  @Override
  public void close() {
    try {
      connection.abort(Runnable::run);
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
  }
}
