package turntable.system.transactions.generated;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import turntable.client.Endpoint;

/** Asks Turntable who is waiting. One query serves all the scripts that were asking at the time. */
final class LockWaits implements AutoCloseable {
  private static final Duration BETWEEN_QUERIES = Duration.ofMillis(10);

  private final Link link;
  private long queriedAt = System.nanoTime();
  private String waiters = "";

  LockWaits(Endpoint endpoint) {
    link = new Link(endpoint);
  }

  /**
   * The number of transactions waiting in a schema, at some moment during this call, for a relation
   * whose name starts so.
   */
  int count(String schema, String name) {
    long askedAt = System.nanoTime();
    synchronized (this) {
      if (queriedAt - askedAt < 0) {
        LockSupport.parkNanos(BETWEEN_QUERIES.toNanos());
        queriedAt = System.nanoTime();
        waiters =
            link.run(
                    "SELECT table_schema, min(table_name) FROM turntable.lock_waits GROUP BY table_schema, transaction_id")
                .text();
      }
      return waiters.split("\\(" + schema + "\\|" + name, -1).length - 1;
    }
  }

  @Override
  public void close() {
    link.close();
  }
}
