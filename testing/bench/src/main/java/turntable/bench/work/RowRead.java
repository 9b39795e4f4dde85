package turntable.bench.work;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.ZoneId;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.bench.check.Books;
import turntable.bench.check.Effect;
import turntable.bench.check.Expectation;
import turntable.bench.check.WrongAnswer;
import turntable.bench.client.Client;
import turntable.bench.client.DriverRows;
import turntable.bench.client.Rows;
import turntable.bench.data.Field;
import turntable.bench.data.LedgerTable;

/** One row or a range of ids, with every column, found by the column {@code by}. */
record RowRead(Books books, Field by, long first, long last, boolean inTransaction)
    implements Query {
  @Override
  public Kind kind() {
    return Kind.READ;
  }

  @Override
  public LedgerTable table() {
    return books.table();
  }

  @Override
  public void run(Client client, Observer observer) throws SQLException {
    try (PreparedStatement statement = client.prepare(sql(), values());
        Books.Read read = books.read();
        ResultSet rows =
            inTransaction
                ? client.inTransaction(statement::executeQuery)
                : statement.executeQuery()) {
      observer.answered();
      check(new DriverRows(rows), read, client.zone(), observer);
    }
  }

  private boolean isRange() {
    return by == Field.ID && first != last;
  }

  @Override
  public String sql() {
    return "SELECT * FROM "
        + table().qualifiedName()
        + " WHERE "
        + by.column()
        + (isRange()
            ? " BETWEEN ? AND ? ORDER BY id"
            : first == last ? " = ?" : " = ? ORDER BY booked_at");
  }

  private @Nullable Object[] values() {
    return isRange()
        ? new Object[] {first, last}
        : new @Nullable Object[] {table().value(by, first)};
  }

  @Override
  public long @Nullable [] plainValues() {
    if (inTransaction || by != Field.ID) {
      return null;
    }
    return isRange() ? new long[] {first, last} : new long[] {first};
  }

  @Override
  public void check(Rows rows, Books.Read read, ZoneId zone, Observer observer)
      throws SQLException {
    Long2ObjectMap<Expectation> written = read.expectations(first, last);
    Expectation untouched = new Expectation();
    List<Field> fields = table().layout().fields();
    Set<Long> sweeps = new HashSet<>();
    boolean more = rows.next();
    for (long next = first; next <= last; next++) {
      long id = next;
      Supplier<String> what = () -> table().name() + " row " + id;
      long loaded = id <= table().rows() ? 1 : 0;
      Effect seen = new Effect(-loaded, 0, 0);
      if (more && rows.getLong(1) == id) {
        for (int i = 1; i < fields.size(); i++) {
          WrongAnswer.expect(
              table().value(fields.get(i), id), fields.get(i).read(rows, i + 1), what);
        }
        seen =
            new Effect(
                1 - loaded,
                rows.getLong(fields.size() + 2),
                rows.getLong(fields.size() + 1) - table().openingBalance(id));
        if (loaded == 1) {
          sweeps.add(rows.getLong(fields.size() + 3));
        }
        more = rows.next();
      }
      written.getOrDefault(id, untouched).verify(seen, what);
    }
    WrongAnswer.expect(
        false,
        more,
        () -> table().name() + " rows out of order or outside " + first + " to " + last);
    WrongAnswer.expect(
        true,
        sweeps.size() <= 1,
        () -> table().name() + " rows from one snapshot, with sweeps " + sweeps);
    sweeps.forEach(read::verifySweeps);
  }
}
