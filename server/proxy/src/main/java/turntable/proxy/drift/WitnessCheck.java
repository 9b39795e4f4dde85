package turntable.proxy.drift;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.Engine;
import turntable.catalog.api.Fleet;
import turntable.catalog.api.Member;
import turntable.controlapi.KnownShape.Verdict;
import turntable.engineapi.Builds;
import turntable.engineapi.witness.Answer;
import turntable.engineapi.witness.Trial;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.RpcException;
import turntable.net.TimeLimits;
import turntable.net.Transport;
import turntable.proxy.dispatch.retry.Cancellation;
import turntable.proxy.dispatch.retry.RetryBudget;
import turntable.rewrite.Rewriter;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.memory.Futures;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Rewritten;

/**
 * The first layer. Engine B runs a shape's rewritten text on witness tables, and this proxy's
 * kernel runs the client's own text, as engine A would. So the check goes on working once A is
 * turned off.
 */
final class WitnessCheck {
  private static final Logger LOG = LoggerFactory.getLogger(WitnessCheck.class);

  private static final Duration WAIT_FOR_ONE_NODE = Duration.ofSeconds(2);

  /**
   * Real Spark takes seconds over one shape. A node gets this long while it still answers other
   * calls.
   */
  private static final Duration LONGEST_CHECK = Duration.ofMinutes(2);

  private static final Duration PROBE_EVERY = Duration.ofMillis(500);
  private static final Duration FLEET_POLL = Duration.ofMillis(20);

  /**
   * Each needs a new connection, and hundreds at once would stall a proxy that has just started.
   */
  private static final int NODES_ASKED_AT_ONCE = 4;

  private final Transport transport;
  private final Catalog catalog;
  private final Shapes shapes;
  private final Findings findings;
  private final long rulesBuild = Builds.of(Rewriter.class, Plan.class);
  private volatile long builds;
  private final Map<Member, Long> buildOf = new ConcurrentHashMap<>();
  private long buildsFromFleet = -1;

  WitnessCheck(Transport transport, Catalog catalog, Shapes shapes, Findings findings) {
    this.transport = transport;
    this.catalog = catalog;
    this.shapes = shapes;
    this.findings = findings;
  }

  /**
   * Names the rules and the engine B builds that are running. A verdict counts only under the
   * builds that gave it.
   */
  long builds() {
    return builds;
  }

  /** Called often; it asks only nodes that are new, a few at a time. */
  synchronized void refreshBuilds() {
    Fleet fleet = catalog.fleet();
    if (fleet.version() == buildsFromFleet) {
      return;
    }
    Set<Member> nodes = new HashSet<>(fleet.withRole(Member.Role.ENGINE_B));
    buildOf.keySet().retainAll(nodes);
    List<Member> unknown = new ArrayList<>(nodes);
    unknown.removeIf(buildOf::containsKey);
    Collections.shuffle(unknown);
    Map<Member, CompletableFuture<Long>> asked = new HashMap<>();
    unknown.stream()
        .limit(NODES_ASKED_AT_ONCE)
        .forEach(node ->
            asked.put(
                node,
                transport.call(
                    node.address(),
                    Trial.BUILD,
                    Method.NOTHING,
                    Deadline.after(WAIT_FOR_ONE_NODE))));
    asked.forEach((node, build) -> buildOf.put(node, Transport.await(build)));
    if (!buildOf.isEmpty()) {
      builds =
          buildOf.values().stream()
              .distinct()
              .sorted()
              .reduce(rulesBuild, (all, build) -> all * 1_000_003 + build);
    }
    if (buildOf.size() == nodes.size()) {
      buildsFromFleet = fleet.version();
    }
  }

  /**
   * Gives the shape a verdict under today's builds, unless it has one that stands. Throws
   * RpcException if no node of engine B answers.
   */
  void ensure(Watch watch) {
    while (true) {
      List<Member> nodes = catalog.fleet().withRole(Member.Role.ENGINE_B);
      try {
        judge(watch);
        return;
      } catch (RpcException e) {
        // A restart replaces nodes under a check, and the last of a build has no stand-in.
        if (catalog.fleet().members().containsAll(nodes)) {
          throw e;
        }
        // The verdict must not count for a build that has gone.
        refreshBuilds();
      }
    }
  }

  private void judge(Watch watch) {
    watch.checking.lock();
    try {
      long under = builds;
      Rewritten rewritten =
          watch.judgedUnder(under) && watch.known.verdict() != Verdict.DRIFTED
              ? null
              : rewrite(watch);
      if (rewritten != null) {
        Verdict verdict =
            shapes.hasPassedElsewhere(watch.key, under)
                    || new WitnessRuns(watch, findings, request -> onEachBuild(watch, request))
                        .agree(rewritten)
                ? Verdict.PASSED
                : Verdict.DRIFTED;
        shapes.update(watch, shape -> shape.judged(verdict, under, ""));
      }
    } catch (SqlException e) {
      if (e.state() != SqlState.BEYOND_ENGINE && e.state() != SqlState.INTERNAL_ERROR) {
        throw e;
      }
      block(watch, e, null);
    } catch (RuntimeException | StackOverflowError failure) {
      if (failure instanceof RpcException) {
        throw failure;
      }
      LOG.error("a witness check failed", failure);
      if (!Answer.isBug(failure)) {
        throw new RpcException(RpcException.Reason.HANDLER_FAILED, failure.toString());
      }
      block(watch, new SqlException(SqlState.BEYOND_ENGINE, "its check failed: " + failure), null);
    } finally {
      watch.checking.unlock();
    }
  }

  /**
   * As {@link #ensure}, but throws RpcException once a client has waited long enough. The check
   * goes on.
   */
  void ensureWithin(Watch watch, Deadline deadline, Cancellation cancellation) {
    awaitUnless(() -> ensure(watch), deadline::passed, cancellation);
  }

  /** As {@link #ensureWithin}, for a client to whom engine B's work on the check is no wait. */
  void ensureAtPaceOfB(Watch watch, RetryBudget budget, Cancellation cancellation) {
    awaitAtPaceOfB(() -> ensure(watch), watch, budget, cancellation);
  }

  static void awaitAtPaceOfB(
      Runnable work, Watch watch, RetryBudget budget, Cancellation cancellation) {
    AtomicLong noted = new AtomicLong(watch.trialNanos.get());
    Runnable noteWork =
        () -> {
          long worked = watch.trialNanos.get();
          long more = worked - noted.getAndSet(worked);
          if (more > 0) {
            budget.noteWork(more);
          }
        };
    awaitUnless(
        work,
        () -> {
          noteWork.run();
          return budget.deadline().passed();
        },
        cancellation);
    noteWork.run();
  }

  private static void awaitUnless(
      Runnable work, BooleanSupplier overdue, Cancellation cancellation) {
    CompletableFuture<Void> check = CompletableFuture.runAsync(work, Thread::startVirtualThread);
    while (!Futures.awaitFor(check, FLEET_POLL.toNanos())) {
      cancellation.throwIfCancelled();
      if (overdue.getAsBoolean()) {
        throw new RpcException(RpcException.Reason.TIMED_OUT, "the check is still under way");
      }
    }
    Transport.await(check);
  }

  /** Records that engine B, as it is today, cannot run the shape. */
  void block(Watch watch, SqlException limit, @Nullable Long gaveUpAtMillis) {
    watch.beyondEngine = true;
    shapes.update(
        watch,
        shape ->
            shape.judged(Verdict.BLOCKED, builds, limit.getMessage()).givenUpAt(gaveUpAtMillis));
  }

  /** The shape in B's dialect, or null once it is recorded as blocked. */
  @Nullable Rewritten rewrite(Watch watch) {
    try {
      Rewritten rewritten =
          Rewriter.rewrite(watch.example.statement().shipped(), watch.example.zone());
      watch.rules = rewritten.rules();
      return rewritten;
    } catch (SqlException refusal) {
      shapes.update(watch, shape -> shape.judged(Verdict.BLOCKED, builds, refusal.getMessage()));
      return null;
    }
  }

  private Stream<List<Answer>> onEachBuild(Watch watch, Trial.Request request) {
    return nodesByBuild().stream().map(nodes -> onEngineB(nodes, watch, request));
  }

  /** A node that has just started takes a moment to appear in the fleet. */
  private List<Member> awaitEngineB() {
    Deadline deadline = Deadline.after(WAIT_FOR_ONE_NODE);
    while (catalog.fleet().writer(Engine.B, 0) == null && !deadline.passed()) {
      LockSupport.parkNanos(FLEET_POLL.toNanos());
    }
    return catalog.fleet().withRole(Member.Role.ENGINE_B);
  }

  /** During an upgrade a shape must pass on each build, as any of them may run it. */
  private Collection<List<Member>> nodesByBuild() {
    List<Member> nodes = awaitEngineB();
    Map<Long, List<Member>> known = new HashMap<>();
    for (Member node : nodes) {
      Long build = buildOf.get(node);
      if (build != null) {
        known.computeIfAbsent(build, _ -> new ArrayList<>()).add(node);
      }
    }
    return known.isEmpty() ? List.of(nodes) : known.values();
  }

  private List<Answer> onEngineB(List<Member> nodes, Watch watch, Trial.Request request) {
    RpcException failure =
        new RpcException(RpcException.Reason.NOT_SENT, "no engine B node is running");
    for (int attempt = 0; attempt < Math.min(3, nodes.size()); attempt++) {
      try {
        return onNode(nodes.get(Math.floorMod(watch.key + attempt, nodes.size())), watch, request);
      } catch (RpcException e) {
        failure = e;
      }
    }
    throw failure;
  }

  List<Answer> onNode(Member node, Watch watch, Trial.Request request) {
    CompletableFuture<Trial.Answers> reply =
        transport.call(node.address(), Trial.RUN, request, Deadline.after(LONGEST_CHECK));
    long heardAt = System.nanoTime();
    while (!awaitUnlessReplaced(reply, node, Deadline.after(PROBE_EVERY))) {
      Deadline patience =
          Deadline.after(
              hasStandIns(node) ? WAIT_FOR_ONE_NODE.minus(PROBE_EVERY) : TimeLimits.DRIFT_CHECK);
      CompletableFuture<Long> probe =
          transport.call(node.address(), Trial.BUILD, Method.NOTHING, patience);
      awaitUnlessReplaced(probe, node, patience);
      Transport.await(probe);
      heardAt = watch.noteWorkOfBSince(heardAt);
    }
    Trial.Answers answers = Transport.await(reply);
    watch.noteWorkOfBSince(heardAt);
    if (answers.limit() != null) {
      throw new SqlException(SqlState.BEYOND_ENGINE, answers.limit());
    }
    return answers.answers();
  }

  /** There is one batch node, so giving it up early would only throw its work away. */
  private static boolean hasStandIns(Member node) {
    return node.role() != Member.Role.BATCH;
  }

  /** Whether the answer came by the deadline. The catalog notices a silent node sooner. */
  private boolean awaitUnlessReplaced(CompletableFuture<?> answer, Member node, Deadline deadline) {
    while (!Futures.awaitFor(answer, FLEET_POLL.toNanos()) && !deadline.passed()) {
      if (hasStandIns(node) && !catalog.fleet().members().contains(node)) {
        throw new RpcException(RpcException.Reason.TIMED_OUT, node.name() + " has left the fleet");
      }
    }
    return answer.isDone();
  }
}
