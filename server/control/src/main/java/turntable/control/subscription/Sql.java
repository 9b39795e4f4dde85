package turntable.control.subscription;

import com.google.errorprone.annotations.FormatMethod;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;
import org.postgresql.copy.CopyManager;
import turntable.sql.SqlState;

/** A connection to either server. */
record Sql(Connection connection) implements AutoCloseable {
  interface Work {
    void run() throws SQLException;
  }

  interface Reader<T> {
    T read(ResultSet row) throws SQLException;
  }

  @FormatMethod
  static SQLException refusal(SqlState state, String format, Object... arguments) {
    return new SQLException(format.formatted(arguments), state.code());
  }

  /** As a subscription's state shows it. */
  static SQLException failureOf(Throwable thrown) {
    return thrown instanceof SQLException error
        ? BoundedMessages.explain(error)
        : new SQLException(thrown.toString(), SqlState.INTERNAL_ERROR.code(), thrown);
  }

  static boolean is(SQLException error, SqlState... states) {
    return Stream.of(states).anyMatch(state -> state.code().equals(error.getSQLState()));
  }

  /** Quotes every part, since a newer source has keywords that are unknown here. */
  static String quote(String... parts) {
    return Stream.of(parts)
        .map(part -> '"' + part.replace("\"", "\"\"") + '"')
        .collect(Collectors.joining("."));
  }

  static String list(Collection<String> names) {
    return names.stream().map(Sql::quote).collect(Collectors.joining(", "));
  }

  boolean has(String relation) throws SQLException {
    return !texts("SELECT 1 WHERE to_regclass(?) IS NOT NULL", relation).isEmpty();
  }

  boolean isEmpty(String table) throws SQLException {
    return texts("SELECT 1 FROM " + table + " LIMIT 1").isEmpty();
  }

  void limitSilence(Duration longest) throws SQLException {
    // The server would go on waiting for a lock after we have left.
    run("SET lock_timeout = " + longest.toMillis() / 2);
    connection.setNetworkTimeout(Runnable::run, (int) longest.toMillis());
  }

  void atomically(Work work) throws SQLException {
    connection.setAutoCommit(false);
    try {
      work.run();
      connection.commit();
    } finally {
      if (!connection.isClosed()) {
        connection.rollback();
        connection.setAutoCommit(true);
      }
    }
  }

  CopyIn copyIn(String table, Collection<String> columns) throws SQLException {
    return copy()
        .copyIn(
            "COPY "
                + table
                + (columns.isEmpty() ? "" : " (" + list(columns) + ")")
                + " FROM STDIN");
  }

  /** Returns how many rows it changed. */
  long run(String sql, @Nullable Object... parameters) throws SQLException {
    try (PreparedStatement statement = prepare(sql, parameters)) {
      statement.execute();
      return statement.getLargeUpdateCount();
    }
  }

  <T> List<T> query(Reader<T> reader, String sql, @Nullable Object... parameters)
      throws SQLException {
    try (PreparedStatement statement = prepare(sql, parameters);
        ResultSet rows = statement.executeQuery()) {
      List<T> all = new ArrayList<>();
      while (rows.next()) {
        all.add(reader.read(rows));
      }
      return all;
    }
  }

  List<String> texts(String sql, @Nullable Object... parameters) throws SQLException {
    return query(row -> row.getString(1), sql, parameters);
  }

  private PreparedStatement prepare(String sql, @Nullable Object[] parameters) throws SQLException {
    PreparedStatement statement = connection.prepareStatement(sql);
    for (int i = 0; i < parameters.length; i++) {
      statement.setObject(i + 1, parameters[i]);
    }
    return statement;
  }

  PGConnection driver() throws SQLException {
    return connection.unwrap(PGConnection.class);
  }

  CopyManager copy() throws SQLException {
    return driver().getCopyAPI();
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
