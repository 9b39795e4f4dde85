package turntable.system.drift;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.StringJoiner;
import turntable.net.Deadline;

/** A session whose answers come back as text. */
record Sql(Connection connection) implements AutoCloseable {
  private static final Duration MAX_WAIT = Duration.ofMinutes(2);

  /** The rows, a count of changed rows, or the SQLSTATE. */
  String answer(String sql) {
    try {
      return run(sql);
    } catch (SQLException e) {
      return "error " + e.getSQLState();
    }
  }

  String run(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      if (!statement.execute(sql)) {
        return String.valueOf(statement.getUpdateCount());
      }
      StringJoiner text = new StringJoiner("\n");
      for (ResultSet rows = statement.getResultSet(); rows.next(); ) {
        StringJoiner row = new StringJoiner("|");
        for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
          row.add(rows.getString(column));
        }
        text.add(row.toString());
      }
      return text.toString();
    }
  }

  /** Repeats {@code meanwhile}, then the query, until the query gives this answer. */
  void await(String query, String expected, String meanwhile) throws SQLException {
    for (Deadline deadline = Deadline.after(MAX_WAIT);
        !deadline.passed() && !answer(query).equals(expected); ) {
      for (int i = 0; i < 20; i++) {
        answer(meanwhile);
      }
    }
    assertThat(run(query)).isEqualTo(expected);
  }

  void releaseDrift() throws SQLException {
    for (String report :
        run("SELECT id FROM turntable.drift WHERE state = 'open'").lines().toList()) {
      run("CALL turntable.release_drift(" + report + ")");
    }
  }

  /** A table of awkward values. */
  void createPayments(String name) throws SQLException {
    run(
        "CREATE TABLE "
            + name
            + " (id int PRIMARY KEY, merchant int, amount numeric(12,2), fee numeric(10,4), qty int, big bigint, risk float8, status text, day date, at timestamptz, local timestamp)");
    run(
        "INSERT INTO "
            + name
            + " SELECT n, nullif(n % 7, 0), (n * 37 % 400 - 150) * 0.25, nullif(n % 5, 0) * 0.0125, nullif(n % 19 - 9, 3), n * 1000003::bigint, n / 4.0 - 9, "
            + "(ARRAY['paid', 'Paid', ' held ', 'a_b', 'é', '', NULL])[n % 7 + 1], date '2024-02-20' + n, timestamptz '2024-11-02 12:00+00' + n * interval '30 minutes', timestamp '2024-10-26 12:00' + n * interval '30 minutes' FROM generate_series(1, 80) n");
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
