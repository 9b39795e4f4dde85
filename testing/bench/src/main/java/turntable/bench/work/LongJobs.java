package turntable.bench.work;

import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import turntable.bench.check.Books;
import turntable.bench.check.WrongAnswer;
import turntable.bench.client.Client;
import turntable.bench.data.LedgerTable;

/**
 * The jobs that always run. Each does real work on a whole table, and sleeps inside its statement
 * so that it spans flips.
 */
final class LongJobs {
  private LongJobs() {}

  private static String pause(int seconds) {
    return "(SELECT count(*) FROM pg_sleep(" + seconds + ")) pause";
  }

  record Report(Books books, int seconds) implements Operation {
    @Override
    public Kind kind() {
      return Kind.JOB;
    }

    @Override
    public LedgerTable table() {
      return books.table();
    }

    @Override
    public void run(Client client, Observer observer) throws SQLException {
      Dashboard whole =
          new Dashboard(
              books,
              table(),
              new Dashboard.Shape(Grouping.STATUS, Measure.TAKE_RATE, Condition.ALL, false),
              1,
              table().rows());
      whole.run(client, whole.sql(" CROSS JOIN " + pause(seconds)), observer);
    }
  }

  /** Rewrites every loaded row, including those that short writes change meanwhile. */
  record Sweep(Books books, int seconds) implements Operation {
    @Override
    public Kind kind() {
      return Kind.JOB;
    }

    @Override
    public LedgerTable table() {
      return books.table();
    }

    @Override
    public void run(Client client, Observer observer) throws SQLException {
      String name = table().qualifiedName();
      long before = sweeps(client);
      try (PreparedStatement update =
          client.prepare(
              "UPDATE " + name + " SET swept = swept + 1 FROM " + pause(seconds) + " WHERE id <= ?",
              table().rows())) {
        books.sweepsSent(1);
        WrongAnswer.expect(
            table().rows(), update.executeLargeUpdate(), () -> "rows swept in " + name);
      }
      observer.answered();
      books.sweepsSeen(before + 1);
      WrongAnswer.expect(before + 1, sweeps(client), () -> "sweeps of " + name);
    }

    private long sweeps(Client client) throws SQLException {
      try (PreparedStatement query =
              client.prepare(
                  "SELECT min(swept), max(swept) FROM "
                      + table().qualifiedName()
                      + " WHERE id <= ?",
                  table().rows());
          Books.Read read = books.read();
          ResultSet range = query.executeQuery()) {
        range.next();
        WrongAnswer.expect(
            range.getLong(1), range.getLong(2), () -> "a sweep of part of " + table().name());
        read.verifySweeps(range.getLong(1));
        return range.getLong(1);
      }
    }
  }
}
