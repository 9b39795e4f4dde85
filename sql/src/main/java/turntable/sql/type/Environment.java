package turntable.sql.type;

import java.time.ZoneId;
import turntable.sql.SqlException;

/** What a value's meaning may depend on besides its arguments. One for each run of a statement. */
public interface Environment {
  /** The session's time zone, or UTC on engine B. */
  ZoneId timeZone();

  /** Microseconds since 1970 at the start of the transaction. */
  long transactionTime();

  /** Microseconds since 1970 at the start of the statement. */
  long statementTime();

  /**
   * Throws if the statement was cancelled. Called between batches, where long work also gives way.
   */
  default void checkCancelled() {}

  /**
   * Takes {@code count} consecutive steps of a sequence, and returns how many had been taken
   * before.
   */
  default long takeFromSequence(long sequenceId, int count) {
    throw SqlException.unsupported("a sequence in this context");
  }

  /** A service that only some nodes have, such as the proxy's view of the system catalogs. */
  default <T> T service(Class<T> type) {
    throw SqlException.unsupported("a session or system catalog function in this context");
  }
}
