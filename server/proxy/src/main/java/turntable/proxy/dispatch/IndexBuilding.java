package turntable.proxy.dispatch;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Member;
import turntable.catalog.api.ReadPoint;
import turntable.catalog.api.TableHead;
import turntable.engineapi.CandidateCheck;
import turntable.engineapi.CandidateCheck.Reached;
import turntable.engineapi.EngineProtocol;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.RpcException;
import turntable.net.Transport;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.schema.Definition;

/**
 * Has an engine node work on a table's indexes, a step at a time. If that node fails, another goes
 * on. Each call throws if it is cancelled, or no node has got on for a while.
 */
public final class IndexBuilding {
  /** A smaller table is read quickly anyway, and is left to the controller. */
  private static final long MIN_ROWS = 2048;

  private static final Duration ANSWER_WAIT = Duration.ofSeconds(8);
  private static final Duration MAX_TROUBLE = Duration.ofSeconds(30);
  private static final Duration PAUSE = Duration.ofMillis(200);

  private record Newest(TableHead head, long position) {}

  private final Links links;
  private final long tableId;
  private final Cancellation cancellation;

  /** It stays with one node through flips, as any can do the work. */
  private @Nullable Member node;

  IndexBuilding(Links links, long tableId, Cancellation cancellation) {
    this.links = links;
    this.tableId = tableId;
    this.cancellation = cancellation;
  }

  /** Returns once the committed indexes are built. */
  public void await() {
    boolean built = false;
    while (!built) {
      built =
          step(
              true,
              table ->
                  table.head.rows() <= MIN_ROWS
                      || ask(
                          table,
                          EngineProtocol.BUILD_INDEXES,
                          new EngineProtocol.TableAt(tableId, table.position)));
    }
  }

  /**
   * Checks the rows written since {@code from}, as far as the table's version at the call, and
   * returns how far that is. It throws StalePlanException unless the definition is still that of
   * {@code definedAt}.
   */
  public Reached check(
      Definition.Table definition,
      long definedAt,
      Definition.Index index,
      boolean unique,
      Reached from) {
    long goal = step(0L, table -> table.head.version());
    Reached reached = from;
    while (!reached.equals(Reached.NOWHERE) && reached.version() < goal) {
      Reached last = reached;
      reached =
          step(
              Reached.NOWHERE,
              table -> {
                if (table.head.definedAt() != definedAt) {
                  throw new StalePlanException();
                }
                return ask(
                    table,
                    CandidateCheck.METHOD,
                    new CandidateCheck(
                        tableId,
                        table.head.version(),
                        table.position,
                        definition,
                        index,
                        unique,
                        last));
              });
    }
    return reached;
  }

  private <R> R step(R ifDropped, Function<Newest, R> work) {
    Deadline patience = Deadline.after(MAX_TROUBLE);
    while (true) {
      cancellation.throwIfCancelled();
      try {
        ReadPoint point =
            Transport.await(
                links.catalog().readPoint(new long[] {tableId}, Deadline.after(ANSWER_WAIT)));
        TableHead head = point.tables().get(tableId);
        return head == null ? ifDropped : work.apply(new Newest(head, point.position()));
      } catch (RpcException e) {
        if (patience.passed()) {
          throw new SqlException(SqlState.SERIALIZATION_FAILURE, String.valueOf(e.getMessage()));
        }
        node = null;
        LockSupport.parkNanos(PAUSE.toNanos());
      }
    }
  }

  private <Q, R> R ask(Newest table, Method<Q, R> method, Q request) {
    node = node != null ? node : links.nodes().writer(table.head.route().engine(), tableId);
    if (node == null) {
      throw new RpcException(
          RpcException.Reason.NOT_SENT, "no node of the table's engine is running");
    }
    return Transport.await(
        links.transport().call(node.address(), method, request, Deadline.after(ANSWER_WAIT)));
  }
}
