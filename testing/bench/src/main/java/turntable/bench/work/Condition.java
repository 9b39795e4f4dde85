package turntable.bench.work;

import static turntable.bench.data.LedgerTable.NULL;

import turntable.bench.data.LedgerTable;

/** The rows of its range that a dashboard keeps. */
enum Condition {
  ALL(""),
  PRICED(" AND t.fee IS NOT NULL"),
  NOT_FAILED(" AND t.status <> 'failed'"),
  LARGE(" AND t.amount >= 100"),
  NOT_RETURNED(" AND (t.qty > 0 OR t.qty IS NULL)");

  static final long PAID_STATUS = LedgerTable.STATUSES.indexOf("paid");
  private static final long FAILED_STATUS = LedgerTable.STATUSES.indexOf("failed");

  final String sql;

  Condition(String sql) {
    this.sql = sql;
  }

  boolean keeps(LedgerTable table, long id) {
    return switch (this) {
      case ALL -> true;
      case PRICED -> table.fee(id) != NULL;
      case NOT_FAILED -> table.status(id) != NULL && table.status(id) != FAILED_STATUS;
      case LARGE -> table.cents(id) >= 10_000;
      case NOT_RETURNED -> table.qty(id) == NULL || table.qty(id) > 0;
    };
  }
}
