package turntable.proxy.dispatch.write;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Engine;
import turntable.catalog.api.EntryChange;
import turntable.catalog.api.Member;
import turntable.catalog.api.ReadPoint;
import turntable.catalog.api.TableHead;
import turntable.engineapi.KeyedWrite;
import turntable.engineapi.Reply;
import turntable.engineapi.Request;
import turntable.engineapi.StagedPart;
import turntable.net.TimeLimits;
import turntable.proxy.dispatch.call.EarlyWrite;
import turntable.proxy.dispatch.fleet.Exchange;
import turntable.proxy.dispatch.retry.RerunException;
import turntable.proxy.dispatch.staged.LockCheck;
import turntable.proxy.dispatch.staged.StagedWork;
import turntable.sql.SqlState;
import turntable.sql.function.ScalarFunction;
import turntable.sql.memory.Futures;
import turntable.sql.plan.Program;

/**
 * Sends a keyed write without waiting for its read point. It follows no flip or failure: the
 * statement then runs again, at a snapshot.
 */
final class KeyedWriting {

  private final Writing write;
  private final EarlyWrite early;
  private boolean withdrawn;

  KeyedWriting(Writing write, EarlyWrite early) {
    this.write = write;
    this.early = early;
  }

  /** Null if there is to be another. */
  Writing.@Nullable Done attempt() {
    Request.Target target = write.target();
    Engine engine = target.head().route().engine();
    Member node = writerOn(engine);
    WriteAttempt attempt = new WriteAttempt(write, engine, node);
    StagedWork work = write.scope().work();
    KeyedWrite request =
        new KeyedWrite(attempt.begin(target), conditions(), attempt.commitIfLone());
    write.links.open().noteSnapshot(write.owner.id(), work == null && isInsert());
    // A transaction's write is about to take a read point, which would queue behind these.
    if (work == null) {
      write.links.positions().keepFresh();
      if (!isInsert()) {
        askForOwnPoint();
      }
    }
    Exchange exchange = attempt.send(request);
    try {
      return follow(attempt, request, exchange, node);
    } catch (RerunException again) {
      if (work != null
          && exchange.reply().state() == Future.State.SUCCESS
          && exchange.reply().resultNow().withoutTimes() instanceof Reply.Drew drew) {
        work.keepDrawn(write.statement, drew.values());
      }
      throw again;
    }
  }

  private Writing.@Nullable Done follow(
      WriteAttempt attempt, KeyedWrite request, Exchange exchange, Member node) {
    Request.Target target = request.target();
    StagedWork work = write.scope().work();
    ReadPoint meanwhile = work == null ? null : confirm(exchange, work);
    attempt.whileWaiting(() -> {
      withdrawIfFlipped(exchange);
      if (work != null) {
        new LockCheck(write.links, write.owner, work).renewLeases(write.budget);
      }
    });
    Reply reply = attempt.await(request, exchange);
    if (reply instanceof Reply.Again(Reply.Why why)
        && why == Reply.Why.NOT_CACHED
        && write.startResending()) {
      return null;
    }
    if (!(reply instanceof Reply.Written written)) {
      throw failureOf(reply, node);
    }
    write.invocation.watched().report(written.keyReports());
    attempt.noteCached();
    if (work != null) {
      work.noteTenures(written.tenures());
    }
    Request.Target seen =
        written.staged() == null ? target : requireNewest(target, written, meanwhile);
    Writing.Done done =
        new Writing.Done(
            attempt.collect(exchange, written),
            seen,
            write.definition(),
            node,
            written.staged(),
            written.sealed());
    if (!write.commitIfLone(done, request.premises())) {
      throw new RerunException.NeedsReadPoint();
    }
    return done;
  }

  /** The former owner could never commit it, and its locks may no longer be the table's. */
  private void withdrawIfFlipped(Exchange exchange) {
    if (!early.hasAskedForPoint()) {
      askForOwnPoint();
    }
    if (early.wentToFormerOwner(write.table.id())) {
      withdrawn = true;
      exchange.cancel();
    }
  }

  /** To run a volatile write again for another's definition would leave a gap in its sequence. */
  private List<EntryChange> conditions() {
    return write.statement.bound().volatility() == ScalarFunction.Volatility.VOLATILE
        ? early.premises().conditions()
        : early.premises().briefConditions();
  }

  /** It acts on the newest rows, whatever its snapshot, so a later read point would do as well. */
  private boolean isInsert() {
    return write.statement.bound().program() instanceof Program.Write<?> program
        && program.command() == Program.Command.INSERT;
  }

  private Member writerOn(Engine engine) {
    if (engine == Engine.B && !write.mayRunOnB()) {
      throw new RerunException.NeedsReadPoint();
    }
    Member node = write.links.nodes().writer(engine, write.table.id());
    if (node == null) {
      write.budget.requireTimeForColdStart(write.noWriter());
      throw new RerunException.NeedsReadPoint();
    }
    return node;
  }

  private RuntimeException failureOf(Reply reply, Member node) {
    return switch (reply) {
      case Reply.Again _ -> new RerunException.NeedsReadPoint();
      case Reply.TableWasLocked(StagedPart lock) -> write.granted(lock, node, false);
      case Reply.Failed failed when withdrawn && failed.state() == SqlState.QUERY_CANCELED ->
          new RerunException.NeedsReadPoint();
      case Reply.Failed failed when !endsAnyAttempt(failed.state()) ->
          new RerunException.NeedsReadPoint();
      default -> Exchange.errorOf(reply, write.invocation.cancellation());
    };
  }

  /** Unlike an error that tells of the rows or the plan, which may have been old. */
  private static boolean endsAnyAttempt(SqlState state) {
    return state.code().startsWith("40") || state.code().startsWith("5");
  }

  private void askForOwnPoint() {
    CompletableFuture<ReadPoint> point =
        write.links.catalog().readPoint(write.statement.tableIds(), write.budget.deadline());
    early.noteOwnPoint(point);
    var _ = point.thenRun(() -> write.links.open().noteSnapshot(write.owner.id(), true));
  }

  /** Takes the read point that a keyed write in a transaction did not wait for. */
  private ReadPoint confirm(Exchange exchange, StagedWork work) {
    write.budget.noteTripBeside();
    try {
      ReadPoint point =
          new LockCheck(write.links, write.owner, work)
              .readPoint(new long[] {ReadPoint.withLocks(write.table.id())}, write.budget);
      early.noteOwnPoint(CompletableFuture.completedFuture(point));
      if (point.definitionsAt() != write.scope().point().definitionsAt()
          && !early
              .premises()
              .holdIn(write.links.mirror().atLeast(point, write.budget.deadline()))) {
        throw new RerunException.NeedsReadPoint();
      }
      work.noteWritePoint(point);
      return point;
    } catch (RuntimeException failure) {
      // Its locks can be freed only once it has stopped taking them.
      exchange.cancel();
      Futures.awaitFor(exchange.reply(), TimeLimits.RELEASE.toNanos());
      throw failure;
    } finally {
      write.links.open().noteSnapshot(write.owner.id(), true);
    }
  }

  /**
   * Checks that the writer of a keyed write had every commit that was made under another tenure.
   * Returns the table as the writer saw it, from when on its locks are known to be held.
   */
  private Request.Target requireNewest(
      Request.Target assumed, Reply.Written written, @Nullable ReadPoint point) {
    StagedPart part = requireNonNull(written.staged());
    TableHead head = assumed.head();
    if (point != null
        && (!requireNonNull(point.tables().get(write.table.id())).route().equals(head.route())
            || point
                .locksOf(write.table.id())
                .any()
                .otherAfter(requireNonNull(part.grant()).tenure(), part.basePosition()))) {
      throw new RerunException.NeedsReadPoint();
    }
    return new Request.Target(
        new TableHead(head.id(), part.baseVersion(), head.definedAt(), head.route(), head.rows()),
        part.basePosition());
  }
}
