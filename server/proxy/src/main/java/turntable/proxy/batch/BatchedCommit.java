package turntable.proxy.batch;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import turntable.proxy.dispatch.commit.Committing;
import turntable.proxy.dispatch.fleet.Exchange;
import turntable.proxy.dispatch.retry.Effect;
import turntable.sql.SqlException;

/** A COMMIT that a network thread has submitted, since every part was sealed as it was staged. */
final class BatchedCommit implements Unsettled {
  /**
   * Others may wait for its locks, and only its session's thread can tell them that it is stalled.
   */
  private static final long LONGEST_NANOS = Exchange.HEDGE_AFTER_NANOS;

  private final Desk desk;
  private final ClientRequest request;
  private final Committing.Submitted submitted;
  private final long startedAt = System.nanoTime();
  private boolean hasEnded;

  BatchedCommit(Desk desk, ClientRequest request, Committing.Submitted submitted) {
    this.desk = desk;
    this.request = request;
    this.submitted = submitted;
  }

  CompletableFuture<?> outcome() {
    return submitted.outcome();
  }

  /** Once the outcome has come. Returns whether the client has had its answer. */
  boolean takeOutcome() {
    if (hasEnded) {
      return false;
    }
    if (!submitted.finishAtOnce()) {
      leave();
      return false;
    }
    hasEnded = true;
    answer();
    return true;
  }

  /** For each tick. Returns whether its round is done with it. */
  boolean tend(long now) {
    if (!hasEnded && now - startedAt > LONGEST_NANOS) {
      leave();
    }
    return hasEnded;
  }

  private void leave() {
    hasEnded = true;
    desk.leaveUnsettled(request, Miss.TROUBLE, this);
  }

  private void answer() {
    desk.session.transaction().endCommitted();
    desk.reply(request, new byte[0], 0, System.nanoTime() - startedAt);
  }

  @Override
  public void settle(Miss reason, Function<Throwable, SqlException> explain) {
    boolean committed;
    try {
      Effect.notePossible();
      committed = submitted.settle();
    } catch (RuntimeException | StackOverflowError | OutOfMemoryError failure) {
      desk.session.transaction().rollback();
      desk.replyWithError(request, explain.apply(failure), System.nanoTime() - startedAt);
      return;
    }
    if (committed) {
      Effect.noteMade();
      answer();
    } else {
      desk.forgetStatements(request);
      desk.giveBack(reason, null, null);
    }
  }
}
