package turntable.system.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/** One session. Every answer, an error too, comes back as a line of text. */
public final class Client implements AutoCloseable {
  private static final int MAX_WAIT_SECONDS = 60;

  /** Sends a request, and puts its answer in words. */
  public interface Sender {
    String send(Connection connection, String sql) throws SQLException;
  }

  private final Connection connection;
  private final Sender sender;

  public Client(Connection connection) {
    this(connection, Client::execute);
  }

  /** What {@link #must} succeed is still sent plainly. */
  public Client(Connection connection, Sender sender) {
    this.connection = connection;
    this.sender = sender;
  }

  /** Works in a schema, which it makes if need be. */
  public Client(Connection connection, String schema) {
    this(connection);
    must("CREATE SCHEMA IF NOT EXISTS " + schema, "SET search_path = " + schema);
  }

  /** Rows as {@code 1|a, 2|b}, a count as {@code 2 rows}, or an error as {@code error 40001}. */
  public String run(String sql) {
    return run(sql, _ -> "");
  }

  private String run(String sql, Function<SQLException, String> more) {
    try {
      return sender.send(connection, sql);
    } catch (SQLException error) {
      return "error " + error.getSQLState() + more.apply(error);
    }
  }

  /** Runs statements that must succeed, and returns the last answer. */
  public String must(String... statements) {
    String answer = "";
    for (String sql : statements) {
      try {
        answer = execute(connection, sql);
      } catch (SQLException error) {
        throw new AssertionError(
            error.getSQLState() + " " + error.getMessage() + " in: " + sql, error);
      }
    }
    return answer;
  }

  public CompletableFuture<String> start(String sql) {
    return start(() -> run(sql));
  }

  /** An error comes with its message and detail. */
  public CompletableFuture<String> startWithDetail(String sql) {
    return start(() -> run(sql, Client::detail));
  }

  private static String detail(SQLException error) {
    ServerErrorMessage sent =
        error instanceof PSQLException failure ? failure.getServerErrorMessage() : null;
    return sent == null ? "" : " " + sent.getMessage() + " / " + sent.getDetail();
  }

  private static CompletableFuture<String> start(Supplier<String> statement) {
    return CompletableFuture.supplyAsync(statement, Thread::startVirtualThread)
        .orTimeout(MAX_WAIT_SECONDS, TimeUnit.SECONDS);
  }

  /** Returns once another session's statement waits for a lock in this schema. */
  public void awaitLockWaitOf(CompletableFuture<String> statement) {
    String waits = "SELECT count(*) FROM turntable.lock_waits WHERE table_schema = current_schema";
    while (must(waits).equals("0")) {
      assertThat(statement).isNotDone();
    }
  }

  /** As {@link #awaitLockWaitOf}, for a statement with this text and a lock of any kind. */
  public void awaitAnyLockWaitOf(CompletableFuture<String> statement, String text) {
    String waits =
        "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND query = $$"
            + text
            + "$$";
    while (must(waits).equals("0")) {
      assertThat(statement).isNotDone();
    }
  }

  private static String execute(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      return statement.execute(sql)
          ? textOf(statement.getResultSet())
          : statement.getUpdateCount() + " rows";
    }
  }

  static String textOf(ResultSet result) throws SQLException {
    StringJoiner rows = new StringJoiner(", ");
    while (result.next()) {
      StringJoiner row = new StringJoiner("|");
      for (int i = 1; i <= result.getMetaData().getColumnCount(); i++) {
        row.add(result.getString(i));
      }
      rows.add(row.toString());
    }
    return rows.toString();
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
