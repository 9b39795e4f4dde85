package turntable.proxy.dispatch.lock;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Member;
import turntable.catalog.api.ReadPoint;
import turntable.catalog.api.TableHead;
import turntable.engineapi.LockMode;
import turntable.engineapi.Reply;
import turntable.engineapi.Request;
import turntable.engineapi.StagedPart;
import turntable.engineapi.Terms;
import turntable.proxy.dispatch.fleet.Exchange;
import turntable.proxy.dispatch.fleet.Links;
import turntable.proxy.dispatch.retry.Cancellation;
import turntable.proxy.dispatch.retry.RetryBudget;
import turntable.proxy.dispatch.retry.StalePlanException;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.schema.Definition;

/**
 * Gets a transaction one lock, through flips and failures.
 *
 * @param definition the table's, as committed
 * @param loose whether the caller can go on without it, and reads no rows as of its grant
 */
public record LockRequest(
    Links links,
    Sender sender,
    Lockable what,
    Definition.Table definition,
    LockMode mode,
    boolean nowait,
    boolean loose) {
  /** Whose lock it is. */
  public interface Sender {
    /** Sends one attempt. Clean-up must stay behind {@code position}. */
    Exchange sendLock(
        Member node,
        long position,
        Terms terms,
        IntFunction<Request.LockTable> atStep,
        RetryBudget budget);
  }

  /** A lock that is held under its owner's last step. */
  public record Granted(
      Request.Target target, Definition.Table definition, StagedPart lock, Member writer) {}

  /**
   * Null for a loose lock on a table that has no writer, where no other can take a lock either.
   *
   * @param known a read point of the statement, which may spare another
   */
  public @Nullable Granted send(
      @Nullable ReadPoint known, Cancellation cancellation, RetryBudget budget) {
    long id = what.table().id();
    for (boolean asked = false; ; known = null) {
      cancellation.throwIfCancelled();
      // The statement has confirmed its other locks. One that drops a schema may take thousands.
      ReadPoint point =
          known != null && known.tables().containsKey(id)
              ? known
              : links.readPoint(new long[] {id}, budget);
      if (!point.hasAsDefinedAt(id, what.definedAt())) {
        throw new StalePlanException(asked);
      }
      TableHead head = requireNonNull(point.tables().get(id));
      Member node = links.nodes().writer(head.route().engine(), id);
      if (node != null) {
        Request.Target target = new Request.Target(head, point.position());
        asked = true;
        if (ask(node, target, cancellation, budget) instanceof Reply.Written written) {
          return new Granted(target, definition, requireNonNull(written.staged()), node);
        }
      } else {
        boolean moved = what.isKey() && links.moveKeeperOfLocks(head, budget);
        if (loose && !moved) {
          return null;
        }
      }
      budget.backOff("the table's writer is not available");
    }
  }

  private Reply ask(
      Member node, Request.Target target, Cancellation cancellation, RetryBudget budget) {
    List<Long> key = what.isKey() ? Request.LockTable.keyOfView(what.id()) : List.of();
    Exchange exchange =
        sender.sendLock(
            node,
            // A reader that idles must not hold clean-up back.
            loose ? Long.MAX_VALUE : target.position(),
            cancellation.terms(),
            step -> new Request.LockTable(target, definition, step, mode, nowait, key),
            budget);
    Reply reply = LockOwner.answer(exchange, cancellation, budget);
    if (reply instanceof Reply.Again(Reply.Why why) && why == Reply.Why.WOULD_WAIT) {
      throw new SqlException(
          SqlState.LOCK_NOT_AVAILABLE, "could not obtain lock on relation \"" + what.name() + "\"");
    }
    return reply;
  }
}
