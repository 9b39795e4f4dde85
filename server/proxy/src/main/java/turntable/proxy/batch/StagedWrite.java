package turntable.proxy.batch;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.ReadPoint;
import turntable.engineapi.Call;
import turntable.engineapi.Reply;
import turntable.engineapi.WriteBatch;
import turntable.metadata.Entries;
import turntable.proxy.dispatch.QuickSteps;
import turntable.sql.SqlException;
import turntable.sql.schema.Definition;

/**
 * A write inside a transaction. It is answered once its writer has staged it, and a read point has
 * confirmed its plan and the transaction's locks.
 */
final class StagedWrite extends BatchedWrite {
  private WriteBatch.@Nullable Staged ticket;
  private Reply.@Nullable Written written;

  /** Whether the transaction has its part, and a later read point is to confirm the locks. */
  private boolean isStaged;

  StagedWrite(Desk desk, ClientRequest request, Decisions.Audience audience, Entries entries) {
    super(desk, request, audience, entries);
    // A batch sends them all each time. The general path has the writer keep more.
    if (steps != null && steps.partsFor(tableId) > Call.Table.UNCACHED_PARTS) {
      throw new MissedException(Miss.SESSION);
    }
  }

  @Override
  boolean ask(LongSet asked) {
    asked.add(ReadPoint.withLocks(tableId));
    askAboutLocks(asked);
    return true;
  }

  @Override
  WriteBatch.Ticket open() {
    steps = requireNonNull(session.transaction().work().quickSteps());
    QuickSteps own = steps;
    desk.asSession(() -> ticket = own.beginWrite(target(), writer(), session.terms()));
    return requireNonNull(ticket);
  }

  @Override
  void take(Reply.Written reply) {
    // Only the general path fetches the rest.
    if (reply.returned().more()) {
      decision.odds.wasted();
      throw new MissedException(Miss.SIZE);
    }
    written = reply;
    goOn();
  }

  @Override
  void confirm(ReadPoint confirmed) {
    super.confirm(confirmed);
    goOn();
  }

  private void goOn() {
    if (written == null || point == null) {
      return;
    }
    if (!isStaged) {
      isStaged = true;
      Definition.Table table = (Definition.Table) choice.slots()[0].relation.definition();
      switch (requireNonNull(steps).stage(target(), table, writer(), written, point)) {
        case CONFIRMED -> {}
        case AHEAD_OF_LOCKS -> {
          desk.round().askAgain(this);
          return;
        }
        case IN_DOUBT -> throw new MissedException(Miss.ROWS);
      }
    }
    desk.finishWrite(tableId);
    answer(written, session.transaction().startTime());
  }

  /** If it began the transaction, that must end, which waits for the writer. */
  @Override
  boolean closeUnused() {
    return session.transaction().inBlock();
  }

  @Override
  public void settle(Miss reason, Function<Throwable, SqlException> explain) {
    if (!wasSentBack()) {
      requireNonNull(steps).undoWrite(requireNonNull(ticket), writer(), reply);
    }
    leaveToGeneralPath(reason);
  }
}
