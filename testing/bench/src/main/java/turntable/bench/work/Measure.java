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

  private static final long BELOW_ANY_CENTS = Integer.MIN_VALUE;
  private static final Cycle IS_PRICED =
      new Cycle(Row.UNPRICED_PERIOD, row -> row.fee() == NULL ? 0 : 1);
  private static final Cycle HAS_QTY = new Cycle(Row.QTY_PERIOD, row -> row.qty() == NULL ? 0 : 1);
  private static final Cycle QTY =
      new Cycle(Row.QTY_PERIOD, row -> row.qty() == NULL ? 0 : (int) row.qty());
  private static final Cycle PAIRS_IN_QTY =
      new Cycle(Row.QTY_PERIOD, row -> QTY.at(row.noise()) / 2);
  private static final Cycle IS_PAID =
      new Cycle(
          Row.STATUS_PERIOD, row -> row.status() == LedgerTable.STATUSES.indexOf("paid") ? 1 : 0);

  final String sql;

  Measure(String sql) {
    this.sql = sql;
  }

  /** Running totals, by slot. Only those that the measure needs are kept. */
  static final class Totals {
    private static final int SLOTS = Tally.LEFT_OUT + 1;

    final long[] rows = new long[SLOTS];
    final long[] balance = new long[SLOTS];
    private final long[] nulls = new long[SLOTS];
    private final long[] sum = new long[SLOTS];
    private final long[] cents = new long[SLOTS];
  }

  /** Each sum has a loop of its own, so that no row asks which is wanted. */
  void add(Totals totals, byte[] slots, int from, int[] noise, int count) {
    long[] rows = totals.rows;
    long[] balance = totals.balance;
    long[] nulls = totals.nulls;
    long[] sum = totals.sum;
    for (int i = 0; i < count; i++) {
      rows[slots[from + i]]++;
      balance[slots[from + i]] += new Row(noise[i]).openingBalance();
    }
    switch (this) {
      case VOLUME -> addCents(sum, slots, from, noise, count);
      case LARGEST -> {
        for (int i = 0; i < count; i++) {
          int slot = slots[from + i];
          sum[slot] = Math.max(sum[slot], new Row(noise[i]).cents() - BELOW_ANY_CENTS);
        }
      }
      case MEAN_FEE, FEES, TAKE_RATE -> {
        for (int i = 0; i < count; i++) {
          int priced = IS_PRICED.at(noise[i]);
          nulls[slots[from + i]] += 1 - priced;
          sum[slots[from + i]] += priced * new Row(noise[i]).feeIfPriced();
        }
      }
      case MEAN_QTY, PAIRS -> {
        Cycle value = this == PAIRS ? PAIRS_IN_QTY : QTY;
        for (int i = 0; i < count; i++) {
          nulls[slots[from + i]] += 1 - HAS_QTY.at(noise[i]);
          sum[slots[from + i]] += value.at(noise[i]);
        }
      }
      case PAID -> {
        for (int i = 0; i < count; i++) {
          sum[slots[from + i]] += IS_PAID.at(noise[i]) * new Row(noise[i]).cents();
        }
      }
    }
    if (this == TAKE_RATE) {
      addCents(totals.cents, slots, from, noise, count);
    }
  }

  private static void addCents(long[] sum, byte[] slots, int from, int[] noise, int count) {
    for (int i = 0; i < count; i++) {
      sum[slots[from + i]] += new Row(noise[i]).cents();
    }
  }

  @Nullable BigDecimal result(Totals totals, int slot) {
    long values = totals.rows[slot] - totals.nulls[slot];
    long sum = totals.sum[slot];
    long cents = totals.cents[slot];
    if (values == 0) {
      return this == FEES ? BigDecimal.ZERO : null;
    }
    return switch (this) {
      case VOLUME, PAID -> BigDecimal.valueOf(sum, 2);
      case LARGEST -> BigDecimal.valueOf(sum + BELOW_ANY_CENTS, 2);
      case MEAN_FEE ->
          BigDecimal.valueOf(sum, 4).divide(BigDecimal.valueOf(values), 4, RoundingMode.HALF_UP);
      case FEES -> BigDecimal.valueOf(sum, 4);
      case MEAN_QTY -> BigDecimal.valueOf(sum / values);
      case PAIRS -> BigDecimal.valueOf(sum);
      case TAKE_RATE ->
          cents == 0
              ? null
              : BigDecimal.valueOf(sum, 4)
                  .divide(BigDecimal.valueOf(cents, 2), 6, RoundingMode.HALF_UP);
    };
  }
}
