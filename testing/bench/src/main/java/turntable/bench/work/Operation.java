package turntable.bench.work;

import java.sql.SQLException;
import turntable.bench.client.Client;
import turntable.bench.data.LedgerTable;

/** One thing that a client does and waits for. */
public interface Operation {
  /** What latencies are grouped by. */
  enum Kind {
    READ,
    WRITE,
    DASHBOARD,
    CATALOG,
    JOB
  }

  Kind kind();

  LedgerTable table();

  /** The second table of a transfer, or else the same as {@link #table}. */
  default LedgerTable otherTable() {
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
