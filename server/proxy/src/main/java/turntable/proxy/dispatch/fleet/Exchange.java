package turntable.proxy.dispatch.fleet;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.CommitId;
import turntable.catalog.api.Member;
import turntable.engineapi.EngineProtocol;
import turntable.engineapi.Reply;
import turntable.engineapi.Request;
import turntable.net.Deadline;
import turntable.net.EagerThreads;
import turntable.net.Method;
import turntable.net.RpcException;
import turntable.net.TimeLimits;
import turntable.net.Transport;
import turntable.proxy.dispatch.retry.Cancellation;
import turntable.proxy.dispatch.retry.Effect;
import turntable.proxy.dispatch.retry.RetryBudget;
import turntable.sql.SqlState;
import turntable.sql.memory.Futures;

/**
 * One request to one node. Work may take any time, so a node has failed only if it also stops
 * answering probes.
 */
public final class Exchange {
  public static final long SLICE_NANOS = RetryBudget.SLICE_NANOS;

  /** A node that has answered nothing for this long may be frozen, so a read asks another too. */
  public static final long HEDGE_AFTER_NANOS = Duration.ofMillis(200).toNanos();

  private static final Duration LONGEST_WORK = Duration.ofDays(7);

  /** A request that has stood in a queue for this long is looked at only every few slices. */
  private static final long LONG_QUEUE_NANOS = TimeLimits.SILENCE.toNanos();

  private static final int SLICES_IN_QUEUE = 4;

  /** In a crowd, about so many of one node's queued requests are looked at in each slice. */
  private static final int REQUESTS_PER_SLICE = 100;

  /** How long a node is given to answer once the deadline has passed, or it is suspect. */
  private static final int OVERDUE_SLICES = 4;

  /** An answer to a probe shows no more work than this, however long ago the last one was. */
  private static final long VOUCHED_NANOS = TimeLimits.PROBE_EVERY.toNanos() * 3 / 2;

  private static final long SEEN_TO_WORK_NANOS = Duration.ofMillis(400).toNanos();

  /** Probes tell little of a shorter exchange, so only what its node measured counts as work. */
  private static final long PROBED_NANOS = 2 * TimeLimits.PROBE_EVERY.toNanos();

  /** Work of this length also has turns to wait for, and helpers that its node does not time. */
  private static final long LONG_BY_NATURE_NANOS = Duration.ofMillis(250).toNanos();

  static final long FIRST_PROBE_NANOS = Duration.ofMillis(90).toNanos();

  private final Links links;
  private final Member node;
  private final Nodes.Health health;
  private final long id;
  private final long owner;
  private final boolean mayCommit;
  private final boolean hasNoSnapshot;
  private final boolean limpedAtStart;
  private final long started = System.nanoTime();
  private final CompletableFuture<Reply> reply;

  /** If the request may commit, this outlasts a {@code reply} that was given up. */
  private final CompletableFuture<Reply> call;

  private long heardAtLastSlice;
  private long stepsAtLastSlice;

  /**
   * Counted in slices and not by the clock, so that a proxy which was itself frozen blames no one.
   */
  private int silentSlices;

  private long nextProbe = started + FIRST_PROBE_NANOS;
  private volatile boolean cancelSent;
  private Consumer<Reply.Drew> draws = _ -> {};
  private Function<Supplier<Exchange>, Exchange> fetching = Supplier::get;
  private Reply.@Nullable Recomputed recomputed;
  private int step;
  private boolean fetchesTracked;
  private BooleanSupplier lastChance = () -> false;
  private int overdueSlices;
  private int cancelledSlices;
  private long excusedNanos;
  private volatile boolean probing;

  // Written by one probe at a time.
  private volatile EngineProtocol.Progress progress = EngineProtocol.Progress.UNKNOWN;
  private volatile long stalledNanos;
  private volatile long lastProbed = started;
  private volatile long commitPosition;
  private volatile boolean leavesCommit;

  private <Q> Exchange(
      Links links, Member node, long id, long owner, Method<Q, Reply> method, Q request) {
    this(
        links,
        node,
        id,
        owner,
        request instanceof Request run && run.mayCommit(),
        request instanceof Request run && run.hasNoSnapshot(),
        () ->
            links.transport().call(node.address(), method, request, Deadline.after(LONGEST_WORK)));
  }

  private Exchange(
      Links links,
      Member node,
      long id,
      long owner,
      boolean mayCommit,
      boolean hasNoSnapshot,
      Supplier<CompletableFuture<Reply>> send) {
    this.owner = owner;
    this.links = links;
    this.node = node;
    this.id = id;
    this.mayCommit = mayCommit;
    this.hasNoSnapshot = hasNoSnapshot;
    this.limpedAtStart = links.nodes().limps(node);
    this.health = links.nodes().health(node);
    this.heardAtLastSlice = health.lastHeard();
    this.call = send.get();
    this.reply = mayCommit ? call.copy() : call;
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

  public static Exchange start(Links links, Member node, Request request) {
    Exchange exchange =
        new Exchange(links, node, request.id(), request.owner(), EngineProtocol.RUN, request);
    exchange.step = request.step();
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

  /** Takes over the wait for a write that a batch has sent. */
  public static Exchange ofBatchedWrite(
      Links links, Member node, long id, CompletableFuture<Reply> reply) {
    return new Exchange(links, node, id, id, true, true, () -> reply);
  }

  /** Asks for the next rows of this request's answer. */
  Exchange fetch() {
    return fetching
        .apply(() ->
            new Exchange(links, node, id, owner, EngineProtocol.FETCH, new EngineProtocol.Id(id)))
        .telling(draws);
  }

  /** Has the next fetch started by way of {@code wrapper}. */
  public void fetchThrough(Function<Supplier<Exchange>, Exchange> wrapper) {
    fetching = wrapper;
    fetchesTracked = true;
  }

  /** Whether its node is about to stop, and its rows may be fetched before the client asks. */
  boolean isWorthDraining() {
    return !fetchesTracked && links.catalog().fleet().standsAside(node);
  }

  /** While no other node could take the request over, a silent one is given much longer. */
  public void bearSilenceWhile(BooleanSupplier cannotBeRepeated) {
    lastChance = cannotBeRepeated;
  }

  public Exchange telling(Consumer<Reply.Drew> listener) {
    draws = listener;
    return this;
  }

  /** For an exchange that is awaited after others, whose waits are already accounted for. */
  public void discountTimeSoFar() {
    lastProbed = System.nanoTime();
    stalledNanos = lastProbed - started;
  }

  public Member node() {
    return node;
  }

  public CompletableFuture<Reply> reply() {
    return reply;
  }

  public long silentNanos() {
    return silentSlices * SLICE_NANOS;
  }

  long elapsedNanos() {
    return System.nanoTime() - started;
  }

  /**
   * The request's commit id, at the newest position that the node is known to have taken for it.
   */
  public CommitId renewed(CommitId given) {
    return new CommitId(Math.max(given.position(), commitPosition), given.unique());
  }

  /** Whether the node has said that this request will not commit by itself. */
  public boolean leavesCommit() {
    return leavesCommit;
  }

  private boolean isQueued() {
    return progress.activity() == EngineProtocol.Activity.AWAITING_LOCK;
  }

  private long workedNanos(EngineProtocol.Queued queued, boolean stillQueued) {
    long unseen = System.nanoTime() - lastProbed;
    long sinceProbe = stillQueued ? unseen : Math.max(silentNanos(), unseen - VOUCHED_NANOS);
    return Math.max(0, elapsedNanos() - stalledNanos - queued.nanos() - sinceProbe);
  }

  private void excuse(EngineProtocol.Queued queued, RetryBudget budget) {
    if (queued.nanos() > SLICE_NANOS) {
      // Those behind it in that queue wait for all that its transaction has yet to do.
      EagerThreads.beLate();
    }
    budget.excuse(queued.excusedNanos() - excusedNanos);
    excusedNanos = Math.max(excusedNanos, queued.excusedNanos());
  }

  /**
   * Waits for the reply. A cancel is passed on, and the node's reply still awaited: briefly, or if
   * it may have committed for as long as it answers probes.
   */
  public Reply await(Cancellation cancellation, RetryBudget budget) {
    return await(cancellation, budget, () -> {});
  }

  /**
   * For a step that a cancelled statement may still need. It is stopped only once it is overdue.
   */
  public Reply awaitUnlessOverdue(RetryBudget budget) {
    try {
      return await(new Cancellation(), budget, budget::checkCancelled);
    } finally {
      if (!reply.isDone()) {
        giveUp(RpcException.Reason.HANDLER_FAILED, "is no longer awaited");
      }
    }
  }

  /** {@code eachSlice} runs on this thread whenever a slice has passed without a reply. */
  public Reply await(Cancellation cancellation, RetryBudget budget, Runnable eachSlice) {
    EagerThreads.awaitBriefly(reply);
    for (int slices = 1; !Futures.awaitSlice(reply, slices * SLICE_NANOS); ) {
      eachSlice.run();
      cancellation.whenCancelled(this::cancel);
      tend(budget, slices);
      int inQueue = slicesInQueue();
      slices =
          isQueued()
                  && silentSlices == 0
                  && !cancelSent
                  && progress.queued().nanos() > LONG_QUEUE_NANOS
                  && budget.deadline().remainingNanos() > inQueue * SLICE_NANOS
              ? inQueue
              : 1;
    }
    cancellation.whenCancelled(null);
    return take(budget);
  }

  /**
   * A crowd looks less often, or one row's queue would take the node's processors. A transaction
   * must still be seen to get on, for the sake of those behind it. Any write must renew its commit
   * id.
   */
  private int slicesInQueue() {
    Duration longest = mayCommit ? TimeLimits.COMMIT_ID.dividedBy(2) : TimeLimits.PROBE_EVERY;
    return Math.clamp(
        health.inFlight() / REQUESTS_PER_SLICE,
        SLICES_IN_QUEUE,
        (int) (longest.toNanos() / SLICE_NANOS));
  }

  /**
   * Call it after each slice without a reply. It ends the exchange if the node has been silent for
   * too long.
   */
  public void tend(RetryBudget budget) {
    tend(budget, 1);
  }

  private void tend(RetryBudget budget, int slices) {
    EngineProtocol.Progress last = progress;
    boolean queued = isQueued();
    long heard = health.lastHeard();
    long steps = links.transport().largeTransferSteps(node.address());
    silentSlices =
        heard == heardAtLastSlice && steps == stepsAtLastSlice ? silentSlices + slices : 0;
    stepsAtLastSlice = steps;
    heardAtLastSlice = heard;
    excuse(last.queued(), budget);
    if (isSeenToWork(last)) {
      budget.noteGettingOn();
    }
    long now = System.nanoTime();
    long worked = workedNanos(last.queued(), queued);
    boolean overdue = budget.isOverdue(worked, last.computedNanos());
    overdueSlices = overdue ? overdueSlices + 1 : 0;
    cancelledSlices += cancelSent ? 1 : 0;
    if (!probing
        && (silentSlices > 1
            || overdue
            || cancelSent
            || now + slices * SLICE_NANOS - nextProbe > 0)) {
      nextProbe = now + TimeLimits.PROBE_EVERY.toNanos();
      probe(overdue);
    }
    long longest = TimeLimits.LONGEST_SILENCE.toNanos();
    // A node that is cut off from the catalog still answers probes, but would only time out.
    boolean expelled =
        elapsedNanos() - last.queued().nanos() < longest && !links.nodes().isInFleet(node);
    // Until then a node that hears of the deadline can refuse the request, which leaves no doubt.
    boolean stuck = last.stalledNanos() > 0 || overdueSlices > OVERDUE_SLICES;
    // Others may have waited out the silence already.
    boolean knownSilent =
        silentSlices >= OVERDUE_SLICES
            && worked < TimeLimits.SILENCE.toNanos()
            && links.nodes().isSuspect(node);
    boolean lost =
        lastChance.getAsBoolean()
            ? silentNanos() > 2 * longest
            : expelled
                || knownSilent
                || silentNanos() > Math.clamp(worked / 4, TimeLimits.SILENCE.toNanos(), longest);
    if (lost) {
      giveUp(RpcException.Reason.TIMED_OUT, "does not answer");
    } else if ((overdue && stuck) || last.stalledNanos() == EngineProtocol.Progress.FOR_GOOD) {
      giveUp(RpcException.Reason.HANDLER_FAILED, "is not getting on");
    } else if (cancelledSlices > OVERDUE_SLICES
        && (!mayCommit || leavesCommit || silentNanos() > TimeLimits.SILENCE.toNanos())) {
      // It may be waiting for another node, and notice the cancel only then.
      giveUp(RpcException.Reason.HANDLER_FAILED, "has not stopped");
    } else if (queued && !limpedAtStart && links.nodes().limps(node)) {
      // It may be cut off from the lock's holder, whom the table's next writer can ask.
      giveUp(RpcException.Reason.HANDLER_FAILED, "has lost its tables to another node");
    }
  }

  /**
   * Whether its node has said that it is at work, asleep, or behind a client that keeps its lock.
   */
  public boolean isUnderWay() {
    EngineProtocol.Progress last = progress;
    return isSeenToWork(last)
        || last.activity() == EngineProtocol.Activity.SLEEPING
        || last.queued().excusedNanos() > 0;
  }

  /** An attempt that has only just begun shows nothing, as it may be one of many that fail. */
  private boolean isSeenToWork(EngineProtocol.Progress last) {
    return !isQueued()
        && last.stalledNanos() == 0
        && silentSlices < OVERDUE_SLICES
        && (last.computedNanos() > SLICE_NANOS
            || lastProbed - started - stalledNanos - last.queued().nanos() > SEEN_TO_WORK_NANOS);
  }

  /** In this order, or the node's answer to the cancel could reach a client that sent none. */
  private void giveUp(RpcException.Reason reason, String why) {
    reply.completeExceptionally(new RpcException(reason, node.name() + " " + why));
    cancel();
  }

  private void probe(boolean overdue) {
    probing = true;
    var _ =
        links
            .transport()
            .call(
                node.address(),
                EngineProtocol.PROBE,
                new EngineProtocol.Probe(
                    id, mayCommit ? links.positions().keepFresh() : 0, overdue),
                Deadline.after(TimeLimits.SILENCE))
            .whenComplete((answer, _) -> {
              if (answer != null) {
                health.heard();
                long now = System.nanoTime();
                long before = stalledNanos;
                stalledNanos = before + waitedOf(now - lastProbed, answer);
                lastProbed = now;
                progress = answer;
                if (answer.leavesCommit()) {
                  leavesCommit = true;
                }
                if (answer.position() != 0) {
                  commitPosition = answer.position();
                }
              }
              probing = false;
            });
  }

  /** How much of the time before an answer to a probe was neither work nor spent in a queue. */
  private long waitedOf(long nanos, EngineProtocol.Progress answer) {
    long unqueued =
        nanos - Math.clamp(answer.queued().nanos() - progress.queued().nanos(), 0, nanos);
    return answer.activity() == EngineProtocol.Activity.ABSENT
        ? unqueued
        : Math.clamp(Math.max(answer.stalledNanos(), unqueued - VOUCHED_NANOS), 0, unqueued);
  }

  /** The reply of an exchange that has ended. Throws RpcException if the node failed. */
  public Reply take(RetryBudget budget) {
    try {
      Reply answer = Transport.await(reply);
      EngineProtocol.Queued queued = progress.queued();
      long computed = 0;
      if (answer instanceof Reply.Waited waited) {
        computed = waited.computedNanos();
        queued = waited.queued();
        answer = waited.reply();
      }
      if (answer instanceof Reply.Recomputed beyond) {
        recomputed = beyond;
        answer = beyond.reply();
      }
      excuse(queued, budget);
      budget.noteQueued(queued.nanos() - queued.excusedNanos());
      long worked = workedNanos(queued, false);
      budget.noteAttempt(
          worked < PROBED_NANOS && computed < LONG_BY_NATURE_NANOS
              ? Math.min(worked, computed)
              : worked,
          computed,
          !(answer instanceof Reply.Again));
      Reply taken = noteDraws(answer);
      if (mayCommit
          && recomputed == null
          && taken instanceof Reply.Written written
          && written.staged() == null) {
        Effect.noteMade();
      }
      if (!(taken instanceof Reply.Failed failed) || failed.state() != SqlState.SNAPSHOT_TOO_OLD) {
        return taken;
      }
      // Nothing keeps clean-up from a version that a writer or this proxy merely remembers.
      return hasNoSnapshot
          ? new Reply.Again(Reply.Why.STEP_BY_STEP)
          : MissingFile.explain(links, failed, owner, budget);
    } catch (RpcException failure) {
      links.open().noteMishap(owner, log -> log.addUnanswered(id, step));
      budget.noteAttempt(workedNanos(progress.queued(), isQueued()), 0, false);
      if (failure.reason() == RpcException.Reason.TIMED_OUT) {
        links.nodes().suspectAsSilent(node);
      } else if (failure.reason() != RpcException.Reason.HANDLER_FAILED) {
        links.nodes().suspect(node);
      }
      // A request that stood in a lock's queue has not ended its node.
      if (failure.reason() == RpcException.Reason.DISCONNECTED && !isQueued()) {
        budget.noteLost(node);
      }
      throw failure;
    }
  }

  /** Null unless the reply that has been taken came inside one. */
  public Reply.@Nullable Recomputed recomputed() {
    return recomputed;
  }

  /** For a write that was given up and then found committed: its answer, if that has come. */
  public Reply.@Nullable Written lateAnswer(Duration wait) {
    if (!awaitAwake(call, wait.toNanos()) || call.isCompletedExceptionally()) {
      return null;
    }
    Reply answer = call.join().withoutTimes();
    return switch (noteDraws(answer)) {
      case Reply.Written written -> written;
      case Reply.InDoubt(Reply.Written written) -> written;
      default -> null;
    };
  }

  /** Counts in slices, so that this proxy's own pauses do not use up the other node's time. */
  static boolean awaitAwake(CompletableFuture<?> answer, long nanos) {
    for (long left = nanos; left > 0 && !answer.isDone(); ) {
      long slice = Math.min(left, SLICE_NANOS);
      long start = System.nanoTime();
      Futures.awaitFor(answer, slice);
      long took = System.nanoTime() - start;
      left -= took > 2 * SLICE_NANOS ? slice : took;
    }
    return answer.isDone();
  }

  private Reply noteDraws(Reply answer) {
    if (!(answer instanceof Reply.Drew drew)) {
      return answer;
    }
    draws.accept(drew);
    return drew.reply();
  }

  public void cancel() {
    if (!cancelSent) {
      cancelSent = true;
      links.open().noteMishap(owner, log -> log.addGivenUp(id));
      links.transport().send(node.address(), EngineProtocol.CANCEL, new EngineProtocol.Id(id));
    }
  }

  /** The client's error for a reply that is not the one hoped for. */
  public static RuntimeException errorOf(Reply reply, Cancellation cancellation) {
    if (reply instanceof Reply.Failed failed) {
      if (failed.state() == SqlState.QUERY_CANCELED) {
        cancellation.throwIfCancelled();
      }
      return failed.toException();
    }
    return new IllegalStateException("unexpected reply " + reply.getClass().getSimpleName());
  }
}
