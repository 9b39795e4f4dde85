package turntable.proxy.dispatch.fleet;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.CommitId;
import turntable.catalog.api.Engine;
import turntable.catalog.api.IdSource;
import turntable.catalog.api.Outcome;
import turntable.catalog.api.ReadPoint;
import turntable.catalog.api.TableHead;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.metadata.Mirror;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.EagerThreads;
import turntable.net.RpcException;
import turntable.net.TimeLimits;
import turntable.net.Transport;
import turntable.proxy.dispatch.retry.Effect;
import turntable.proxy.dispatch.retry.RetryBudget;
import turntable.proxy.dispatch.statement.Shipments;
import turntable.sql.SqlException;
import turntable.sql.memory.Overdue;
import turntable.sql.schema.Definition;

/** What every part of a dispatcher uses to reach the rest of the cluster. */
public record Links(
    Transport transport,
    Catalog catalog,
    Mirror mirror,
    IdSource ids,
    Address self,
    Nodes nodes,
    OpenWork open,
    Shipments shipments,
    Positions positions,
    RecentTargets written) {

  /** Null if the table's entry has changed since the point, or is gone. */
  public Definition.@Nullable Table definitionAt(ReadPoint point, long tableId) {
    Entries entries = RetryBudget.waitFor(deadline -> mirror.atLeast(point, deadline));
    Item item = entries.byId(tableId);
    return item != null && point.hasAsDefinedAt(tableId, item.entry().definedAt())
        ? (Definition.Table) entries.asRelation(item).definition()
        : null;
  }

  public long newId() {
    try {
      return ids.next();
    } catch (RpcException failure) {
      throw unreachable(failure);
    }
  }

  public ReadPoint readPoint(long[] tableIds, RetryBudget budget) {
    budget.requireTime();
    try {
      CompletableFuture<ReadPoint> asked = catalog.readPoint(tableIds, budget.deadline());
      EagerThreads.awaitBriefly(asked);
      ReadPoint point = Overdue.await(asked);
      positions.note(point);
      written.forgetMoved(tableIds, point);
      return point;
    } catch (RpcException failure) {
      throw unreachable(failure);
    }
  }

  private static SqlException unreachable(RpcException failure) {
    return RetryBudget.refusal("the catalog did not answer in time")
        .with('D', String.valueOf(failure.getMessage()));
  }

  /** Submits an entry, and returns Committed or Rejected. */
  public Outcome submit(
      CommitId id, Function<Deadline, CompletableFuture<Outcome>> entry, RetryBudget budget) {
    budget.requireTimeToCommit();
    Outcome outcome = entry.apply(budget.deadline().atMost(TimeLimits.COMMIT)).join();
    return outcome instanceof Outcome.Unknown ? outcomeOf(id, budget) : outcome;
  }

  /** For the commit that a writer made of a statement, or may yet make. */
  public Outcome resolve(CommitId id, RetryBudget budget) {
    Outcome outcome = Effect.committing(() -> outcomeOf(id, budget));
    if (outcome instanceof Outcome.Committed) {
      Effect.noteMade();
    }
    return outcome;
  }

  /** Returns Committed, or Rejected once the id can never commit. */
  public Outcome outcomeOf(CommitId id, RetryBudget budget) {
    Deadline giveUp = budget.deadlineToResolve();
    CompletableFuture<Outcome> outcome =
        catalog.resolve(id, new Deadline(giveUp.nanoTime() + TimeLimits.STATEMENT.toNanos()));
    if (!Exchange.awaitAwake(outcome, giveUp.remainingNanos())
        || outcome.join() instanceof Outcome.Unknown) {
      throw Effect.outcomeUnknown();
    }
    return outcome.join();
  }

  public void flip(long[] tableIds, Engine to, boolean force, RetryBudget budget) {
    while (true) {
      CommitId id = new CommitId(readPoint(new long[0], budget).position(), newId());
      if (submit(id, deadline -> catalog.flip(id, tableIds, to, force, deadline), budget)
          instanceof Outcome.Committed) {
        return;
      }
      budget.backOff("the flip could not be committed in time");
    }
  }

  /**
   * For the table whose keys are advisory locks and those of views, when it has no writer. It has
   * no rows, so no lock need depend on an engine that is off. False if the other is off too.
   */
  public boolean moveKeeperOfLocks(TableHead keeper, RetryBudget budget) {
    Engine other = keeper.route().engine() == Engine.A ? Engine.B : Engine.A;
    long id = keeper.id();
    if (nodes().writer(other, id) == null) {
      return false;
    }
    flip(new long[] {id}, other, false, budget);
    return true;
  }
}
