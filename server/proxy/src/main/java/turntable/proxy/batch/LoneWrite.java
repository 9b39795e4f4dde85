package turntable.proxy.batch;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.CommitId;
import turntable.engineapi.Reply;
import turntable.engineapi.WriteBatch;
import turntable.metadata.Entries;
import turntable.proxy.dispatch.retry.Cancellation;
import turntable.proxy.dispatch.retry.Effect;
import turntable.proxy.dispatch.write.SentWrite;
import turntable.proxy.drift.DriftGuard;
import turntable.sql.SqlException;

/**
 * A write that is a transaction by itself, which its writer commits under an id of the proxy's. See
 * testing/model/batches.pml.
 */
final class LoneWrite extends BatchedWrite {
  private @Nullable CommitId id;

  LoneWrite(Desk desk, ClientRequest request, Decisions.Audience audience, Entries entries) {
    super(desk, request, audience, entries);
  }

  /** What a read point would confirm, the catalog can check as it commits. */
  @Override
  boolean ask(LongSet asked) {
    if (!hasAssumedPoint()) {
      asked.add(tableId);
    }
    return !hasAssumedPoint();
  }

  @Override
  WriteBatch.Ticket open() {
    desk.requireTimeToCommit();
    id = links.openWrite(pointOfRun().position());
    return new WriteBatch.Lone(id);
  }

  @Override
  void take(Reply.Written written) {
    close();
    long transactionTime = session.transaction().startTime();
    session.transaction().rollback();
    answer(written, transactionTime);
  }

  @Override
  boolean closeUnused() {
    close();
    return true;
  }

  private void close() {
    links.closeWrite(requireNonNull(id));
  }

  @Override
  public void settle(Miss reason, Function<Throwable, SqlException> explain) {
    Reply.Written written;
    try {
      Effect.notePossible();
      written = awaitOutcome();
    } catch (RuntimeException | StackOverflowError | OutOfMemoryError failure) {
      leavePlace();
      desk.replyWithError(request, explain.apply(failure), System.nanoTime() - startedAt);
      return;
    } finally {
      close();
    }
    if (written == null) {
      leaveToGeneralPath(reason);
    } else {
      Effect.noteMade();
      leavePlace();
      take(written);
    }
  }

  private Reply.@Nullable Written awaitOutcome() {
    DriftGuard.Run run = wholeRun(session.transaction().startTime());
    Cancellation cancellation = run.invocation().cancellation();
    session.clock().start(settings);
    session.startRunning(cancellation);
    try {
      Optional.ofNullable(session.clock().missedCancel()).ifPresent(cancellation::cancel);
      SentWrite sent = new SentWrite(engine(), writer(), requireNonNull(id), reply);
      return links.settle(sent, run.statement(), run.invocation(), run.point());
    } finally {
      session.stopRunning();
    }
  }
}
