package turntable.proxy.execution;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.catalog.api.ReadPoint;
import turntable.proxy.dispatch.call.Invocation;
import turntable.proxy.execution.TracedStep.Reach;
import turntable.proxy.plan.CachedPlan;
import turntable.proxy.planning.Planning.Confirmed;
import turntable.proxy.session.StatementHost;
import turntable.sql.SqlException;
import turntable.sql.bind.StepInputs;
import turntable.sql.bind.WriteSteps;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Program;

/**
 * Gives back what the steps of a failed statement drew for rows that no later step had asked for.
 * PostgreSQL would not have made those. It goes from the step that failed to those that it read,
 * and asks each how far it had got at its last row that was needed. It must be closed.
 */
final class StepDraws implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(StepDraws.class);

  private static final int ALL = Integer.MAX_VALUE;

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

  /** The call for a step that begins now, by this plan. */
  Invocation begin(CachedPlan.Step step, CachedPlan plan, Invocation invocation) {
    if (!mayHaveAny) {
      return invocation;
    }
    TracedStep traced =
        plan.callsRoutines()
            ? new StepInProxy(
                host,
                invocation,
                countableHere(step, plan),
                (piece, call) -> onEngine(step, piece, call))
            : onEngine(step, plan, invocation);
    boolean drivesOthers =
        invocation.parameters().stream().anyMatch(PutOffSteps.Asked.class::isInstance);
    runs.put(step, new Run(traced, Traces.now(host), drivesOthers));
    return traced.invocation();
  }

  private StepOnEngine onEngine(CachedPlan.Step step, CachedPlan plan, Invocation call) {
    ReadPoint point = requireNonNull(confirmed.point());
    return new StepOnEngine(
        plan,
        call,
        List.copyOf(StepInputs.readByRows(step.step())),
        host.transaction().work().viewLater(plan.statement(), point),
        point);
  }

  /**
   * The parameters whose rows only the proxy reads. If it counted them, an update or a delete would
   * lock its rows one by one, so that is taken to hash them all first.
   */
  private List<Integer> countableHere(CachedPlan.Step step, CachedPlan plan) {
    Set<Integer> counted = StepInputs.readByRows(step.step());
    if (plan.bound().program() instanceof Program.Write<Plan> write
        && write.command() != Program.Command.INSERT) {
      return List.of();
    }
    plan.pieces(host.services().dispatcher().division())
        .sent()
        .forEach(piece -> counted.removeAll(StepInputs.readBy(piece.bound())));
    return List.copyOf(counted);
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
