package turntable.proxy.dispatch;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.ReadPoint;
import turntable.engineapi.Request;

/**
 * A keyed write that goes to its writer without waiting for a read point. The writer's lock shows
 * that it has the newest row. That the plan and the rights still hold is checked by the catalog at
 * the commit, or in a transaction by a read point taken meanwhile. If anything is in doubt the
 * write has no effect, and {@link #run} throws StalePlanException.
 */
public final class EarlyWrite implements Runner {
  interface Sender {
    Result send(Statement statement, Invocation invocation, EarlyWrite early);
  }

  private final ReadPoint assumed;
  private final Sender sender;
  private boolean confirmed;
  private boolean sent;
  private boolean followed;
  private boolean tookReadPoint;

  private EarlyWrite(ReadPoint assumed, Sender sender) {
    this.assumed = assumed;
    this.sender = sender;
  }

  /** Null unless it is likely to succeed. */
  static @Nullable EarlyWrite of(
      Links links, Statement statement, long definitionsAt, Sender sender) {
    Request.Target target =
        statement.isKeyedWrite() ? links.written().of(statement.tableIds()[0]) : null;
    // A move records each wave before it flips it, so an older target may well name the old engine.
    return target != null
            && target.position() >= definitionsAt
            && links.positions().areLikelyNewest(definitionsAt)
            && statement.earlyOdds().worthTrying()
        ? new EarlyWrite(
            new ReadPoint(
                target.position(), definitionsAt, Map.of(target.head().id(), target.head())),
            sender)
        : null;
  }

  /** An earlier read point of the table, with the entries that the statement was planned under. */
  public ReadPoint assumed() {
    return assumed;
  }

  /** Says that a read point taken after the statement arrived has shown those entries. */
  public void noteConfirmed() {
    confirmed = true;
  }

  /** Says that the client has sent more, and need not hear this answer before that has run. */
  public void noteFollowed() {
    followed = true;
  }

  boolean isFollowed() {
    return followed;
  }

  boolean isConfirmed() {
    return confirmed;
  }

  void noteReadPoint() {
    tookReadPoint = true;
  }

  /** Whether a read point of its own has shown the entries to be as assumed. */
  public boolean tookReadPoint() {
    return tookReadPoint;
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
    } catch (StalePlanException doubt) {
      statement.earlyOdds().wasted();
      throw doubt;
    }
  }
}
