package turntable.bench.payment;

import static turntable.bench.check.WrongAnswer.expect;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.OffsetDateTime;
import java.util.Objects;
import turntable.bench.check.Audit;

/**
 * What the triggers must have recorded: each account's changes in their order, stamped with the
 * times of their payments. It keeps a digest for each account in place of the rows.
 */
final class History {
  private final long[] digests = new long[PaymentTables.ACCOUNTS];

  void add(int account, long before, long after, OffsetDateTime at) {
    for (long part : new long[] {before, after, at.toEpochSecond(), at.getNano()}) {
      digests[account] = Long.rotateLeft((digests[account] + part) * 0x9E3779B97F4A7C15L, 29);
    }
  }

  /** Compares it with the table's rows after {@code lastId}. */
  void verify(Statement statement, String schema, long lastId) throws SQLException {
    History stored = new History();
    for (long before = -1, last = lastId; before < last; ) {
      before = last;
      ResultSet rows =
          Audit.query(
              statement,
              """
              SELECT id, account, cents_before, cents_after, changed_at
              FROM %s.history WHERE id > %s ORDER BY id LIMIT 50000
              """
                  .formatted(schema, last));
      while (rows.next()) {
        last = rows.getLong(1);
        OffsetDateTime at = rows.getObject(5, OffsetDateTime.class);
        stored.add(
            rows.getInt(2),
            rows.getLong(3),
            rows.getLong(4),
            Objects.requireNonNullElse(at, OffsetDateTime.MIN));
      }
    }
    for (int account = 0; account < digests.length; account++) {
      int id = account;
      expect(
          true,
          digests[id] == stored.digests[id],
          () -> "the history of account " + id + " is right");
    }
  }
}
