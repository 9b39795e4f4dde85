package turntable.bench.work;

import static turntable.bench.data.LedgerTable.NULL;

import java.math.BigDecimal;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;
import turntable.bench.data.LedgerTable;
import turntable.bench.data.LedgerTable.Row;

/** What a dashboard computes for each group. */
enum Measure {
  VOLUME("sum(t.amount)"),
  LARGEST("max(t.amount)"),
  MEAN_FEE("round(avg(t.fee), 4)"),
  FEES("sum(coalesce(t.fee, 0))"),
  MEAN_QTY("sum(t.qty) / nullif(count(t.qty), 0)"),
  PAIRS("sum(t.qty / 2)"),
  PAID("sum(CASE WHEN t.status = 'paid' THEN t.amount ELSE 0 END)"),
  TAKE_RATE("round(sum(t.fee) / nullif(sum(t.amount), 0), 6)");

  private static final Cycle IS_PRICED =
      new Cycle(Row.UNPRICED_PERIOD, row -> row.fee() == NULL ? 0 : 1);
  private static final Cycle HAS_QTY = new Cycle(Row.QTY_PERIOD, row -> row.qty() == NULL ? 0 : 1);
  private static final Cycle QTY =
      new Cycle(Row.QTY_PERIOD, row -> row.qty() == NULL ? 0 : (int) row.qty());
  private static final Cycle IS_PAID =
      new Cycle(
          Row.STATUS_PERIOD, row -> row.status() == LedgerTable.STATUSES.indexOf("paid") ? 1 : 0);

  final String sql;

  Measure(String sql) {
    this.sql = sql;
  }

  /** One group's running totals. */
  static final class Totals {
    long rows;
    long balance;
    private long cents;
    private long largest = Long.MIN_VALUE;
    private long values;
    private long sum;

    /** {@code times} is 0 for a NULL, and else 1. */
    private void add(int times, long value) {
      values += times;
      sum += times * value;
    }
  }

  void add(Totals totals, Row row) {
    totals.rows++;
    totals.balance += row.openingBalance();
    switch (this) {
      case VOLUME -> totals.add(1, row.cents());
      case LARGEST -> {
        totals.values++;
        totals.largest = Math.max(totals.largest, row.cents());
      }
      case MEAN_FEE, FEES -> totals.add(IS_PRICED.at(row.noise()), row.feeIfPriced());
      case MEAN_QTY -> totals.add(HAS_QTY.at(row.noise()), QTY.at(row.noise()));
      case PAIRS -> totals.add(HAS_QTY.at(row.noise()), QTY.at(row.noise()) / 2);
      case PAID -> totals.add(1, IS_PAID.at(row.noise()) * row.cents());
      case TAKE_RATE -> {
        totals.add(IS_PRICED.at(row.noise()), row.feeIfPriced());
        totals.cents += row.cents();
      }
    }
  }

  @Nullable BigDecimal result(Totals totals) {
    if (totals.values == 0) {
      return this == FEES ? BigDecimal.ZERO : null;
    }
    return switch (this) {
      case VOLUME, PAID -> BigDecimal.valueOf(totals.sum, 2);
      case LARGEST -> BigDecimal.valueOf(totals.largest, 2);
      case MEAN_FEE ->
          BigDecimal.valueOf(totals.sum, 4)
              .divide(BigDecimal.valueOf(totals.values), 4, RoundingMode.HALF_UP);
      case FEES -> BigDecimal.valueOf(totals.sum, 4);
      case MEAN_QTY -> BigDecimal.valueOf(totals.sum / totals.values);
      case PAIRS -> BigDecimal.valueOf(totals.sum);
      case TAKE_RATE ->
          totals.cents == 0
              ? null
              : BigDecimal.valueOf(totals.sum, 4)
                  .divide(BigDecimal.valueOf(totals.cents, 2), 6, RoundingMode.HALF_UP);
    };
  }
}
