package turntable.control.subscription;

import com.google.errorprone.annotations.FormatMethod;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;
import turntable.sql.SqlState;
import turntable.sql.parse.Identifiers;

/** A connection to either server. */
record Sql(Connection connection) implements AutoCloseable {
  interface Reader<T> {
    T read(ResultSet row) throws SQLException;
  }

  @FormatMethod
  static SQLException refusal(SqlState state, String format, Object... arguments) {
    return new SQLException(format.formatted(arguments), state.code());
  }

  static String list(Collection<String> names) {
    return names.stream().map(Identifiers::quote).collect(Collectors.joining(", "));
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
