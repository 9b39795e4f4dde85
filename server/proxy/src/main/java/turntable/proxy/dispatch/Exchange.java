package turntable.proxy.dispatch;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import turntable.catalog.api.Member;
import turntable.engineapi.EngineProtocol;
import turntable.engineapi.Futures;
import turntable.engineapi.Reply;
import turntable.engineapi.Request;
import turntable.net.Deadline;
import turntable.net.EagerThreads;
import turntable.net.Method;
import turntable.net.RpcException;
import turntable.net.Transport;
import turntable.sql.SqlState;

/**
 * One request to one node. Work may take any time, so a node has failed only if it also stops
 * answering probes.
 */
final class Exchange {
  static final long SLICE_NANOS = Duration.ofMillis(50).toNanos();
  private static final Duration LONGEST_WORK = Duration.ofDays(7);

  /** Longer than a garbage collection. Long work is worth more budget, up to the longest fault. */
  private static final long MIN_SILENCE_NANOS = Duration.ofSeconds(1).toNanos();

  /** How long a silent node is given once the allowance is spent. */
  private static final int OVERDUE_SLICES = 4;

  private static final long FIRST_PROBE_NANOS = Duration.ofMillis(90).toNanos();
  private static final long PROBE_EVERY_NANOS = Duration.ofMillis(500).toNanos();
  private static final Duration PROBE_WAIT = Duration.ofSeconds(1);

  private final Links links;
  private final Member node;
  private final Nodes.Health health;
  private final long id;
  private final long started = System.nanoTime();
  private final CompletableFuture<Reply> reply;
  private long heardAtLastSlice;

  /**
   * Counted in slices and not by the clock, so that a proxy which was itself frozen blames no one.
   */
  private int silentSlices;

  private long nextProbe = started + FIRST_PROBE_NANOS;
  private boolean cancelSent;
  private Draws draws = Draws.IGNORED;
  private int overdueSlices;
  private boolean wasIdle;
  private volatile boolean probing;
  private volatile boolean idle;
  private volatile boolean stalled;

  // Written by one probe at a time.
  private volatile long stalledNanos;
  private volatile long lastProbed = started;

  private volatile boolean mayCommit = true;

  private <Q> Exchange(Links links, Member node, long id, Method<Q, Reply> method, Q request) {
    this.links = links;
    this.node = node;
    this.id = id;
    this.health = links.nodes().health(node);
    this.heardAtLastSlice = health.lastHeard();
    this.reply =
        links.transport().call(node.address(), method, request, Deadline.after(LONGEST_WORK));
    Nodes.Health counted = health;
    counted.sent();
    var _ =
        reply.whenComplete((_, failure) -> {
          counted.ended();
          if (failure == null) {
            counted.heard();
          }
        });
  }

  static Exchange start(Links links, Member node, Request request) {
    Exchange exchange = new Exchange(links, node, request.id(), EngineProtocol.RUN, request);
    if (request.terms().traced()) {
      var _ =
          exchange.reply.whenComplete((reply, failure) ->
              request
                  .terms()
                  .log(
                      request.summary()
                          + " on "
                          + node.name()
                          + ": "
                          + (failure == null ? reply.summary() : failure.getMessage()),
                      exchange.started));
    }
    return exchange;
  }

  /** Asks for the next rows of this request's answer. */
  Exchange fetch() {
    return new Exchange(links, node, id, EngineProtocol.FETCH, new EngineProtocol.Id(id))
        .telling(draws);
  }

  Exchange telling(Draws listener) {
    draws = listener;
    return this;
  }

  /** For an exchange that is awaited after others, whose waits are already accounted for. */
  void discountTimeSoFar() {
    lastProbed = System.nanoTime();
    stalledNanos = lastProbed - started;
  }

  Member node() {
    return node;
  }

  CompletableFuture<Reply> reply() {
    return reply;
  }

  long silentNanos() {
    return silentSlices * SLICE_NANOS;
  }

  long elapsedNanos() {
    return System.nanoTime() - started;
  }

  /** False once the node has promised not to commit under the request's commit id. */
  boolean mayCommit() {
    return mayCommit;
  }

  /**
   * Waits for the reply. A cancel is passed on, and the node's reply still awaited, as it may have
   * committed.
   */
  Reply await(Cancellation cancellation, RetryBudget budget) {
    EagerThreads.awaitBriefly(reply);
    while (!Futures.awaitFor(reply, SLICE_NANOS)) {

      if (cancellation.cancelled()) {
        cancel();
      }
      tend(budget);
    }
    return take(budget);
  }

  /**
   * Call it after each slice without a reply. It ends the exchange if the node has been silent for
   * too long.
   */
  void tend(RetryBudget budget) {
    wasIdle |= idle;
    long heard = health.lastHeard();
    silentSlices = heard == heardAtLastSlice ? silentSlices + 1 : 0;
    heardAtLastSlice = heard;
    long now = System.nanoTime();
    boolean overdue = budget.isOverdue(elapsedNanos() - stalledNanos - silentNanos());
    overdueSlices = overdue ? overdueSlices + 1 : 0;
    if (!probing && (silentSlices > 1 || overdue || now - nextProbe > 0)) {
      nextProbe = now + PROBE_EVERY_NANOS;
      probe();
    }
    long allowed =
        Math.clamp(
            elapsedNanos() / 4, MIN_SILENCE_NANOS, RetryBudget.LONGEST_FAULT_IN_ATTEMPT.toNanos());
    // A node that is cut off from the catalog still answers probes, but would only time out.
    boolean expelled =
        elapsedNanos() < RetryBudget.LONGEST_FAULT_IN_ATTEMPT.toNanos()
            && !links.nodes().isInFleet(node);
    if (expelled || silentNanos() > allowed) {
      giveUp(RpcException.Reason.TIMED_OUT, "does not answer");
    } else if (overdue
        && (stalled
            || idle
            || (overdueSlices >= OVERDUE_SLICES && silentSlices >= OVERDUE_SLICES))) {
      giveUp(RpcException.Reason.HANDLER_FAILED, "is not getting on");
    }
  }

  /** In this order, or the node's answer to the cancel could reach a client that sent none. */
  private void giveUp(RpcException.Reason reason, String why) {
    reply.completeExceptionally(new RpcException(reason, node.name() + " " + why));
    cancel();
  }

  private void probe() {
    probing = true;
    var _ =
        links
            .transport()
            .call(
                node.address(),
                EngineProtocol.PROBE,
                new EngineProtocol.Id(id),
                Deadline.after(PROBE_WAIT))
            .whenComplete((progress, _) -> {
              if (progress != null) {
                health.heard();
                idle = progress.idle();
                stalled = progress.stalledNanos() > 0;
                long now = System.nanoTime();
                long before = stalledNanos;
                stalledNanos = before + Math.min(progress.stalledNanos(), now - lastProbed);
                lastProbed = now;
                if (!progress.mayCommit()) {
                  mayCommit = false;
                }
              }
              probing = false;
            });
  }

  /** The reply of an exchange that has ended. Throws RpcException if the node failed. */
  Reply take(RetryBudget budget) {
    budget.noteAttempt(elapsedNanos(), stalledNanos + silentNanos(), wasIdle);
    try {
      Reply answer = Transport.await(reply);
      if (!(answer instanceof Reply.Drew drew)) {
        return answer;
      }
      drew.values().forEach(last -> draws.drew(last.sequenceId(), last.value()));
      return drew.reply();
    } catch (RpcException failure) {
      if (failure.reason() != RpcException.Reason.HANDLER_FAILED) {
        links.nodes().suspect(node);
      }
      if (failure.reason() == RpcException.Reason.DISCONNECTED) {
        budget.noteLost(node);
      }
      throw failure;
    }
  }

  void cancel() {
    if (!cancelSent) {
      cancelSent = true;
      links.transport().send(node.address(), EngineProtocol.CANCEL, new EngineProtocol.Id(id));
    }
  }

  /** The client's error for a reply that is not the one hoped for. */
  static RuntimeException errorOf(Reply reply, Cancellation cancellation) {
    if (reply instanceof Reply.Failed failed) {
      if (failed.state() == SqlState.QUERY_CANCELED) {
        cancellation.throwIfCancelled();
      }
      return failed.toException();
    }
    return new IllegalStateException("unexpected reply " + reply.getClass().getSimpleName());
  }
}
