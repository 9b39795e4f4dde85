package turntable.bench.faults.history;

import java.util.Locale;

/**
 * The workload's tables. Under each key is a trail of the ids of the writes that touched it, with
 * their count and the total of their amounts.
 */
public enum Ledger {
  ACCOUNTS(true, 1),
  SAVINGS(true, 1),
  PAYOUTS(true, 1),
  TALLIES(false, 1),
  ENTRIES(false, 1),
  /** Each key is read and then written under one kind of lock on another table. */
  GUARDED(true, 1),
  /** Is replaced and rewritten while in use. */
  REBUILT(false, 1),
  /** Has a serial column. */
  ORDERS(false, 1),
  /** Points to the order of the same write. */
  LINES(false, 1),
  /** A key has so many rows that each write of it goes to files. */
  BATCHES(false, 5_000);

  /** A prefilled table starts with an empty trail under each key below this. */
  public static final int PREFILLED_KEYS = 20_000;

  private final boolean prefilled;
  private final int rowsPerKey;

  Ledger(boolean prefilled, int rowsPerKey) {
    this.prefilled = prefilled;
    this.rowsPerKey = rowsPerKey;
  }

  public boolean prefilled() {
    return prefilled;
  }

  public int rowsPerKey() {
    return rowsPerKey;
  }

  /** Columns that it has beside those of every ledger, each after a comma. */
  public String extraColumns() {
    return this == ORDERS ? ", number bigserial" : this == LINES ? ", number bigint" : "";
  }

  public String table() {
    return name().toLowerCase(Locale.ROOT);
  }
}
