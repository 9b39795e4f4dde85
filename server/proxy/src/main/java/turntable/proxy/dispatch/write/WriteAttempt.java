package turntable.proxy.dispatch.write;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.CommitId;
import turntable.catalog.api.Engine;
import turntable.catalog.api.Member;
import turntable.catalog.api.Outcome;
import turntable.engineapi.Ending;
import turntable.engineapi.KeyedWrite;
import turntable.engineapi.Reply;
import turntable.engineapi.Request;
import turntable.engineapi.Retrace;
import turntable.net.RpcException;
import turntable.net.TimeLimits;
import turntable.proxy.dispatch.fleet.Exchange;
import turntable.proxy.dispatch.fleet.StreamedResult;
import turntable.proxy.dispatch.result.HeldResult;
import turntable.proxy.dispatch.result.Result;
import turntable.proxy.dispatch.retry.Cancellation;
import turntable.proxy.dispatch.staged.StagedTable;
import turntable.proxy.dispatch.staged.StagedWork;
import turntable.proxy.dispatch.statement.Shipment;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.memory.WorkMemory;
import turntable.sql.plan.Plan;
import turntable.sql.plan.PlanCutter;
import turntable.sql.plan.Plans;
import turntable.sql.plan.Program;
import turntable.sql.type.ChanceLog;

/** One request to a writer, from choosing its id until no doubt is left about its commit. */
final class WriteAttempt {
  private final Writing write;
  private final Engine engine;
  private final Member node;
  private final Shipment shipment;
  private final long id;
  private Runnable whileWaiting = () -> {};
  private Reply.@Nullable Drew drew;

  /** Null until the writer has said what it drew. One of an earlier release never does. */
  private volatile @Nullable List<Reply.LastValue> foretold;

  WriteAttempt(Writing write, Engine engine, Member node) {
    this(write, engine, node, write.links.newId());
    if (write.isLone()) {
      write.budget.requireTimeToCommit();
    }
  }

  /** For a request that has its id already. */
  WriteAttempt(Writing write, Engine engine, Member node, long id) {
    this.write = write;
    this.engine = engine;
    this.node = node;
    this.shipment =
        engine == Engine.A
            ? write.links.shipments().forA(write.statement)
            : requireNonNull(
                write.links.shipments().forB(write.statement, write.invocation.zone()).shipment());
    this.id = id;
  }

  long id() {
    return id;
  }

  Ending commitIfLone() {
    return write.isLone()
        ? new Ending.Commit(
            new CommitId(
                Math.max(write.scope().point().position(), write.links.positions().fresh()), id))
        : Ending.STAGE;
  }

  /** Takes the owner's next step. */
  Request.Attempt begin(Request.Target target) {
    int step = write.owner.nextStep();
    return new Request.Attempt(
        write.call(shipment, node),
        target,
        write.planned.position(),
        step,
        write.invocation.watched().watches(),
        write.statement.partitions(),
        write.invocation.ownStamps(),
        engine == Engine.B && write.invocation.guard().verifies());
  }

  Exchange send(Request.Write request) {
    StagedWork work = write.scope().work();
    StagedTable staged = work == null ? null : work.table(write.table.id());
    if (staged != null && staged.straysTo(node, request.target())) {
      write.links.open().noteMishap(write.owner.id(), log -> log.addStray(id));
    }
    return write
        .invocation
        .draws()
        .track(
            write.statement,
            node,
            id,
            write.owner.id(),
            () -> write.owner.send(node, id, request, write.budget));
  }

  /** Has {@link #await} run this now and then, if the reply is slow to come. */
  void whileWaiting(Runnable check) {
    whileWaiting = check;
  }

  /** Waits for a reply that leaves no doubt about a commit. */
  Reply await(Request.Write request, Exchange exchange) {
    if (!(request.ending() instanceof Ending.Commit(CommitId commitId))) {
      try {
        return replyOf(exchange);
      } catch (RpcException _) {
        return new Reply.Again(Reply.Why.UNAVAILABLE);
      }
    }
    Reply reply = awaitCommit(exchange, commitId);
    if (request.step() == 1
        && !exchange.reply().isCompletedExceptionally()
        && endsAll(request, reply)) {
      write.owner.forget(node);
    }
    return reply;
  }

  private Reply replyOf(Exchange exchange) {
    Reply reply =
        exchange
            .telling(this::note)
            .await(write.invocation.cancellation(), write.budget, whileWaiting);
    if (exchange.reply().resultNow() instanceof Reply.Waited waited
        && waited.queued().nanos() > 0) {
      write.links.written().noteWaitedFor(write.table.id());
    }
    return reply;
  }

  private void note(Reply.Drew reply) {
    drew = reply;
    write.invocation.draws().note(reply);
  }

  void noteForetold(List<Reply.LastValue> values) {
    foretold = values;
  }

  /** The values for the next attempt, if this one was given those. */
  List<Reply.Spare> spareAfter(List<Reply.Spare> given) {
    return drew == null ? given : drew.spare();
  }

  /** For the attempts that go on with this one's draft. */
  List<ChanceLog.Entry> chances() {
    Retrace.Trail trail = drew == null ? null : drew.trail();
    return trail == null ? List.of() : trail.chances();
  }

  /** Whether the writer holds nothing more for a lone write whose first request ended so. */
  private static boolean endsAll(Request.Write request, Reply reply) {
    return switch (reply) {
      case Reply.Written written -> written.staged() == null;
      case Reply.Again _ -> request instanceof KeyedWrite;
      default -> reply instanceof Reply.Failed;
    };
  }

  Reply awaitCommit(Exchange exchange, CommitId commitId) {
    try {
      Reply reply = replyOf(exchange);
      if (!(reply instanceof Reply.InDoubt(Reply.Written answer))) {
        return reply;
      }
      return write.links.resolve(exchange.renewed(commitId), write.budget)
              instanceof Outcome.Committed
          ? answer
          : new Reply.Again(Reply.Why.UNAVAILABLE);
    } catch (RpcException failure) {
      if (!exchange.leavesCommit()
          && failure.reason() != RpcException.Reason.NOT_SENT
          && write.links.resolve(exchange.renewed(commitId), write.budget)
              instanceof Outcome.Committed committed) {
        return recall(committed, exchange);
      }
      return new Reply.Again(Reply.Why.UNAVAILABLE);
    }
  }

  /**
   * The write committed, but its writer did not answer in time. It may yet, and otherwise any node
   * can read the answer back.
   */
  private Reply recall(Outcome.Committed committed, Exchange givenUp) {
    while (canBeReadBack()) {
      Reply.Written late = givenUp.lateAnswer(Duration.ZERO);
      if (late != null) {
        return late;
      }
      Reply reply = readBack(committed);
      if (reply instanceof Reply.Written written && !written.returned().more()) {
        recallDraws();
        return reply;
      }
      if (!(reply instanceof Reply.Again) || !write.budget.pause()) {
        break;
      }
    }
    Reply.Written late =
        givenUp.lateAnswer(
            Duration.ofNanos(write.budget.deadline().remainingNanos())
                .plus(TimeLimits.LAST_RESOLVE));
    if (late != null) {
      return late;
    }
    recallDraws();
    throw new SqlException(
        SqlState.TRANSACTION_RESOLUTION_UNKNOWN,
        "the statement was committed, but its answer was lost");
  }

  /** Reading back computes RETURNING again. */
  @SuppressWarnings("BadInstanceof") // A pattern names a value that may be null.
  private boolean canBeReadBack() {
    return !(write.statement.bound().program() instanceof Program.Write<Plan> program
        && program.returning() instanceof Plan returning
        && Plans.anyExpression(returning, PlanCutter::isVolatile));
  }

  private void recallDraws() {
    List<Reply.LastValue> values = foretold;
    if (values != null) {
      values.forEach(last -> write.invocation.draws().drew(last.sequenceId(), last.value()));
    } else if (write.statement.namesSequence()) {
      write.invocation.draws().lost();
    }
  }

  private Reply readBack(Outcome.Committed committed) {
    Shipment shipment = write.links.shipments().forA(write.statement);
    Member node = write.links.nodes().writer(Engine.A, write.table.id());
    if (node == null) {
      shipment = write.links.shipments().forB(write.statement, write.invocation.zone()).shipment();
      node = write.links.nodes().writer(Engine.B, write.table.id());
    }
    if (node == null || shipment == null) {
      return new Reply.Again(Reply.Why.UNAVAILABLE);
    }
    Request.Recall recall =
        new Request.Recall(
            write.scope().call(write.statement, shipment, write.invocation, node, true),
            committed.versions()[0],
            committed.position());
    try {
      return write
          .owner
          .send(node, write.links.newId(), recall, write.budget)
          .await(new Cancellation(), write.budget);
    } catch (RpcException _) {
      // The node is now suspect, so the next turn asks another.
      return new Reply.Again(Reply.Why.UNAVAILABLE);
    }
  }

  /** A write whose answer takes several replies is not committed yet, so this may fail. */
  HeldResult collect(Exchange exchange, Reply.Written written) {
    if (!written.returned().more()) {
      return HeldResult.of(written.returned(), written.count(), engine);
    }
    List<Result.Chunk> chunks = new ArrayList<>();
    long bytes = 0;
    try (Result rows =
        new StreamedResult(
            exchange, written.returned(), write.invocation.cancellation(), engine, () -> {})) {
      for (Result.Chunk chunk = rows.next(); chunk != null; chunk = rows.next()) {
        chunks.add(chunk);
        bytes += chunk.dataRows().length;
        WorkMemory.expect(bytes);
      }
    }
    return new HeldResult(chunks, written.count(), engine);
  }

  /** Notes that the node now has the text and the parts that were sent. */
  void noteCached() {
    write.scope().noteCached(write.statement, shipment, node);
  }
}
