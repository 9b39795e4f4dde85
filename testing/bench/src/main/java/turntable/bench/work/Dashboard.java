package turntable.bench.work;

import java.math.BigDecimal;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import turntable.bench.check.Books;
import turntable.bench.check.Effect;
import turntable.bench.check.WrongAnswer;
import turntable.bench.client.Client;
import turntable.bench.client.DriverRows;
import turntable.bench.client.Rows;
import turntable.bench.data.LedgerTable;

/**
 * A grouped aggregate over a range of loaded rows. It totals the balances too, so it has to see
 * every write.
 */
record Dashboard(Books books, LedgerTable joined, Shape shape, long first, long last)
    implements Query {
  /** Checking fewer costs less than waking another thread. */
  private static final long QUICKLY_CHECKED_ROWS = 30_000;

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

  @Override
  public String sql() {
    return sql("");
  }

  @Override
  public long[] plainValues() {
    return new long[] {first, last};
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
  public void run(Client client, Observer observer) throws SQLException {
    run(client, sql(), observer);
  }

  void run(Client client, String sql, Observer observer) throws SQLException {
    try (PreparedStatement statement = client.prepare(sql, first, last);
        Books.Read read = books.read();
        ResultSet rows = statement.executeQuery()) {
      observer.answered();
      check(new DriverRows(rows), read, client.zone(), observer);
    }
  }

  @Override
  public void check(Rows rows, Books.Read read, ZoneId zone, Observer observer)
      throws SQLException {
    List<Group> answer = new ArrayList<>();
    while (rows.next()) {
      answer.add(
          new Group(
              shape.grouping().read(rows, zone),
              rows.getBigDecimal(3),
              new Effect(rows.getLong(2), rows.getLong(4), rows.getLong(5))));
    }
    // Taken now, since every write that is sent meanwhile would widen what is allowed.
    Books.Writes writes = read.writes(first, last);
    Runnable check =
        () ->
            verify(
                answer,
                new Tally(this, zone, writes),
                () -> sql() + " from " + first + " to " + last + " in " + zone);
    if (last - first < QUICKLY_CHECKED_ROWS) {
      check.run();
    } else {
      observer.checkLater(check);
    }
  }

  private record Group(long key, @Nullable BigDecimal measure, Effect totals) {}

  private void verify(List<Group> answer, Tally tally, Supplier<String> what) {
    List<Long> keys = new ArrayList<>(answer.size());
    answer.forEach(group -> keys.add(group.key()));
    WrongAnswer.expect(tally.keys(), shape.descending() ? keys.reversed() : keys, what);
    for (Group group : answer) {
      WrongAnswer.expect(plain(tally.measure(group.key())), plain(group.measure()), what);
      tally
          .written(group.key())
          .verify(group.totals().plus(tally.loaded(group.key()).negated()), what);
    }
  }

  private static @Nullable BigDecimal plain(@Nullable BigDecimal value) {
    return value == null ? null : value.stripTrailingZeros();
  }
}
