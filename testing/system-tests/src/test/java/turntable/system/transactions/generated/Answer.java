package turntable.system.transactions.generated;

import org.postgresql.core.TransactionState;

/**
 * How a statement ended, and the state in which that left its session.
 *
 * @param text rows as {@code (1|a) (2|b)}, a count as {@code 2 rows}, or {@code error 40001}
 * @param message of the error, which is not compared
 */
record Answer(String text, TransactionState state, String message) {
  static final String REFUSED = "40001";
  static final String DEADLOCK = "40P01";
  static final String LOCK_NOT_AVAILABLE = "55P03";
  static final String ALREADY_FAILED = "25P02";
  static final String CHECK_VIOLATION = "23514";
  static final String UNIQUE_VIOLATION = "23505";
  static final String IN_USE = "55006";
  static final String CANCELLED = "57014";

  boolean isError() {
    return text.startsWith("error ");
  }

  boolean isError(String sqlState) {
    return text.equals("error " + sqlState);
  }

  /** Whether the statement does not fit the definitions, whatever the rows are. */
  boolean isBadSql() {
    return text.startsWith("error 42");
  }

  boolean hasRows() {
    return !isError() && !text.equals("none") && !text.equals("0 rows");
  }

  boolean matches(Answer other) {
    return text.equals(other.text) && state == other.state;
  }

  @Override
  public String toString() {
    return text + (isError() ? " (" + message + ", " + state + ")" : "");
  }
}
