package turntable.proxy.dispatch.write;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.CommitId;
import turntable.catalog.api.Engine;
import turntable.catalog.api.Member;
import turntable.catalog.api.ReadPoint;
import turntable.engineapi.Reply;
import turntable.proxy.dispatch.call.CallBasis;
import turntable.proxy.dispatch.call.Invocation;
import turntable.proxy.dispatch.fleet.Exchange;
import turntable.proxy.dispatch.fleet.Links;
import turntable.proxy.dispatch.lock.LockOwner;
import turntable.proxy.dispatch.retry.RetryBudget;
import turntable.proxy.dispatch.statement.Statement;

/** A write that has left in a batch, and may commit under this id. */
public record SentWrite(Engine engine, Member node, CommitId id, CompletableFuture<Reply> reply) {
  /**
   * Waits as for any lone write, and resolves its id if need be. Null once it is known to have had
   * no effect.
   */
  public Reply.@Nullable Written settle(
      Links links, Statement statement, Invocation invocation, ReadPoint point) {
    LockOwner owner = new LockOwner(links);
    try (RetryBudget budget = RetryBudget.resume()) {
      owner.open(point.position());
      Writing write = new Writing(links, statement, invocation, CallBasis.of(point), owner, budget);
      Reply ended =
          new WriteAttempt(write, engine, node, id.unique())
              .awaitCommit(Exchange.ofBatchedWrite(links, node, id.unique(), reply), id);
      return ended instanceof Reply.Written written ? written : null;
    } finally {
      owner.abort();
    }
  }
}
