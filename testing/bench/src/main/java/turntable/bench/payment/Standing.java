package turntable.bench.payment;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.OffsetDateTime;
import org.jspecify.annotations.Nullable;
import turntable.bench.check.Audit;

/** What the tables hold while no payment is under way. */
record Standing(
    long[] balances,
    @Nullable OffsetDateTime[] stamps,
    long keys,
    long entries,
    long lastEntry,
    long lastHistory) {
  static Standing read(Connection connection, String schema) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      long[] balances = new long[PaymentTables.ACCOUNTS];
      @Nullable OffsetDateTime[] stamps = new OffsetDateTime[PaymentTables.ACCOUNTS];
      ResultSet accounts =
          Audit.query(statement, "SELECT id, cents, changed_at FROM " + schema + ".accounts");
      while (accounts.next()) {
        balances[accounts.getInt(1)] += accounts.getLong(2);
        stamps[accounts.getInt(1)] = accounts.getObject(3, OffsetDateTime.class);
      }
      ResultSet totals =
          Audit.query(
              statement,
              "SELECT (SELECT count(*) FROM %1$s.payments), count(*), coalesce(max(id), 0), (SELECT coalesce(max(id), 0) FROM %1$s.history) FROM %1$s.entries"
                  .formatted(schema));
      totals.next();
      return new Standing(
          balances,
          stamps,
          totals.getLong(1),
          totals.getLong(2),
          totals.getLong(3),
          totals.getLong(4));
    }
  }
}
