package turntable.system.transactions.generated;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.TransactionState;
import turntable.client.Endpoint;

/** One connection. */
final class Link implements AutoCloseable {
  /** Ends a statement that hangs. A script can rightly wait long for its turn to crash. */
  private static final int ANSWER_SECONDS = 600;

  private final BaseConnection connection;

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

  CompletableFuture<Answer> start(String sql) {
    return CompletableFuture.supplyAsync(() -> run(sql), Thread::startVirtualThread);
  }

  Answer run(String sql) {
    try (var statement = connection.createStatement()) {
      StringJoiner text = new StringJoiner("; ");
      for (boolean rows = statement.execute(sql);
          rows || statement.getUpdateCount() >= 0;
          rows = statement.getMoreResults()) {
        text.add(
            rows
                ? rows(
                    statement.getResultSet(), sql.contains("ORDER BY") || sql.startsWith("FETCH"))
                : statement.getUpdateCount() + " rows");
      }
      return new Answer(text.toString(), connection.getTransactionState(), "");
    } catch (SQLException e) {
      return new Answer(
          "error " + e.getSQLState(),
          connection.getTransactionState(),
          String.valueOf(e.getMessage()).lines().findFirst().orElse(""));
    }
  }

  String must(String sql) {
    Answer answer = run(sql);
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
