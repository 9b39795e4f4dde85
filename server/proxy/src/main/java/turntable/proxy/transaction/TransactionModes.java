package turntable.proxy.transaction;

import java.util.function.Supplier;
import turntable.proxy.dispatch.Transaction;
import turntable.proxy.settings.Values;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/** What SET TRANSACTION sets, and until when it may. */
public final class TransactionModes {
  private final TransactionState transaction;
  private String isolation = "";
  private boolean readOnly;
  private boolean deferrable;
  private boolean queried;

  TransactionModes(TransactionState transaction) {
    this.transaction = transaction;
  }

  void begin(Values defaults) {
    isolation = defaults.defaultIsolation();
    readOnly = defaults.defaultReadOnly();
    deferrable = defaults.defaultDeferrable();
  }

  void end() {
    queried = false;
  }

  /** For the end of a subtransaction, which may make the transaction writable again. */
  void restoreReadOnly(boolean earlier) {
    readOnly = earlier;
  }

  public String isolation() {
    return isolation;
  }

  public void noteQueried() {
    queried = true;
  }

  boolean hasQueried() {
    return queried;
  }

  public boolean deferrable() {
    return deferrable;
  }

  public boolean readOnly() {
    return readOnly || transaction.past().isWanted();
  }

  public boolean repeatable() {
    return isolation.equals("repeatable read") || isolation.equals("serializable");
  }

  public void setIsolation(String level) {
    if (!level.equals(isolation)) {
      requireModesOpen("SET TRANSACTION ISOLATION LEVEL must be called");
      Transaction.Isolation wanted = isolationOf(level);
      isolation = level;
      Transaction work = transaction.workIfBegun();
      if (work != null) {
        work.setIsolation(wanted);
      }
    }
  }

  public void setReadOnly(boolean value) {
    if (readOnly && !value) {
      requireModesOpen("transaction read-write mode must be set");
    }
    readOnly = value;
  }

  /** Every snapshot is safe for a read-only transaction, so it is merely shown. */
  public void setDeferrable(boolean value) {
    requireModesOpen("SET TRANSACTION [NOT] DEFERRABLE must be called");
    deferrable = value;
  }

  /** For dropping temporary objects, which even a read-only transaction may do. */
  public <T> T evenIfReadOnly(Supplier<T> change) {
    boolean was = readOnly;
    readOnly = false;
    try {
      return change.get();
    } finally {
      readOnly = was;
    }
  }

  public void requireWritable(String command) {
    if (transaction.past().isEntered()) {
      transaction.past().requireAbsent("execute " + command);
    }
    if (readOnly) {
      throw new SqlException(
          SqlState.READ_ONLY_SQL_TRANSACTION,
          "cannot execute " + command + " in a read-only transaction");
    }
  }

  Transaction.Isolation isolationOfWork() {
    return isolationOf(isolation);
  }

  private static Transaction.Isolation isolationOf(String level) {
    return switch (level) {
      case "serializable" -> Transaction.Isolation.SERIALIZABLE;
      case "repeatable read" -> Transaction.Isolation.REPEATABLE_READ;
      default -> Transaction.Isolation.READ_COMMITTED;
    };
  }

  public boolean areFixed() {
    return queried || !transaction.savepoints().isEmpty();
  }

  private void requireModesOpen(String rule) {
    if (areFixed()) {
      throw new SqlException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          rule + (queried ? " before any query" : " outside any subtransaction"));
    }
  }
}
