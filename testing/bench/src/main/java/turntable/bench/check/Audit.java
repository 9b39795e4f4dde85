package turntable.bench.check;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;
import turntable.bench.data.LedgerTable;
import turntable.client.Endpoint;

/** Reads a whole table at rest: every changed row, and the count and balance of all the others. */
public final class Audit {
  private static final int ATTEMPTS = 20;

  private Audit() {}

  /** Throws WrongAnswer if a write was lost or doubled. */
  public static void verify(Connection connection, Books books) throws SQLException {
    LedgerTable table = books.table();
    try (Books.Read read = books.read();
        Statement statement = connection.createStatement()) {
      Map<Long, Effect> changed = changedRows(statement, table);
      Map<Long, Expectation> expected = read.expectations(1, Long.MAX_VALUE);
      changed.keySet().forEach(id -> expected.putIfAbsent(id, new Expectation()));
      expected.forEach((id, expectation) ->
          expectation.verify(
              changed.getOrDefault(id, Effect.NONE),
              () -> "audit of " + table.name() + " row " + id));
      Effect opening =
          new Effect(
              table.rows(),
              0,
              LongStream.rangeClosed(1, table.rows()).map(table::openingBalance).sum());
      try (ResultSet totals =
          query(
              statement, "SELECT count(*), sum(rev), sum(balance) FROM " + table.qualifiedName())) {
        totals.next();
        WrongAnswer.expect(
            changed.values().stream().reduce(opening, Effect::plus),
            new Effect(totals.getLong(1), totals.getLong(2), totals.getLong(3)),
            () -> "audit of " + table.name());
      }
    }
  }

  /** Starts the books from what earlier runs left in the table. */
  public static void adopt(Connection connection, Books books) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      changedRows(statement, books.table())
          .forEach((id, effect) -> books.write(id, effect).acknowledged());
      try (ResultSet sweeps =
          query(
              statement, "SELECT swept FROM " + books.table().qualifiedName() + " WHERE id = 1")) {
        sweeps.next();
        books.sweepsSent(sweeps.getLong(1));
        books.sweepsSeen(sweeps.getLong(1));
      }
    }
  }

  /** One refusal, in a cluster that has a fault somewhere, must not cost the whole run's result. */
  public static ResultSet query(Statement statement, String sql) throws SQLException {
    for (int attempt = 1; ; attempt++) {
      try {
        return statement.executeQuery(sql);
      } catch (SQLException e) {
        if (!Endpoint.isRefusal(e) || attempt == ATTEMPTS) {
          throw e;
        }
      }
    }
  }

  private static Map<Long, Effect> changedRows(Statement statement, LedgerTable table)
      throws SQLException {
    Map<Long, Effect> changed = new HashMap<>();
    try (ResultSet rows =
        query(
            statement,
            "SELECT id, rev, balance FROM "
                + table.qualifiedName()
                + " WHERE rev > 0 OR id > "
                + table.rows())) {
      while (rows.next()) {
        long id = rows.getLong(1);
        changed.merge(
            id,
            new Effect(
                id > table.rows() ? 1 : 0,
                rows.getLong(2),
                rows.getLong(3) - table.openingBalance(id)),
            Effect::plus);
      }
    }
    return changed;
  }
}
