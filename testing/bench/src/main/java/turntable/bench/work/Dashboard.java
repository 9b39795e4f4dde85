package turntable.bench.work;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.math.BigDecimal;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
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

  /** Checking fewer costs less than waking another thread. */
  private static final long QUICKLY_CHECKED_ROWS = 10_000;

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
  public void run(Client client, Observer observer) throws SQLException {
    run(client, sql(""), observer);
  }

  void run(Client client, String sql, Observer observer) throws SQLException {
    try (PreparedStatement statement = client.prepare(sql, first, last);
        Books.Read read = books.read();
        ResultSet rows = statement.executeQuery()) {
      observer.answered();
      ZoneId zone = client.zone();
      List<Group> answer = new ArrayList<>();
      while (rows.next()) {
        answer.add(
            new Group(
                shape.grouping().read(rows, zone),
                rows.getBigDecimal(3),
                new Effect(rows.getLong(2), rows.getLong(4), rows.getLong(5))));
      }
      Grouping.WallClock clock = shape.grouping().clock(zone);
      // Taken now, since every write that is sent meanwhile would widen what is allowed.
      Map<Long, Expectation> written =
          read.expectations(first, last, id -> groupOf(id, table().row(id), clock));
      Runnable check =
          () ->
              verify(
                  answer,
                  clock,
                  written,
                  () -> sql + " from " + first + " to " + last + " in " + zone);
      if (last - first < QUICKLY_CHECKED_ROWS) {
        check.run();
      } else {
        observer.checkLater(check);
      }
    }
  }

  private long groupOf(long id, LedgerTable.Row row, Grouping.WallClock clock) {
    return shape.condition().keeps(row)
        ? shape.grouping().of(id, row, table(), joined, clock)
        : LEFT_OUT;
  }

  private record Group(long key, @Nullable BigDecimal measure, Effect totals) {}

  private void verify(
      List<Group> answer,
      Grouping.WallClock clock,
      Map<Long, Expectation> written,
      Supplier<String> what) {
    LedgerTable table = table();
    Long2ObjectMap<Measure.Totals> groups = new Long2ObjectOpenHashMap<>();
    for (long id = first; id <= last; id++) {
      LedgerTable.Row row = table.row(id);
      long group = groupOf(id, row, clock);
      if (group != LEFT_OUT) {
        shape.measure().add(groups.computeIfAbsent(group, (long _) -> new Measure.Totals()), row);
      }
    }
    Comparator<Long> order =
        shape.descending() ? Comparator.reverseOrder() : Comparator.naturalOrder();
    WrongAnswer.expect(
        groups.keySet().longStream().boxed().sorted(order).toList(),
        answer.stream().map(Group::key).toList(),
        what);
    for (Group group : answer) {
      Measure.Totals totals = groups.get(group.key());
      WrongAnswer.expect(plain(shape.measure().result(totals)), plain(group.measure()), what);
      written
          .getOrDefault(group.key(), new Expectation())
          .verify(group.totals().plus(new Effect(-totals.rows, 0, -totals.balance)), what);
    }
  }

  private static @Nullable BigDecimal plain(@Nullable BigDecimal value) {
    return value == null ? null : value.stripTrailingZeros();
  }
}
