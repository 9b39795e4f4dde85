package turntable.proxy.dispatch;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import turntable.catalog.api.Member;
import turntable.catalog.api.ReadPoint;
import turntable.catalog.api.TableHead;
import turntable.engineapi.EngineProtocol;
import turntable.net.Deadline;
import turntable.net.RpcException;
import turntable.net.Transport;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/** Waits while an engine node builds a table's indexes. If that node fails, another goes on. */
record IndexBuilding(Links links, long tableId) {
  /** A smaller table is read quickly anyway, and is left to the controller. */
  private static final long MIN_ROWS = 2048;

  private static final Duration ANSWER_WAIT = Duration.ofSeconds(8);
  private static final Duration MAX_TROUBLE = Duration.ofSeconds(30);
  private static final Duration PAUSE = Duration.ofMillis(200);

  /** Throws if the wait is cancelled, or no node has got on for a while. */
  void await(Cancellation cancellation) {
    Member node = null;
    Deadline patience = Deadline.after(MAX_TROUBLE);
    while (true) {
      cancellation.throwIfCancelled();
      try {
        ReadPoint point =
            Transport.await(
                links.catalog().readPoint(new long[] {tableId}, Deadline.after(ANSWER_WAIT)));
        TableHead head = point.tables().get(tableId);
        if (head == null || head.rows() <= MIN_ROWS) {
          return;
        }
        // It stays with one node through flips, as any can do the work.
        node = node != null ? node : links.nodes().writer(head.route().engine(), tableId);
        if (node == null) {
          throw new RpcException(
              RpcException.Reason.NOT_SENT, "no node of the table's engine is running");
        }
        if (Transport.await(
            links
                .transport()
                .call(
                    node.address(),
                    EngineProtocol.BUILD_INDEXES,
                    new EngineProtocol.TableAt(tableId, point.position()),
                    Deadline.after(ANSWER_WAIT)))) {
          return;
        }
        patience = Deadline.after(MAX_TROUBLE);
      } catch (RpcException e) {
        if (patience.passed()) {
          throw new SqlException(SqlState.SERIALIZATION_FAILURE, String.valueOf(e.getMessage()));
        }
        node = null;
        LockSupport.parkNanos(PAUSE.toNanos());
      }
    }
  }
}
