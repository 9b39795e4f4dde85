package turntable.proxy.dispatch.write;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Engine;
import turntable.catalog.api.EntryChange;
import turntable.catalog.api.Member;
import turntable.catalog.api.ReadPoint;
import turntable.catalog.api.SequenceLease;
import turntable.catalog.api.TableHead;
import turntable.engineapi.KeyedWrite;
import turntable.engineapi.Reply;
import turntable.engineapi.Request;
import turntable.engineapi.StagedPart;
import turntable.net.TimeLimits;
import turntable.proxy.dispatch.call.EarlyWrite;
import turntable.proxy.dispatch.fleet.Exchange;
import turntable.proxy.dispatch.retry.RerunException;
import turntable.proxy.dispatch.sequence.Draws;
import turntable.proxy.dispatch.staged.LockCheck;
import turntable.proxy.dispatch.staged.StagedWork;
import turntable.sql.SqlState;
import turntable.sql.function.ScalarFunction;
import turntable.sql.memory.Futures;
import turntable.sql.plan.Program;
import turntable.sql.schema.Definition;

/**
 * Sends a keyed write without waiting for its read point. It follows no flip or failure: the
 * statement then runs again, at a snapshot.
 */
public final class KeyedWriting {

  private final Writing write;
  private final EarlyWrite early;
  private boolean withdrawn;

  /** In a transaction, the read point beside the write, once that has confirmed its plan. */
  private @Nullable ReadPoint meanwhile;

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
    if (work == null && !isInsert()) {
      askForOwnPoint();
    }
    Exchange exchange = attempt.send(request);
    try {
      return follow(attempt, request, exchange, node);
    } catch (RerunException again) {
      Reply.Drew drew = drewIn(exchange);
      if (work != null && drew != null) {
        leaveNoGap(drew, work);
      }
      throw again;
    }
  }

  private static Reply.@Nullable Drew drewIn(Exchange exchange) {
    return exchange.reply().state() == Future.State.SUCCESS
            && exchange.reply().resultNow().withoutTimes() instanceof Reply.Drew drew
        ? drew
        : null;
  }

  private boolean isConfirmed(Reply.LastValue drawn) {
    return drawn.lineage() == 0
        || (meanwhile != null && meanwhile.confirmsLease(drawn.sequenceId(), drawn.lineage()));
  }

  /** The next run takes the values, unless they were drawn under a lease for a plan that is old. */
  private void leaveNoGap(Reply.Drew drew, StagedWork work) {
    List<Reply.LastValue> kept = drew.values().stream().filter(this::isConfirmed).toList();
    Draws draws = write.invocation.draws();
    if (!write.statement.drawsForSeveralRows()) {
      work.keepDrawn(write.statement, kept);
      if (meanwhile == null) {
        drew.values().stream().filter(last -> last.lineage() != 0).forEach(draws::giveBack);
      }
      return;
    }
    Predicate<Reply.Spare> stays =
        run -> kept.stream().anyMatch(last -> last.sequenceId() == run.sequenceId());
    work.keepSpare(write.statement, drew.spare().stream().filter(stays).toList());
    if (meanwhile == null) {
      drew.spare().reversed().stream()
          .filter(stays.negate())
          .forEach(run -> draws.giveBackUnseen(run.asRun()));
    }
  }

  private Writing.@Nullable Done follow(
      WriteAttempt attempt, KeyedWrite request, Exchange exchange, Member node) {
    Request.Target target = request.target();
    StagedWork work = write.scope().work();
    meanwhile = work == null ? null : confirm(exchange, work);
    attempt.whileWaiting(() -> {
      withdrawIfFlipped(exchange);
      write.renewLeases();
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
    Reply.Drew drew = drewIn(exchange);
    if (drew != null && !drew.values().stream().allMatch(this::isConfirmed)) {
      throw new RerunException.NeedsReadPoint();
    }
    write.invocation.watched().report(written.keyReports());
    attempt.noteCached();
    if (work != null) {
      work.noteTenures(written.tenures());
    }
    Request.Target seen =
        written.staged() == null ? target : asWriterSaw(target, written.staged(), meanwhile);
    if (seen == null) {
      throw new RerunException.NeedsReadPoint();
    }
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

  private long[] questions() {
    long table = ReadPoint.withLocks(write.table.id());
    if (!write.statement.namesSequence()
        || write.links.catalog().version() < SequenceLease.SINCE_VERSION) {
      return new long[] {table};
    }
    return LongStream.concat(
            LongStream.of(table),
            write.statement.bound().dependencies().stream()
                .filter(relation -> relation.definition() instanceof Definition.Sequence)
                .mapToLong(sequence -> ReadPoint.aboutLeases(sequence.id())))
        .toArray();
  }

  /** Takes the read point that a keyed write in a transaction did not wait for. */
  private ReadPoint confirm(Exchange exchange, StagedWork work) {
    write.budget.noteTripBeside();
    try {
      ReadPoint point =
          new LockCheck(write.links, write.owner, work).readPoint(questions(), write.budget);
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
   * The table as the writer of a keyed write saw it, from when on its locks are known to be held.
   * Null if {@code point} shows that the writer lacked a commit that was made under another tenure.
   */
  public static Request.@Nullable Target asWriterSaw(
      Request.Target assumed, StagedPart part, @Nullable ReadPoint point) {
    TableHead head = assumed.head();
    if (point != null
        && (!requireNonNull(point.tables().get(head.id())).route().equals(head.route())
            || point
                .locksOf(head.id())
                .any()
                .otherAfter(requireNonNull(part.grant()).tenure(), part.basePosition()))) {
      return null;
    }
    return new Request.Target(
        new TableHead(head.id(), part.baseVersion(), head.definedAt(), head.route(), head.rows()),
        part.basePosition());
  }
}
