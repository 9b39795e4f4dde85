package turntable.proxy.dispatch.staged;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.concurrent.CompletableFuture;
import turntable.catalog.api.ReadPoint;
import turntable.net.RpcException;
import turntable.proxy.dispatch.retry.RetryBudget;
import turntable.sql.memory.Overdue;

/**
 * A {@link LockCheck} whose read point is on its way while the statement goes on. The client must
 * hear nothing until it is settled.
 */
public record OwedCheck(LockCheck check, LongSet questions, CompletableFuture<ReadPoint> asked) {
  /** Whether one read point is likely to confirm all that the transaction holds. */
  public static boolean suits(LockCheck check) {
    StagedWork work = check.work();
    return work.guard() == null
        && work.ungranted() == null
        && work.changes().isEmpty()
        && work.heldSequences().isEmpty()
        && check.needsOnlyReadPoint();
  }

  public static OwedCheck start(LockCheck check, RetryBudget budget) {
    LongSet ids = questionsOf(check);
    return new OwedCheck(
        check, ids, check.links().catalog().readPoint(ids.toLongArray(), budget.deadline()));
  }

  private static LongSet questionsOf(LockCheck check) {
    LongSet ids = new LongOpenHashSet();
    check.askAboutLocks(ids);
    return ids;
  }

  /** Throws LockLostException if a lock is gone for good. */
  public void settle(RetryBudget budget) {
    if (!showsLocksKept()) {
      var _ = check.readPoint(new long[0], budget);
    }
  }

  private boolean showsLocksKept() {
    try {
      // A trigger may have locked further tables meanwhile.
      return questions.containsAll(questionsOf(check))
          && check.areKeptThrough(Overdue.await(asked));
    } catch (RpcException _) {
      return false;
    }
  }
}
