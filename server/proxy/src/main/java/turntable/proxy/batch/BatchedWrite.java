package turntable.proxy.batch;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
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
import turntable.proxy.dispatch.statement.Shipment;
import turntable.proxy.dispatch.statement.Statement;
import turntable.proxy.planning.EarlyPremises;

/**
 * One write by key on its way through a round. Once it has left, its session runs it again only
 * after its thread has made sure that it had no effect.
 */
abstract sealed class BatchedWrite extends BatchedStatement implements Unsettled
    permits LoneWrite, StagedWrite {
  final BatchLinks links;
  final long tableId;

  /** Also completed after its round is done with it. */
  final CompletableFuture<Reply> reply = new CompletableFuture<>();

  /** Whether its writer may have it, or has run it. */
  private boolean isOut;

  /** Null unless it has left before its own read point came. */
  private @Nullable ReadPoint assumed;

  /** What the catalog must check in place of that read point. */
  private List<EntryChange> premises = List.of();

  private @Nullable Member writer;

  /** Throws unless it may run in a batch. */
  BatchedWrite(Desk desk, ClientRequest request, Decisions.Audience audience, Entries entries) {
    super(desk, request, audience, entries);
    links = desk.batches.links;
    tableId = tableIds[0];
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

  /** Adds what it asks the round's read point, and returns whether it needs one. */
  abstract boolean ask(LongSet asked);

  /** Takes the last steps before it leaves, after which nothing may fail. */
  abstract WriteBatch.Ticket open();

  /** For its writer's reply that it has run. */
  abstract void take(Reply.Written written);

  /** For its writer's reply that it had no effect. Returns whether nothing is left to undo. */
  abstract boolean closeUnused();

  /** Goes by an earlier read point, if its table's writer should be open. */
  final boolean assumePoint() {
    Request.Target target = links.recentTarget(tableId);
    ReadPoint earlier =
        target == null
            ? null
            : new ReadPoint(
                target.position(), entries.definitionsAt(), Map.of(tableId, target.head()));
    if (earlier == null
        || !earlier.hasAsDefinedAt(tableId, choice.slots()[0].item.entry().definedAt())) {
      return false;
    }
    // While definitions are changing, it must rest on its own alone, which takes longer to find.
    Premises rested =
        Premises.areStill(entries)
            ? Premises.allOf(entries)
            : EarlyPremises.of(plan(), entries, session);
    if (rested == null) {
      return false;
    }
    assumed = earlier;
    premises = rested.conditions();
    return true;
  }

  final boolean hasAssumedPoint() {
    return assumed != null;
  }

  final boolean isOut() {
    return isOut;
  }

  @Override
  final ReadPoint pointOfRun() {
    return assumed != null ? assumed : super.pointOfRun();
  }

  final Request.Target target() {
    return new Request.Target(headOf(choice.slots()[0], pointOfRun()), pointOfRun().position());
  }

  final Engine engine() {
    return headOf(choice.slots()[0], pointOfRun()).route().engine();
  }

  final Member writer() {
    return requireNonNull(writer);
  }

  private @Nullable Shipment shipment() {
    return engine() == Engine.A ? inZone.forA() : inZone.forB();
  }

  /** Throws if it cannot be sent as it is. */
  final Member chooseWriter() {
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

  final WriteBatch.Table table() {
    return new WriteBatch.Table(choice.slots()[0].encoded, target(), premises);
  }

  /** The arguments are places in its batch. */
  final WriteBatch.Write depart(int table, int manner) {
    long shape =
        decision.isTemplate()
            ? Statement.shapeOf(choice.sharedText())
            : decision.statement().shape();
    // This may be refused, which must not follow a commit.
    desk.keepStatements(request);
    WriteBatch.Ticket ticket;
    try {
      ticket = open();
    } catch (RuntimeException failure) {
      desk.forgetStatements(request);
      throw failure;
    }
    isOut = true;
    return new WriteBatch.Write(
        ticket,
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

  /** Any error may be one of an old plan, so the general path finds it again. */
  final void hear(Reply heard) {
    if (heard instanceof Reply.Written written) {
      take(written);
    } else if (wasSentBack()) {
      decision.odds.wasted();
      if (closeUnused()) {
        noteNoEffect();
      }
      throw new MissedException(
          heard instanceof Reply.Again(Reply.Why why) && why == Reply.Why.NOT_CACHED
              ? Miss.PLAN
              : Miss.ROWS);
    } else {
      throw new MissedException(Miss.TROUBLE);
    }
  }

  final boolean wasSentBack() {
    return reply.state() == Future.State.SUCCESS
        && (reply.resultNow() instanceof Reply.Again || reply.resultNow() instanceof Reply.Failed);
  }

  final void answer(Reply.Written written, long transactionTime) {
    if (assumed == null) {
      links.noteTarget(target());
    }
    Reply.Rows rows = written.returned();
    reply(engine(), new Chunk(rows.dataRows(), rows.count()), written.count(), transactionTime);
  }

  private void noteNoEffect() {
    isOut = false;
    desk.forgetStatements(request);
    // Without a read point, the next attempt would fare no better.
    links.forgetTarget(tableId);
  }

  @Override
  final void giveBack(Miss reason, boolean refused) {
    if (isOut) {
      if (reason == Miss.DEFINITIONS) {
        // Only the general path can tell that a change was not to its own.
        decision.odds.wasted();
      }
      end();
      desk.leaveUnsettled(request, reason, this);
    } else {
      super.giveBack(reason, refused);
    }
  }

  /** For its session's thread, which has found that it had no effect. */
  final void leaveToGeneralPath(Miss reason) {
    if (reply.state() == Future.State.FAILED
        && reply.exceptionNow() instanceof RpcException failure
        && failure.reason() == RpcException.Reason.DISCONNECTED) {
      lost = writer;
    }
    noteNoEffect();
    boolean _ = isCancelled(System.nanoTime());
    giveBack(reason, false);
  }
}
