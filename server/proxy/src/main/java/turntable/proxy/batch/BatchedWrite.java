package turntable.proxy.batch;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.CommitId;
import turntable.catalog.api.Engine;
import turntable.catalog.api.EntryChange;
import turntable.catalog.api.Member;
import turntable.catalog.api.ReadPoint;
import turntable.engineapi.Reply;
import turntable.engineapi.Request;
import turntable.engineapi.WriteBatch;
import turntable.metadata.Entries;
import turntable.metadata.Premises;
import turntable.net.RpcException;
import turntable.proxy.constraint.KeySides;
import turntable.proxy.dispatch.read.BatchLinks;
import turntable.proxy.dispatch.result.Result.Chunk;
import turntable.proxy.dispatch.retry.Cancellation;
import turntable.proxy.dispatch.retry.Effect;
import turntable.proxy.dispatch.statement.Shipment;
import turntable.proxy.dispatch.statement.Statement;
import turntable.proxy.dispatch.write.SentWrite;
import turntable.proxy.drift.DriftGuard;
import turntable.sql.SqlException;

/**
 * One write by key, which is a transaction by itself, on its way through a round. Once it has left,
 * its session runs it again only if it is known to have had no effect. See
 * testing/model/batches.pml.
 */
final class BatchedWrite extends BatchedStatement {
  /** Null unless it may commit, or has. */
  @Nullable SentWrite sent;

  private final BatchLinks links;
  private final long tableId;

  /** What the catalog must check as it commits, since no read point has. */
  private List<EntryChange> premises = List.of();

  private @Nullable Member writer;

  /** Throws unless it may run in a batch. */
  BatchedWrite(Desk desk, ClientRequest request, Decisions.Audience audience, Entries entries) {
    super(desk, request, audience, entries);
    links = desk.batches.links;
    tableId = tableIds[0];
    if (request.parts.size() > 1
        || session.transaction().inBlock()
        || session.transaction().mayHoldLocks()
        || settings.defaultReadOnly()
        || !settings.defaultIsolation().equals("read committed")) {
      throw new MissedException(Miss.SESSION);
    }
    // Its portal might be suspended.
    if (part.limit > 0 && decision.description != null) {
      throw new MissedException(Miss.MESSAGES);
    }
    if (entries.hasForeignKeys(tableId)
        && !KeySides.of(plan(), entries, session.transaction()).isEmpty()) {
      throw new MissedException(Miss.KIND);
    }
    requireWorthTrying(Miss.ROWS);
  }

  /**
   * Takes an earlier read point for its own, if its table's writer should be open and no definition
   * is likely to change before it commits.
   */
  boolean assumePoint() {
    Request.Target target = Premises.areStill(entries) ? links.recentTarget(tableId) : null;
    ReadPoint earlier =
        target == null
            ? null
            : new ReadPoint(
                target.position(), entries.definitionsAt(), Map.of(tableId, target.head()));
    if (earlier == null
        || !earlier.hasAsDefinedAt(tableId, choice.slots()[0].item.entry().definedAt())) {
      return false;
    }
    point = earlier;
    premises = Premises.allOf(entries).conditions();
    return true;
  }

  private Request.Target target() {
    ReadPoint at = requireNonNull(point);
    return new Request.Target(headOf(choice.slots()[0], at), at.position());
  }

  private Engine engine() {
    return headOf(choice.slots()[0], requireNonNull(point)).route().engine();
  }

  private @Nullable Shipment shipment() {
    return engine() == Engine.A ? inZone.forA() : inZone.forB();
  }

  /** Throws if it cannot be sent as it is. */
  Member chooseWriter() {
    if (engine() == Engine.B && !inZone.clearance().admitsB()) {
      throw new MissedException(Miss.DRIFT);
    }
    Member node = links.writer(engine(), tableId);
    Shipment shipment = shipment();
    if (node == null || shipment == null || !shipment.isCachedOn(node)) {
      throw new MissedException(node == null ? Miss.TROUBLE : Miss.PLAN);
    }
    if (isCancelled(System.nanoTime())) {
      throw new MissedException(Miss.TROUBLE);
    }
    writer = node;
    return node;
  }

  WriteBatch.Table table() {
    return new WriteBatch.Table(choice.slots()[0].encoded, target(), premises);
  }

  /** Does all that could fail once it has committed. The arguments are places in its batch. */
  WriteBatch.Write depart(int table, int manner) {
    long shape =
        decision.isTemplate()
            ? Statement.shapeOf(choice.sharedText())
            : decision.statement().shape();
    desk.keepStatements(request);
    CommitId id = links.openWrite(requireNonNull(point).position());
    sent = new SentWrite(engine(), requireNonNull(writer), id, new CompletableFuture<>());
    return new WriteBatch.Write(
        id,
        requireNonNull(shipment()).hash(),
        table,
        choice.slots().length,
        shape,
        parameters,
        part.binary,
        manner,
        session.processId(),
        session.transaction().startTime(),
        session.statementTime());
  }

  /**
   * For its writer's reply. Any error may be one of an old plan, so the general path finds it
   * again.
   */
  void take(Reply reply) {
    switch (reply) {
      case Reply.Written written -> answer(written);
      case Reply.Again _, Reply.Failed _ -> {
        noteNoEffect();
        decision.odds.wasted();
        throw new MissedException(
            reply instanceof Reply.Again(Reply.Why why) && why == Reply.Why.NOT_CACHED
                ? Miss.PLAN
                : Miss.ROWS);
      }
      default -> throw new MissedException(Miss.TROUBLE);
    }
  }

  private void answer(Reply.Written written) {
    links.closeWrite(requireNonNull(sent).id());
    if (premises.isEmpty()) {
      links.noteTarget(target());
    }
    long transactionTime = session.transaction().startTime();
    session.transaction().rollback();
    Reply.Rows rows = written.returned();
    reply(engine(), new Chunk(rows.dataRows(), rows.count()), written.count(), transactionTime);
  }

  private void noteNoEffect() {
    links.closeWrite(requireNonNull(sent).id());
    sent = null;
    desk.forgetStatements(request);
    // Without a read point, the next attempt would fare no better.
    links.forgetTarget(tableId);
  }

  @Override
  void giveBack(Miss reason, boolean refused) {
    if (sent == null) {
      super.giveBack(reason, refused);
    } else {
      end();
      desk.leaveUnsettled(this);
    }
  }

  /**
   * On its session's thread, which may wait. It answers the client, or leaves the request to be run
   * from its start.
   */
  void settle(Function<Throwable, SqlException> explain) {
    Reply.Written written;
    try {
      Effect.notePossible();
      written = awaitOutcome();
    } catch (RuntimeException | StackOverflowError | OutOfMemoryError failure) {
      links.closeWrite(requireNonNull(sent).id());
      leavePlace();
      desk.replyWithError(request, explain.apply(failure), System.nanoTime() - startedAt);
      return;
    }
    if (written != null) {
      Effect.noteMade();
      leavePlace();
      answer(written);
      return;
    }
    SentWrite over = requireNonNull(sent);
    if (over.reply().state() == Future.State.FAILED
        && over.reply().exceptionNow() instanceof RpcException failure
        && failure.reason() == RpcException.Reason.DISCONNECTED) {
      lost = over.node();
    }
    noteNoEffect();
    boolean _ = isCancelled(System.nanoTime());
    giveBack(Miss.TROUBLE, false);
  }

  private Reply.@Nullable Written awaitOutcome() {
    DriftGuard.Run run = wholeRun(session.transaction().startTime());
    Cancellation cancellation = run.invocation().cancellation();
    session.clock().start(settings);
    session.startRunning(cancellation);
    try {
      Optional.ofNullable(session.clock().missedCancel()).ifPresent(cancellation::cancel);
      return links.settle(requireNonNull(sent), run.statement(), run.invocation(), run.point());
    } finally {
      session.stopRunning();
    }
  }
}
