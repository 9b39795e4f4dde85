package turntable.bench.work;

import java.sql.SQLException;
import turntable.bench.client.Client;
import turntable.bench.data.Table;

/** One thing that a client does and waits for. */
public interface Operation {
  /** What latencies are grouped by. */
  enum Kind {
    READ,
    WRITE,
    DASHBOARD,
    CATALOG,
    JOB,
    PAYMENT,
    /** A payment that failed or was rolled back, or whose key had been used. */
    UNPAID
  }

  Kind kind();

  Table table();

  /** The second table of a transfer, or else the same as {@link #table}. */
  default Table otherTable() {
    return table();
  }

  /** Whether it holds locks between its statements. */
  default boolean isTransaction() {
    return false;
  }

  /**
   * Sends the statement and reads the whole answer, tells the observer, and then checks it. May be
   * called again after a refusal.
   */
  void run(Client client, Observer observer) throws SQLException;
}
