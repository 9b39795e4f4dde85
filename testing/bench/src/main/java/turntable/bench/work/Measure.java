package turntable.bench.work;

import static turntable.bench.data.LedgerTable.NULL;

import java.math.BigDecimal;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;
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
  }

  void add(Totals totals, Row row) {
    long cents = row.cents();
    long value =
        switch (this) {
          case VOLUME, LARGEST -> cents;
          case MEAN_FEE, FEES, TAKE_RATE -> row.fee();
          case MEAN_QTY -> row.qty();
          case PAIRS -> Grouping.divide(row.qty(), 2);
          case PAID -> row.status() == Condition.PAID_STATUS ? cents : 0;
        };
    totals.rows++;
    totals.balance += row.openingBalance();
    totals.cents += cents;
    totals.largest = Math.max(totals.largest, cents);
    if (value != NULL) {
      totals.values++;
      totals.sum += value;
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
