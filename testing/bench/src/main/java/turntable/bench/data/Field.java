package turntable.bench.data;

import java.sql.SQLException;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import turntable.bench.client.Rows;

/** The columns that never change once a row exists. */
public enum Field {
  ID,
  REF,
  AMOUNT,
  FEE,
  QTY,
  STATUS,
  BOOKED_AT,
  MEMO,
  RISK,
  SETTLED,
  DUE_ON,
  BATCH,
  /** An idempotency key, in no order. Only indexed tables have it and the next. */
  TOKEN,
  CUSTOMER;

  public String column() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Reads the column in the form that {@link LedgerTable#value} gives. */
  public @Nullable Object read(Rows row, int index) throws SQLException {
    if (row.isNull(index)) {
      return null;
    }
    return switch (this) {
      case ID, REF, QTY, BATCH, CUSTOMER -> row.getLong(index);
      case AMOUNT, FEE -> row.getBigDecimal(index);
      case STATUS, MEMO, TOKEN -> row.getString(index);
      case BOOKED_AT -> row.getTime(index);
      case RISK -> row.getDouble(index);
      case SETTLED -> row.getBoolean(index);
      case DUE_ON -> row.getDate(index);
    };
  }
}
