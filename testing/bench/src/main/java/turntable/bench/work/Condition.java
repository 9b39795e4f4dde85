package turntable.bench.work;

import static turntable.bench.data.LedgerTable.NULL;

import turntable.bench.data.LedgerTable;
import turntable.bench.data.LedgerTable.Row;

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

  boolean keeps(Row row) {
    return switch (this) {
      case ALL -> true;
      case PRICED -> row.fee() != NULL;
      case NOT_FAILED -> row.status() != NULL && row.status() != FAILED_STATUS;
      case LARGE -> row.cents() >= 10_000;
      case NOT_RETURNED -> row.qty() == NULL || row.qty() > 0;
    };
  }
}
