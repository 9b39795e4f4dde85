package turntable.proxy.dispatch.read;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Engine;
import turntable.catalog.api.Member;
import turntable.catalog.api.TableHead;
import turntable.engineapi.Recomputation;
import turntable.engineapi.Reply;
import turntable.engineapi.Request;
import turntable.engineapi.witness.Sample;
import turntable.net.EagerThreads;
import turntable.net.RpcException;
import turntable.net.Share;
import turntable.proxy.dispatch.call.CallBasis;
import turntable.proxy.dispatch.call.Invocation;
import turntable.proxy.dispatch.fleet.Exchange;
import turntable.proxy.dispatch.fleet.Links;
import turntable.proxy.dispatch.fleet.SlowReads;
import turntable.proxy.dispatch.fleet.StreamedResult;
import turntable.proxy.dispatch.result.ChargedResult;
import turntable.proxy.dispatch.result.HeldResult;
import turntable.proxy.dispatch.result.Result;
import turntable.proxy.dispatch.retry.RetryBudget;
import turntable.proxy.dispatch.statement.Shipment;
import turntable.proxy.dispatch.statement.Shipments;
import turntable.proxy.dispatch.statement.Statement;
import turntable.sql.memory.Futures;

/**
 * Runs one read. It goes to other nodes, at the same read point, if its node fails or falls silent
 * before the first rows.
 */
public final class Reading {

  private record Attempt(Exchange exchange, Engine engine, Shipment shipment) {}

  private final Links links;
  private final Statement statement;
  private final Invocation invocation;
  private final CallBasis scope;
  private Request.Purpose purpose = Request.Purpose.CLIENT;

  private final List<Attempt> attempts = new ArrayList<>(2);
  private final @Nullable TableHead largest;
  private SlowReads.@Nullable Place place;
  private List<Recomputation> recomputations = List.of();
  private boolean resend;
  private int firstChunkBytes;

  public Reading asA(Request.Purpose other) {
    purpose = other;
    return this;
  }

  public Reading(Links links, Statement statement, Invocation invocation, CallBasis scope) {
    this.links = links;
    this.statement = statement;
    this.invocation = invocation;
    this.scope = scope;

    TableHead most = null;
    for (long id : statement.tableIds()) {
      TableHead head = scope.head(id);
      most = most == null || head.rows() > most.rows() ? head : most;
    }
    this.largest = most;
  }

  /** The engine that should run it, blockers aside. */
  public Engine preferredEngine() {
    if (invocation.forced() != null) {
      return invocation.forced();
    }
    return largest != null ? largest.route().engine() : Engine.A;
  }

  /** A sample of only these runs of a write's queries. */
  public Sample sample(List<Recomputation> wanted) {
    recomputations = wanted;
    return sample();
  }

  public Sample sample() {
    try (Result result = asA(Request.Purpose.SAMPLE).run()) {
      return Sample.CODEC.fromBytes(requireNonNull(result.next()).dataRows());
    }
  }

  public Result run() {
    long owner = links.newId();
    links.open().open(owner, scope.snapshot().position());
    Result result = null;
    try (RetryBudget budget = RetryBudget.resume()) {
      budget.requireTime();
      while (result == null) {
        invocation.cancellation().throwIfCancelled();
        if (attempts.isEmpty() && !startAttempt(owner)) {
          String trouble = "no node of engine " + preferredEngine() + " is available";
          budget.requireTimeForColdStart(trouble);
          budget.backOff(trouble);
        } else {
          result = awaitSlice(owner, budget);
        }
      }
      return ChargedResult.of(result, firstChunkBytes);
    } finally {
      attempts.forEach(attempt -> attempt.exchange().cancel());
      if (place != null) {
        place.leave();
      }
      if (!(result instanceof StreamedResult)) {
        links.open().close(owner);
      }
    }
  }

  private @Nullable Result awaitSlice(long owner, RetryBudget budget) {
    CompletableFuture<?> any =
        attempts.size() == 1
            ? attempts.getFirst().exchange().reply()
            : CompletableFuture.anyOf(
                attempts.get(0).exchange().reply(), attempts.get(1).exchange().reply());
    if (!Futures.awaitSlice(any, Exchange.SLICE_NANOS)) {
      attempts.forEach(attempt -> attempt.exchange().tend(budget));
      if (attempts.getFirst().exchange().isUnderWay()) {
        requireNonNull(place).leave();
      } else {
        requireNonNull(place).noteSlow();
      }
      // With many nodes there is always another to ask, so only the deadline ends a run of silent
      // ones.
      if (attempts.size() == 1
          && !budget.deadline().passed()
          && !budget.mayKillNodes()
          && attempts.getFirst().exchange().silentNanos() >= Exchange.HEDGE_AFTER_NANOS) {
        links.nodes().noteLagging(attempts.getFirst().exchange().node());
        startAttempt(owner);
      }
      return null;
    }
    Attempt ended = attempts.remove(attempts.getFirst().exchange().reply().isDone() ? 0 : 1);
    Reply reply;
    try {
      reply = ended.exchange().telling(invocation.draws()::note).take(budget);
    } catch (RpcException _) {
      reply = new Reply.Again(Reply.Why.UNAVAILABLE);
    }
    if (reply instanceof Reply.Again(Reply.Why why)) {
      resend |= why == Reply.Why.NOT_CACHED;
      if (attempts.isEmpty()) {
        budget.backOff("no engine could read the tables in time");
      }
      return null;
    }
    if (!(reply instanceof Reply.Rows rows)) {
      throw Exchange.errorOf(reply, invocation.cancellation());
    }
    scope.noteCached(statement, ended.shipment(), ended.exchange().node());
    firstChunkBytes = rows.dataRows().length;
    return rows.more()
        ? new StreamedResult(
            ended.exchange(),
            rows,
            invocation.cancellation(),
            ended.engine(),
            () -> links.open().close(owner))
        : HeldResult.of(rows, rows.count(), ended.engine());
  }

  /** Any engine can read any table, so the other one stands in unless the session forbids it. */
  private boolean startAttempt(long owner) {
    Engine preferred = preferredEngine();
    return startOn(preferred, owner)
        || (invocation.forced() == null
            && startOn(preferred == Engine.A ? Engine.B : Engine.A, owner));
  }

  private boolean startOn(Engine engine, long owner) {
    Shipment shipment = engine == Engine.A ? links.shipments().forA(statement) : shipmentForB();
    if (shipment == null) {
      return false;
    }
    List<Member> avoided =
        attempts.isEmpty() ? List.of() : List.of(attempts.getFirst().exchange().node());
    Member node =
        links
            .nodes()
            .reader(engine, largest != null ? largest.id() : shipment.hash().low(), avoided);
    if (node == null || (engine == Engine.B && !invocation.guard().admitsB(scope.point()))) {
      return false;
    }
    if (place == null) {
      place = links.nodes().slowReads(node).arrive(share(), shipment.hash());
      if (place.mustWait()) {
        place.await(invocation.cancellation(), RetryBudget.current().deadline());
        // Another node may be the one to ask by now.
        return startOn(engine, owner);
      }
    }
    attempts.add(new Attempt(send(shipment, node, owner), engine, shipment));
    if (attempts.size() == 1) {
      EagerThreads.awaitBriefly(attempts.getFirst().exchange().reply());
    }
    return true;
  }

  private Share share() {
    return invocation.cancellation().terms().share();
  }

  private Exchange send(Shipment shipment, Member node, long owner) {
    Request.Read read =
        new Request.Read(
            scope.call(statement, shipment, invocation, node, resend), purpose, recomputations);
    Request request =
        new Request(
            links.newId(),
            owner,
            links.self(),
            read,
            invocation.cancellation().terms(),
            RetryBudget.current().remaining().remainingNanos());
    return invocation
        .draws()
        .track(statement, node, request.id(), owner, () -> Exchange.start(links, node, request));
  }

  private @Nullable Shipment shipmentForB() {
    Shipments.ForB forB = links.shipments().forB(statement, invocation.zone());
    if (forB.blocker() != null
        && (invocation.forced() == Engine.B || !links.nodes().hasEngineA())) {
      throw forB.blocker();
    }
    return forB.shipment();
  }
}
