package turntable.proxy.dispatch.call;

import static java.util.Objects.requireNonNull;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.ReadPoint;
import turntable.catalog.api.TableHead;
import turntable.engineapi.Request;
import turntable.engineapi.witness.Sample;
import turntable.metadata.Premises;
import turntable.net.RpcException;
import turntable.proxy.dispatch.fleet.Links;
import turntable.proxy.dispatch.result.Result;
import turntable.proxy.dispatch.retry.RerunException;
import turntable.proxy.dispatch.retry.RetryBudget;
import turntable.proxy.dispatch.statement.Statement;
import turntable.sql.memory.Overdue;

/**
 * A keyed write that goes to its writer without waiting for its read point. The writer's lock shows
 * that it has the newest row. That the plan and the rights still hold is checked by the catalog at
 * the commit, or in a transaction by that read point. If anything is in doubt the write has no
 * effect, and {@link #run} throws RerunException.
 */
public final class EarlyWrite implements Runner {
  public interface Sender {
    Result send(Statement statement, Invocation invocation, EarlyWrite early);
  }

  private final ReadPoint assumed;
  private final Premises premises;
  private final Sender sender;
  private boolean sent;
  private @Nullable CompletableFuture<ReadPoint> ownPoint;

  private EarlyWrite(ReadPoint assumed, Premises premises, Sender sender) {
    this.premises = premises;
    this.assumed = assumed;
    this.sender = sender;
  }

  /** Null unless it is likely to succeed. */
  public static @Nullable EarlyWrite of(
      Links links, Statement statement, Premises premises, Sender sender) {
    Request.Target target =
        statement.isKeyedInTransaction() ? links.written().of(statement.tableIds()[0]) : null;
    return target != null
            && links.positions().keepFresh() != 0
            && statement.earlyOdds().worthTrying()
        ? new EarlyWrite(
            new ReadPoint(
                target.position(),
                premises.definitionsAt(),
                Map.of(target.head().id(), target.head())),
            premises,
            sender)
        : null;
  }

  /** An earlier read point of the table, with the entries that the statement was planned under. */
  public ReadPoint assumed() {
    return assumed;
  }

  /** What its plan and its rights rest on. */
  public Premises premises() {
    return premises;
  }

  /** Whether its own read point has come, and shows that the table had flipped. */
  public boolean wentToFormerOwner(long tableId) {
    CompletableFuture<ReadPoint> asked = ownPoint;
    TableHead now =
        asked != null && asked.state() == Future.State.SUCCESS
            ? asked.resultNow().tables().get(tableId)
            : null;
    return now != null
        && !now.route().equals(requireNonNull(assumed.tables().get(tableId)).route());
  }

  public boolean hasAskedForPoint() {
    return ownPoint != null;
  }

  public void noteOwnPoint(CompletableFuture<ReadPoint> point) {
    ownPoint = point;
  }

  /**
   * The read point that was asked for as the write was sent; null if there is none. It is the
   * statement's snapshot, since a later one could show a row put in the place of one it waited for.
   */
  public @Nullable ReadPoint ownPoint() {
    CompletableFuture<ReadPoint> asked = ownPoint;
    try {
      return asked == null ? null : RetryBudget.waitFor(_ -> Overdue.await(asked));
    } catch (RpcException _) {
      return null;
    }
  }

  /** Whether an error is the write's own, and not one that newer entries might not give. */
  public boolean wasSent() {
    return sent;
  }

  @Override
  public ReadPoint readPoint(long[] tableIds) {
    return assumed;
  }

  @Override
  public Result run(Statement statement, Invocation invocation, ReadPoint point) {
    sent = true;
    try {
      Result result = sender.send(statement, invocation, this);
      statement.earlyOdds().used();
      return result;
    } catch (RerunException doubt) {
      statement.earlyOdds().wasted();
      throw doubt;
    }
  }

  @Override
  public Supplier<RowsRead> rowsRead(Statement statement, ReadPoint point) {
    return () -> RowsRead.BY_KEY;
  }

  @Override
  public Sample sample(Statement statement, Invocation invocation, ReadPoint point) {
    throw new RerunException.NeedsReadPoint();
  }
}
