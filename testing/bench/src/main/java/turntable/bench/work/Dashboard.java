package turntable.bench.work;

import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import turntable.bench.check.Books;
import turntable.bench.check.Effect;
import turntable.bench.check.Expectation;
import turntable.bench.check.WrongAnswer;
import turntable.bench.client.Client;
import turntable.bench.data.LedgerTable;

/**
 * A grouped aggregate over a range of loaded rows. It totals the balances too, so it has to see
 * every write.
 */
record Dashboard(Books books, LedgerTable joined, Shape shape, long first, long last)
    implements Operation {
  private static final long LEFT_OUT = Long.MIN_VALUE;

  record Shape(Grouping grouping, Measure measure, Condition condition, boolean descending) {
    static Shape random(RandomGenerator random, boolean joins) {
      List<Grouping> groupings =
          Arrays.stream(Grouping.values()).filter(grouping -> grouping.joins() == joins).toList();
      return new Shape(
          groupings.get(random.nextInt(groupings.size())),
          Measure.values()[random.nextInt(Measure.values().length)],
          Condition.values()[random.nextInt(Condition.values().length)],
          random.nextBoolean());
    }
  }

  @Override
  public Kind kind() {
    return Kind.DASHBOARD;
  }

  @Override
  public LedgerTable table() {
    return books.table();
  }

  String sql(String moreTables) {
    return "SELECT "
        + shape.grouping().sql
        + " AS bucket, count(*), "
        + shape.measure().sql
        + " AS measure, sum(t.rev), sum(t.balance) FROM "
        + table().qualifiedName()
        + " t"
        + (shape.grouping().joins() ? " JOIN " + joined.qualifiedName() + " o ON o.id = t.ref" : "")
        + moreTables
        + " WHERE t.id BETWEEN ? AND ?"
        + shape.condition().sql
        + " GROUP BY 1 ORDER BY 1"
        + (shape.descending() ? " DESC" : "");
  }

  @Override
  public void run(Client client, Runnable answered) throws SQLException {
    run(client, sql(""), answered);
  }

  void run(Client client, String sql, Runnable answered) throws SQLException {
    try (PreparedStatement statement = client.prepare(sql, first, last);
        Books.Read read = books.read();
        ResultSet rows = statement.executeQuery()) {
      answered.run();
      verify(
          rows,
          read,
          client.zone(),
          () -> sql + " from " + first + " to " + last + " in " + client.zone());
    }
  }

  private void verify(ResultSet rows, Books.Read read, ZoneId zone, Supplier<String> what)
      throws SQLException {
    LedgerTable table = table();
    LongUnaryOperator grouping = shape.grouping().of(table, joined, zone);
    LongUnaryOperator groupOf =
        id -> shape.condition().keeps(table, id) ? grouping.applyAsLong(id) : LEFT_OUT;
    Map<Long, Expectation> written = read.expectations(first, last, groupOf);
    Map<Long, Measure.Totals> groups = new HashMap<>();
    for (long id = first; id <= last; id++) {
      long group = groupOf.applyAsLong(id);
      if (group != LEFT_OUT) {
        shape.measure().add(groups.computeIfAbsent(group, _ -> new Measure.Totals()), table, id);
      }
    }
    Comparator<Long> order =
        shape.descending() ? Comparator.reverseOrder() : Comparator.naturalOrder();
    for (long group : groups.keySet().stream().sorted(order).toList()) {
      Measure.Totals totals = requireNonNull(groups.get(group));
      WrongAnswer.expect(
          group, rows.next() ? Long.valueOf(shape.grouping().read(rows, zone)) : null, what);
      WrongAnswer.expect(plain(shape.measure().result(totals)), plain(rows.getBigDecimal(3)), what);
      written
          .getOrDefault(group, new Expectation())
          .verify(
              new Effect(
                  rows.getLong(2) - totals.rows, rows.getLong(4), rows.getLong(5) - totals.balance),
              what);
    }
    WrongAnswer.expect(false, rows.next(), () -> "more groups in " + what.get());
  }

  private static @Nullable BigDecimal plain(@Nullable BigDecimal value) {
    return value == null ? null : value.stripTrailingZeros();
  }
}
