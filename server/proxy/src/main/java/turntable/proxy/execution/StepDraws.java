package turntable.proxy.execution;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.catalog.api.ReadPoint;
import turntable.proxy.dispatch.QueryView;
import turntable.proxy.dispatch.call.Invocation;
import turntable.proxy.execution.TracedStep.Reach;
import turntable.proxy.plan.CachedPlan;
import turntable.proxy.planning.Planning.Confirmed;
import turntable.proxy.session.StatementHost;
import turntable.sql.SqlException;
import turntable.sql.bind.StepInputs;
import turntable.sql.bind.WriteSteps;

/**
 * Gives back what the steps of a failed statement drew for rows that no later step had asked for.
 * PostgreSQL would not have made those. It goes from the step that failed to those that it read,
 * and asks each how far it had got at its last row that was needed. It must be closed.
 */
final class StepDraws implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(StepDraws.class);

  private static final int ALL = Reach.ALL;

  private static final class Run {
    final TracedStep traced;
    final Traces start;

    /** Whether other steps run as it asks for their rows, so that its draws include theirs. */
    final boolean drivesOthers;

    @Nullable Traces end;

    Run(TracedStep traced, Traces start, boolean drivesOthers) {
      this.drivesOthers = drivesOthers;
      this.traced = traced;
      this.start = start;
    }
  }

  private final StatementHost host;
  private final Confirmed confirmed;
  private final List<CachedPlan.Step> steps;
  private final boolean mayHaveAny;

  /** After the first step, {@code currval} may show a value of a row that nobody asks for. */
  private long looksBefore = -1;

  private final IdentityHashMap<CachedPlan.Step, Run> runs = new IdentityHashMap<>(2);

  StepDraws(StatementHost host, Confirmed confirmed) {
    this.host = host;
    this.confirmed = confirmed;
    this.steps = confirmed.plan().steps();
    this.mayHaveAny =
        steps.stream()
                .filter(step -> step.step().feeds() >= 0)
                .anyMatch(
                    step -> step.plan().statement().namesSequence() || step.plan().callsRoutines())
            && host.services().dispatcher().division().isThird();
  }

  /** The call for a step that begins now, as {@code own}. */
  Invocation begin(CachedPlan.Step step, Confirmed own, Invocation invocation) {
    return begin(step, own, invocation, CachedPlan::writes);
  }

  /** Likewise for one that takes only the call's parameters, and so traces none of its pieces. */
  Invocation beginInTurns(CachedPlan.Step step, Confirmed own, Invocation invocation) {
    return begin(step, own, invocation, _ -> true);
  }

  private Invocation begin(
      CachedPlan.Step step, Confirmed own, Invocation invocation, Predicate<CachedPlan> untraced) {
    if (!mayHaveAny) {
      return invocation;
    }
    CachedPlan plan = own.plan();
    ReadPoint point = requireNonNull(confirmed.point());
    Supplier<QueryView> views =
        own.runner() instanceof QueryView view
            ? view::copy
            : host.transaction().work().viewLater(plan.statement(), point);
    boolean counts = runs.values().stream().anyMatch(StepDraws::hasDrawn);
    List<Integer> counted =
        counts ? List.copyOf(StepInputs.countable(step.step(), plan.callsRoutines())) : List.of();
    TracedStep traced =
        plan.callsRoutines()
            ? new StepInProxy(
                host,
                step.step(),
                invocation,
                notReadBy(untraced, counted, plan),
                (piece, call) -> new StepOnEngine(piece, call, counted, views, point))
            : new StepOnEngine(plan, invocation, counted, views, point);
    boolean drivesOthers =
        invocation.parameters().stream().anyMatch(PutOffSteps.Asked.class::isInstance);
    runs.put(step, new Run(traced, Traces.now(host), drivesOthers));
    return traced.invocation();
  }

  /** Leaves out the inputs that these pieces of the plan read. */
  private List<Integer> notReadBy(
      Predicate<CachedPlan> untraced, List<Integer> inputs, CachedPlan plan) {
    List<Integer> left = new ArrayList<>(inputs);
    plan.pieces(host.services().dispatcher().division()).sent().stream()
        .filter(untraced)
        .forEach(piece -> left.removeAll(StepInputs.readBy(piece.bound())));
    return left;
  }

  void end(CachedPlan.Step step) {
    Run run = runs.get(step);
    if (run != null) {
      run.traced.end();
      run.end = Traces.now(host);
      looksBefore = looksBefore < 0 ? host.transaction().sequences().looks() : looksBefore;
    }
  }

  /**
   * A failure here only leaves a gap, and must not take the place of the statement's own error.
   *
   * @param passed the steps' parameters
   * @param shown whether the client may have seen rows of the main step
   */
  void giveBackAfter(SqlException error, List<@Nullable Object> passed, boolean shown) {
    if (error.origin() != SqlException.Origin.POSTGRES
        || runs.values().stream().noneMatch(StepDraws::hasDrawn)
        || host.transaction().sequences().looks() != looksBefore) {
      return;
    }
    try {
      host.drawn().giveBackAfter(needed(passed, shown));
    } catch (RuntimeException failure) {
      LOG.debug("Could not retrace the steps of a statement", failure);
    }
  }

  private static boolean hasDrawn(Run run) {
    return run.end != null && !run.end.draws().equals(run.start.draws());
  }

  /** As a mark. */
  private Map<Long, Long> needed(List<@Nullable Object> passed, boolean shown) {
    Map<Long, Long> needed = new HashMap<>(host.drawn().mark());
    Map<Integer, Integer> asked = new HashMap<>();
    List<WriteSteps.Step> order =
        StepInputs.asAskedFor(steps.stream().map(CachedPlan.Step::step).toList());
    int failedAt =
        runs.entrySet().stream()
            .filter(each -> each.getValue().end == null)
            .mapToInt(each -> order.indexOf(each.getKey().step()))
            .max()
            .orElse(ALL);
    for (CachedPlan.Step step : steps.reversed()) {
      Run run = runs.get(step);
      if (run == null) {
        continue;
      }
      int feeds = step.step().feeds();
      int wanted = asked.getOrDefault(feeds, order.indexOf(step.step()) > failedAt ? 0 : ALL);
      List<?> rows = feeds < 0 ? null : (List<?>) requireNonNull(passed.get(feeds));
      Set<Integer> inputs = StepInputs.readBy(step.step().statement());
      Reach reach;
      if (run.end == null) {
        reach = inputs.isEmpty() ? Reach.UNKNOWN : run.traced.atFailure();
      } else if (step.step().locksOnly() || run.drivesOthers || (rows == null && shown)) {
        reach = Reach.UNKNOWN;
      } else if (rows == null || wanted > rows.size()) {
        reach = inputs.isEmpty() ? Reach.UNKNOWN : run.traced.atEnd(rows);
      } else {
        reach = wanted > 0 ? run.traced.after(rows.subList(0, wanted)) : beforeStart(run, inputs);
      }
      inputs.forEach(
          input -> asked.merge(input, reach.asked().getOrDefault(input, ALL), Math::max));
      lower(needed, run, reach);
    }
    return needed;
  }

  private static Reach beforeStart(Run run, Set<Integer> inputs) {
    Traces end = requireNonNull(run.end);
    if (end.notices() != run.start.notices()) {
      return Reach.UNKNOWN;
    }
    Map<Long, Long> drawn = new HashMap<>(end.draws());
    drawn.replaceAll((id, all) -> all - run.start.draws().getOrDefault(id, 0L));
    Map<Integer, Integer> none = new HashMap<>();
    inputs.forEach(input -> none.put(input, 0));
    return new Reach(drawn, none);
  }

  /** A sequence stays where it is if a later step needs any of its values. */
  private static void lower(Map<Long, Long> needed, Run run, Reach reach) {
    Traces end = run.end;
    if (end != null) {
      reach
          .unneeded()
          .forEach((id, count) -> {
            long all = end.draws().getOrDefault(id, 0L);
            needed.replace(id, all, Math.max(all - count, run.start.draws().getOrDefault(id, 0L)));
          });
    }
  }

  @Override
  public void close() {
    for (Run run : runs.values()) {
      if (run.traced instanceof StepInProxy own) {
        own.forgetCounts();
      }
    }
  }
}
