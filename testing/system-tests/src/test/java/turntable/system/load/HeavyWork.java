package turntable.system.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.postgresql.PGConnection;

/** One client's heavy statements, large values and large transactions. Each answer is checked. */
final class HeavyWork {
  enum Kind {
    DISTINCT,
    SORT,
    JOIN,
    WINDOW,
    GROUPS,
    STRING_AGG,
    ARRAY_AGG,
    JSON_AGG,
    DOUBLING,
    WIDE_SORT,
    SPLIT,
    WITHOUT_TABLE,
    LARGE_RESULT,
    LARGE_VALUE_OUT,
    LARGE_TEXT_IN,
    LARGE_JSON_IN,
    LARGE_TRANSACTION,
    LARGE_RETURNING,
    COPY_IN,
    COSTLY
  }

  static final int ROWS = 300_000;
  private static final int MAX_VALUE_BYTES = 30 << 20;
  private static final int MAX_WRITTEN_ROWS = 100_000;
  private static final int HUNG_MILLIS = 120_000;
  private static final int ROWS_PER_STATEMENT = 2_000;

  /** Bounds the large values that the clients themselves hold, in bytes. */
  private static final Semaphore ROOM = new Semaphore(400 << 20);

  private final Connection connection;
  private final SplittableRandom random;
  private final AtomicLong ids;
  private String side = "a";

  HeavyWork(Connection connection, SplittableRandom random, AtomicLong ids) {
    this.connection = connection;
    this.random = random;
    this.ids = ids;
  }

  /** Makes the tables that end in this engine's letter. */
  static String setUp(String engine) {
    return """
    CREATE TABLE facts_@ (id int PRIMARY KEY, k int, t text);
    INSERT INTO facts_@ SELECT g, g::bigint * 7919 %% 1000003, md5(g::text) FROM generate_series(1, %d) g;
    CREATE TABLE documents_@ (id bigint PRIMARY KEY, t text, j jsonb);
    CREATE TABLE entries_@ (id bigint PRIMARY KEY, note text);
    CREATE TABLE balances_@ (id int PRIMARY KEY, amount bigint);
    INSERT INTO balances_@ SELECT g, 0 FROM generate_series(1, 100) g
    """
        .formatted(ROWS)
        .replace("@", engine);
  }

  void run(Kind kind) throws SQLException, IOException {
    side = random.nextBoolean() ? "a" : "b";
    int n = upTo(ROWS);
    String some = " FROM facts_@ WHERE id <= " + n;
    switch (kind) {
      case DISTINCT -> expect(n, "SELECT count(DISTINCT t)" + some);
      case SORT ->
          expect(
              1, "SELECT count(*) FROM (SELECT *" + some + " ORDER BY t OFFSET " + (n - 1) + ") s");
      case JOIN ->
          expect(
              n,
              "SELECT count(*) FROM facts_@ l JOIN (SELECT t"
                  + some
                  + ") r USING (t) WHERE l.id <= "
                  + n);
      case WINDOW ->
          expect(n, "SELECT max(r) FROM (SELECT rank() OVER (ORDER BY t) AS r" + some + ") s");
      case GROUPS ->
          expect(n, "SELECT sum(c) FROM (SELECT count(*) AS c, max(t)" + some + " GROUP BY k) s");
      case STRING_AGG -> expect(320L * n, "SELECT length(string_agg(repeat(t, 10), ''))" + some);
      case ARRAY_AGG -> expect(n, "SELECT cardinality(array_agg(t)::text::text[])" + some);
      case JSON_AGG ->
          expect(n, "SELECT jsonb_array_length(jsonb_agg(jsonb_build_object('t', t)))" + some);
      case DOUBLING -> {
        int rounds = random.nextInt(10, 31);
        expect(
            1L << rounds,
            "WITH RECURSIVE r(n, p) AS (SELECT 0, ARRAY[k] FROM facts_@ WHERE id = 1 UNION ALL"
                + (" SELECT n + 1, p || p FROM r WHERE n < " + rounds + ")")
                + " SELECT max(cardinality(p)) FROM r");
      }
      case WIDE_SORT -> {
        int copies = upTo(30_000);
        expect(
            32L * copies,
            "SELECT length(w) FROM (SELECT repeat(t, %d) AS w FROM facts_@ WHERE id <= 100 ORDER BY 1 OFFSET 99) s"
                .formatted(copies));
      }
      case SPLIT ->
          expect(
              32L * n,
              "SELECT cardinality(string_to_array(repeat(t, %d), NULL)) FROM facts_@ WHERE id = 1"
                  .formatted(n));
      case WITHOUT_TABLE ->
          expect(n, "SELECT count(DISTINCT md5(g::text)) FROM generate_series(1, " + n + ") g");
      case LARGE_RESULT -> assertThat(drain("SELECT t" + some)).isEqualTo(32L * n);
      case LARGE_VALUE_OUT -> {
        int copies = upTo(MAX_VALUE_BYTES / 32);
        assertThat(drain("SELECT repeat(t, " + copies + ") FROM facts_@ WHERE id = 1"))
            .isEqualTo(32L * copies);
      }
      case LARGE_TEXT_IN -> store("t", "?", "", "x", "");
      case LARGE_JSON_IN -> store("j", "?::jsonb", "[", "{\"a\": [1, 2]}, ", "0]");
      case LARGE_TRANSACTION -> inBatches(upTo(MAX_WRITTEN_ROWS));
      case LARGE_RETURNING -> {
        int rows = upTo(MAX_WRITTEN_ROWS);
        long first = ids.getAndAdd(rows);
        assertThat(drain(insertion(first, rows) + " RETURNING note")).isEqualTo(32L * rows);
        remove(first, rows);
      }
      case COPY_IN -> copyIn(upTo(MAX_WRITTEN_ROWS));
      case COSTLY -> runCostly(CostlyStatements.next(random, "facts_" + side));
    }
  }

  /** It may be too deep, too slow or bad in its values, but must be answered. */
  private void runCostly(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute("SET statement_timeout = '2s'");
      connection.setNetworkTimeout(Runnable::run, HUNG_MILLIS);
      try {
        statement.execute(sql);
      } catch (SQLException e) {
        if (!String.valueOf(e.getSQLState()).matches("22...|54001|57014")) {
          throw new SQLException(e.getMessage() + "\nin " + sql, e.getSQLState(), e);
        }
      } finally {
        if (!connection.isClosed()) {
          connection.setNetworkTimeout(Runnable::run, 0);
          statement.execute("RESET statement_timeout");
        }
      }
    }
  }

  /** Each order of magnitude, down to a thousandth of the most, is as likely as the next. */
  private int upTo(int most) {
    return (int) (most / Math.pow(1_000, random.nextDouble()));
  }

  private void store(String column, String parameter, String start, String repeated, String end)
      throws SQLException {
    int bytes = upTo(MAX_VALUE_BYTES);
    ROOM.acquireUninterruptibly(bytes);
    try {
      store(column, parameter, start + repeated.repeat(bytes / repeated.length()) + end);
    } finally {
      ROOM.release(bytes);
    }
  }

  private void store(String column, String parameter, String value) throws SQLException {
    long id = ids.getAndIncrement();
    try (PreparedStatement insert =
        connection.prepareStatement(
            "INSERT INTO documents_%s (id, %s) VALUES (%d, %s)"
                .formatted(side, column, id, parameter))) {
      insert.setString(1, value);
      insert.execute();
    }
    expect(value.length(), "SELECT length(" + column + "::text) FROM documents_@ WHERE id = " + id);
    assertThat(update("DELETE FROM documents_@ WHERE id = " + id)).isEqualTo(1);
  }

  private void inBatches(int rows) throws SQLException {
    long first = ids.getAndAdd(rows);
    update("BEGIN");
    try {
      for (int done = 0; done < rows; done += ROWS_PER_STATEMENT) {
        update(insertion(first + done, Math.min(ROWS_PER_STATEMENT, rows - done)));
      }
      update("COMMIT");
    } catch (SQLException refused) {
      update("ROLLBACK");
      expect(0, "SELECT count(*)" + entries(first, rows));
      throw refused;
    }
    remove(first, rows);
  }

  private void copyIn(int rows) throws SQLException, IOException {
    long first = ids.getAndAdd(rows);
    StringBuilder lines = new StringBuilder();
    for (int row = 0; row < rows; row++) {
      lines.append(first + row).append("\ta line that was loaded\n");
    }
    connection
        .unwrap(PGConnection.class)
        .getCopyAPI()
        .copyIn("COPY entries_" + side + " FROM STDIN", new StringReader(lines.toString()));
    remove(first, rows);
  }

  private static String insertion(long first, int rows) {
    return "INSERT INTO entries_@ SELECT %d::bigint + id - 1, t FROM facts_@ WHERE id <= %d"
        .formatted(first, rows);
  }

  private static String entries(long first, int rows) {
    return " FROM entries_@ WHERE id BETWEEN " + first + " AND " + (first + rows - 1);
  }

  private void remove(long first, int rows) throws SQLException {
    assertThat(update("DELETE" + entries(first, rows))).isEqualTo(rows);
  }

  private int update(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      return statement.executeUpdate(sql.replace("@", side));
    }
  }

  private void expect(long answer, String sql) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(sql.replace("@", side))) {
      assertThat(rows.next()).as(sql).isTrue();
      assertThat(rows.getLong(1)).as(sql).isEqualTo(answer);
    }
  }

  /** The length of all the values in the first column. */
  private long drain(String sql) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(sql.replace("@", side))) {
      long length = 0;
      while (rows.next()) {
        length += rows.getString(1).length();
      }
      return length;
    }
  }
}
