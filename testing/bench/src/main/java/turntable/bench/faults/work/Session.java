package turntable.bench.faults.work;

import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.PGNotification;
import turntable.bench.faults.check.Checker;
import turntable.bench.faults.history.Call;
import turntable.bench.faults.history.Event;
import turntable.bench.faults.history.History;
import turntable.client.Endpoint;

/**
 * One connection to one proxy. It times each statement, and tells how each operation ended. One
 * thread uses it.
 */
final class Session implements AutoCloseable {
  /** Well over the longest wait that is promised, so that a longer one is recorded as such. */
  private static final int ANSWER_SECONDS = 20;

  private static final int CONNECT_SECONDS = 3;

  interface Action {
    void run() throws SQLException;
  }

  interface RowReader<T> {
    T read(ResultSet row) throws SQLException;
  }

  private interface Exchange<T> {
    T run() throws SQLException;
  }

  private final int id;
  private final String proxy;
  private final History history;
  private final Connection connection;
  private boolean inTransaction;
  private boolean rolledBack;
  private long slowestMicros;
  private @Nullable Call refusal;

  Session(int id, Endpoint endpoint, String proxy, String schema, History history)
      throws SQLException {
    this.id = id;
    this.proxy = proxy;
    this.history = history;
    connection = connect(endpoint, proxy, schema, CONNECT_SECONDS);
  }

  private static Connection connect(Endpoint endpoint, String proxy, String schema, int seconds)
      throws SQLException {
    return endpoint
        .at(List.of(proxy))
        .connect(
            Map.of(
                "currentSchema",
                schema,
                "socketTimeout",
                String.valueOf(ANSWER_SECONDS),
                "loginTimeout",
                String.valueOf(seconds)));
  }

  /** Logs in and out, with as much patience as a statement gets. */
  static Call logIn(int id, Endpoint endpoint, String proxy, History history) {
    long start = history.nowMicros();
    SQLException failure = null;
    try {
      connect(endpoint, proxy, "public", ANSWER_SECONDS).close();
    } catch (SQLException e) {
      failure = e;
    }
    long end = history.nowMicros();
    return new Call(
        "log in",
        id,
        proxy,
        start,
        start,
        end,
        end - start,
        failure == null ? Call.Outcome.DONE : Call.Outcome.NO_EFFECT,
        failure == null ? "" : String.valueOf(failure.getSQLState()),
        failure == null ? "" : String.valueOf(failure.getMessage()));
  }

  static String[] text(ResultSet row) throws SQLException {
    String[] values = new String[row.getMetaData().getColumnCount()];
    for (int i = 0; i < values.length; i++) {
      values[i] = row.getString(i + 1);
    }
    return values;
  }

  Call attempt(String kind, Action action) {
    long start = history.nowMicros();
    long since = refusal == null ? start : refusal.since();
    slowestMicros = 0;
    rolledBack = false;
    refusal = null;
    try {
      action.run();
      return new Call(
          kind,
          id,
          proxy,
          since,
          start,
          history.nowMicros(),
          slowestMicros,
          rolledBack ? Call.Outcome.NO_EFFECT : Call.Outcome.DONE,
          "",
          "");
    } catch (SQLException e) {
      long end = history.nowMicros();
      Call.Outcome outcome =
          inTransaction || Endpoint.isRefusal(e) ? Call.Outcome.NO_EFFECT : Call.Outcome.UNKNOWN;
      abandonTransaction();
      Call call =
          new Call(
              kind,
              id,
              proxy,
              since,
              start,
              end,
              slowestMicros,
              outcome,
              String.valueOf(e.getSQLState()),
              String.valueOf(e.getMessage()));
      refusal = Endpoint.isRefusal(e) ? call : null;
      return call;
    }
  }

  private void abandonTransaction() {
    try {
      if (inTransaction) {
        rollBack();
      }
    } catch (SQLException e) {
      close();
    }
  }

  /** The last operation, if it may be sent again. */
  Optional<Call> refusal() {
    return Optional.ofNullable(refusal);
  }

  void begin(String isolation) throws SQLException {
    inTransaction = true;
    execute("BEGIN ISOLATION LEVEL " + isolation);
  }

  void commit() throws SQLException {
    inTransaction = false;
    execute("COMMIT");
  }

  void rollBack() throws SQLException {
    execute("ROLLBACK");
    inTransaction = false;
    rolledBack = true;
  }

  /** Sends a whole transaction at once. */
  void executeAndRollBack(String sql, long... parameters) throws SQLException {
    inTransaction = true;
    execute("BEGIN; " + sql + "; ROLLBACK", parameters);
    inTransaction = false;
    rolledBack = true;
  }

  /** Returns the number of rows written. */
  long execute(String sql, long... parameters) throws SQLException {
    return timed(
        sql,
        () -> {
          try (PreparedStatement statement = connection.prepareStatement(sql)) {
            bind(statement, parameters);
            statement.execute();
            return statement.getLargeUpdateCount();
          }
        });
  }

  <T> List<T> query(String sql, RowReader<T> reader, long... parameters) throws SQLException {
    return timed(
        sql,
        () -> {
          try (PreparedStatement statement = connection.prepareStatement(sql)) {
            bind(statement, parameters);
            List<T> rows = new ArrayList<>();
            for (ResultSet row = statement.executeQuery(); row.next(); ) {
              rows.add(reader.read(row));
            }
            return rows;
          }
        });
  }

  long copy(String sql, String data) throws SQLException {
    return timed(
        sql,
        () -> {
          try {
            return connection
                .unwrap(PGConnection.class)
                .getCopyAPI()
                .copyIn(sql, new StringReader(data));
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  /** The payloads that have come, after a wait of up to this long for the first. */
  List<String> notifications(int millis) throws SQLException {
    try {
      return Stream.of(connection.unwrap(PGConnection.class).getNotifications(millis))
          .map(PGNotification::getParameter)
          .toList();
    } catch (SQLException e) {
      // Here the driver does not close a connection that it has lost.
      close();
      throw e;
    }
  }

  private static void bind(PreparedStatement statement, long[] parameters) throws SQLException {
    for (int i = 0; i < parameters.length; i++) {
      statement.setLong(i + 1, parameters[i]);
    }
  }

  private <T> T timed(String sql, Exchange<T> exchange) throws SQLException {
    long start = history.nowMicros();
    try {
      return exchange.run();
    } finally {
      long end = history.nowMicros();
      slowestMicros = Math.max(slowestMicros, end - start);
      // Recorded by itself too, so that a freeze during another statement cannot excuse it.
      if (end - start > Checker.LONGEST_WAIT_MICROS) {
        history.add(
            new Event.Read(
                new Call(
                    "long wait",
                    id,
                    proxy,
                    start,
                    start,
                    end,
                    end - start,
                    Call.Outcome.UNKNOWN,
                    "",
                    sql),
                List.of()));
      }
    }
  }

  boolean isOpen() {
    try {
      return !connection.isClosed();
    } catch (SQLException e) {
      return false;
    }
  }

  @Override
  public void close() {
    try {
      connection.close();
    } catch (SQLException _) {
      // It is already lost, which is as good.
    }
  }
}
