package turntable.bench.work;

import static turntable.bench.data.LedgerTable.NULL;

import java.util.function.Predicate;
import turntable.bench.data.LedgerTable;
import turntable.bench.data.LedgerTable.Row;

/** The rows of its range that a dashboard keeps. */
enum Condition {
  ALL("", 1, _ -> true),
  PRICED(" AND t.fee IS NOT NULL", Row.UNPRICED_PERIOD, row -> row.fee() != NULL),
  NOT_FAILED(
      " AND t.status <> 'failed'",
      Row.STATUS_PERIOD,
      row -> row.status() != NULL && row.status() != LedgerTable.STATUSES.indexOf("failed")),
  LARGE(" AND t.amount >= 100", Row.CENTS_PERIOD, row -> row.cents() >= 10_000),
  NOT_RETURNED(
      " AND (t.qty > 0 OR t.qty IS NULL)",
      Row.QTY_PERIOD,
      row -> row.qty() == NULL || row.qty() > 0);

  final String sql;

  /** Zero for a row that is kept. */
  @SuppressWarnings("ImmutableEnumChecker") // It is never changed.
  final Cycle leftOut;

  Condition(String sql, int period, Predicate<Row> keeps) {
    this.sql = sql;
    leftOut = new Cycle(period, row -> keeps.test(row) ? 0 : Tally.LEFT_OUT);
  }
}
