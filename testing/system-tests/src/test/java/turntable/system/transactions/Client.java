package turntable.system.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** One session. Every answer, an error too, comes back as a line of text. */
final class Client implements AutoCloseable {
  private static final int MAX_WAIT_SECONDS = 60;

  private final Connection connection;

  /** Works in a schema, which it makes if need be. */
  Client(Connection connection, String schema) {
    this.connection = connection;
    must("CREATE SCHEMA IF NOT EXISTS " + schema, "SET search_path = " + schema);
  }

  /** Rows as {@code 1|a, 2|b}, a count as {@code 2 rows}, or an error as {@code error 40001}. */
  String run(String sql) {
    try {
      return execute(sql);
    } catch (SQLException error) {
      return "error " + error.getSQLState();
    }
  }

  /** Runs statements that must succeed, and returns the last answer. */
  String must(String... statements) {
    String answer = "";
    for (String sql : statements) {
      try {
        answer = execute(sql);
      } catch (SQLException error) {
        throw new AssertionError(sql + ": " + error.getSQLState(), error);
      }
    }
    return answer;
  }

  CompletableFuture<String> start(String sql) {
    return CompletableFuture.supplyAsync(() -> run(sql), Thread::startVirtualThread)
        .orTimeout(MAX_WAIT_SECONDS, TimeUnit.SECONDS);
  }

  /** Returns once another session's statement waits for a lock in this schema. */
  void awaitLockWaitOf(CompletableFuture<String> statement) {
    String waits = "SELECT count(*) FROM turntable.lock_waits WHERE table_schema = current_schema";
    while (must(waits).equals("0")) {
      assertThat(statement).isNotDone();
    }
  }

  private String execute(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      if (!statement.execute(sql)) {
        return statement.getUpdateCount() + " rows";
      }
      StringJoiner rows = new StringJoiner(", ");
      for (ResultSet result = statement.getResultSet(); result.next(); ) {
        StringJoiner row = new StringJoiner("|");
        for (int i = 1; i <= result.getMetaData().getColumnCount(); i++) {
          row.add(result.getString(i));
        }
        rows.add(row.toString());
      }
      return rows.toString();
    }
  }

  /** Drops the connection without a word, as a client that crashes does. */
  void vanish() throws SQLException {
    connection.abort(Runnable::run);
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
