package turntable.system.sql;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import org.postgresql.jdbc.PgResultSet;

/**
 * All that a client sees of a statement's outcome.
 *
 * @param state the SQLSTATE of a failure, or else empty
 * @param head the columns' names and types, the count of rows written, or an error's message
 */
record Answer(String state, String head, List<String> rows) {
  static final String NULL = "\\N";

  static final int TIMEOUT_SECONDS = 60;

  private static final int MAX_SHOWN = 400;

  static Answer of(Connection connection, String sql, boolean ordered) {
    return of(connection, sql, ordered, TIMEOUT_SECONDS);
  }

  static Answer of(Connection connection, String sql, boolean ordered, int timeoutSeconds) {
    try (var statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      statement.setQueryTimeout(timeoutSeconds);
      return statement.execute(sql)
          ? read(statement.getResultSet(), ordered)
          : new Answer("", statement.getUpdateCount() + " rows", List.of());
    } catch (SQLException e) {
      return new Answer(e.getSQLState(), String.valueOf(e.getMessage()), List.of());
    }
  }

  private static Answer read(ResultSet result, boolean ordered) throws SQLException {
    List<String> head = new ArrayList<>();
    ResultSetMetaData columns = result.getMetaData();
    for (int i = 1; i <= columns.getColumnCount(); i++) {
      head.add(
          column(
              columns.getColumnLabel(i),
              result.unwrap(PgResultSet.class).getColumnOID(i),
              columns.getPrecision(i),
              columns.getScale(i)));
    }
    List<String> rows = new ArrayList<>();
    while (result.next()) {
      StringJoiner row = new StringJoiner("|");
      for (int i = 1; i <= columns.getColumnCount(); i++) {
        row.add(Objects.requireNonNullElse(result.getString(i), NULL));
      }
      rows.add(row.toString());
    }
    return ofRows(head, rows, ordered);
  }

  static Answer ofRows(List<String> columns, List<String> rows, boolean ordered) {
    return new Answer(
        "", String.join(", ", columns), ordered ? rows : rows.stream().sorted().toList());
  }

  static String column(String label, int oid, int precision, int scale) {
    return label + " " + oid + "(" + precision + "," + scale + ")";
  }

  boolean failed() {
    return !state.isEmpty();
  }

  /**
   * Whether it failed because of a value, which a plan that evaluates in another order may never
   * meet.
   */
  boolean failedOnData() {
    return state.startsWith("21") || state.startsWith("22") || state.startsWith("23");
  }

  boolean agreesWith(Answer other) {
    return failed() ? state.equals(other.state) : equals(other);
  }

  /** What this answer has that the other lacks. */
  String contrast(Answer other) {
    List<String> own = new ArrayList<>(rows);
    other.rows.forEach(own::remove);
    String shown =
        state
            + " "
            + (head.equals(other.head) ? "" : head)
            + " "
            + (own.isEmpty() && rows.size() == other.rows.size() ? rows : own);
    return shown.substring(0, Math.min(shown.length(), MAX_SHOWN)).replace('\n', ' ');
  }
}
