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
import org.postgresql.PGConnection;
import turntable.bench.faults.history.Call;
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
  private long refusedSince = -1;

  Session(int id, Endpoint endpoint, String proxy, String schema, History history)
      throws SQLException {
    this.id = id;
    this.proxy = proxy;
    this.history = history;
    connection =
        endpoint
            .at(List.of(proxy))
            .connect(
                Map.of(
                    "currentSchema",
                    schema,
                    "socketTimeout",
                    String.valueOf(ANSWER_SECONDS),
                    "loginTimeout",
                    String.valueOf(CONNECT_SECONDS)));
  }

  Call attempt(String kind, Action action) {
    long start = history.nowMicros();
    long since = refusedSince < 0 ? start : refusedSince;
    slowestMicros = 0;
    rolledBack = false;
    refusedSince = -1;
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
      if (Endpoint.isRefusal(e)) {
        refusedSince = since;
      }
      abandonTransaction();
      return new Call(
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

  boolean wasRefused() {
    return refusedSince >= 0;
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

  /** Returns the number of rows written. */
  long execute(String sql, long... parameters) throws SQLException {
    return timed(() -> {
      try (PreparedStatement statement = connection.prepareStatement(sql)) {
        bind(statement, parameters);
        statement.execute();
        return statement.getLargeUpdateCount();
      }
    });
  }

  <T> List<T> query(String sql, RowReader<T> reader, long... parameters) throws SQLException {
    return timed(() -> {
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
    return timed(() -> {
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

  private static void bind(PreparedStatement statement, long[] parameters) throws SQLException {
    for (int i = 0; i < parameters.length; i++) {
      statement.setLong(i + 1, parameters[i]);
    }
  }

  private <T> T timed(Exchange<T> exchange) throws SQLException {
    long start = history.nowMicros();
    try {
      return exchange.run();
    } finally {
      slowestMicros = Math.max(slowestMicros, history.nowMicros() - start);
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
