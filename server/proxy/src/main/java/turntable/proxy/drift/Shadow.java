package turntable.proxy.drift;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.Engine;
import turntable.catalog.api.ReadPoint;
import turntable.controlapi.DriftReport;
import turntable.engineapi.Recomputation;
import turntable.engineapi.witness.Answer;
import turntable.engineapi.witness.Sample;
import turntable.proxy.dispatch.Dispatcher;
import turntable.proxy.dispatch.call.CallBasis;
import turntable.proxy.dispatch.call.Invocation;
import turntable.proxy.dispatch.call.RowsRead;
import turntable.proxy.dispatch.call.Runner;
import turntable.proxy.dispatch.retry.Cancellation;
import turntable.proxy.dispatch.statement.Statement;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.plan.BoundStatement;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Program;

/**
 * Runs a statement on both engines at one read point and clock, and compares. A write only says
 * what it would change and return.
 */
final class Shadow {
  /** With the processor time that each engine spent. */
  record Outcome(Finding finding, long microsOnA, long microsOnB) {}

  enum Finding {
    AGREED,
    DRIFTED,
    /** The answers were too large, or differ in a way that may be right. */
    UNKNOWN
  }

  /** A sample has one thread, where the client's run may have had many. */
  private static final int SLOWER_THAN_CLIENT = 30;

  private static final Duration LEAST_ON_A = Duration.ofSeconds(5);

  /** Real Spark takes seconds over a short recursion. */
  static final Duration LEAST_ON_B = Duration.ofSeconds(20);

  /** From this cluster version on, a node of A that does not say binds as this build does. */
  private static final int BOUND_ALIKE_SINCE = 7;

  private final Catalog catalog;
  private final Dispatcher dispatcher;
  private final Findings findings;
  private final Meter meter;

  Shadow(Catalog catalog, Dispatcher dispatcher, Findings findings, Meter meter) {
    this.catalog = catalog;
    this.dispatcher = dispatcher;
    this.findings = findings;
    this.meter = meter;
  }

  /** Whether it can be run again later, outside its session. */
  static boolean repeatable(Statement statement, Invocation invocation, ReadPoint point) {
    return invocation.supplied() == null
        && Arrays.stream(statement.tableIds()).allMatch(point.tables()::containsKey);
  }

  /**
   * Reports any mismatch. Throws SqlException if an engine could not be asked. A client that waits
   * for the comparison can cancel it.
   */
  Finding verify(Runner runner, Watch watch, DriftGuard.Run run) {
    Function<Invocation, Sample> sampler =
        forced -> runner.sample(run.statement(), forced, run.point());
    Sample a = forClient(Engine.A, run, sampler);
    Sample b = forClient(Engine.B, run, sampler);
    return judge(watch, run, DriftReport.Layer.VERIFY, queriesOf(run.statement()), a, b);
  }

  /** The same for what a write has computed beyond its snapshot. */
  Finding verify(
      CallBasis basis, Watch watch, DriftGuard.Run run, List<Recomputation> recomputations) {
    if (recomputations.isEmpty()) {
      return Finding.AGREED;
    }
    Function<Invocation, Sample> sampler =
        forced -> dispatcher.sample(run.statement(), forced, basis, recomputations);
    Sample a = forClient(Engine.A, run, sampler);
    Sample b = forClient(Engine.B, run, sampler);
    if (!a.ofRecomputations() || !b.ofRecomputations()) {
      return Finding.UNKNOWN;
    }
    List<Plan> all = run.statement().shipped().program().queries();
    List<Plan> queries = recomputations.stream().map(each -> all.get(each.query())).toList();
    return judge(watch, run, DriftReport.Layer.VERIFY, queries, a, b);
  }

  private Sample forClient(
      Engine engine, DriftGuard.Run run, Function<Invocation, Sample> sampler) {
    return sample(
        sampler, on(engine, run.invocation(), List.of(), run.invocation().cancellation()));
  }

  /** As {@code verify}, for a run that has ended. Each engine has a time limit instead. */
  Outcome compare(Sampler.Offer offer) {
    Sample a = within(limit(LEAST_ON_A, offer), Engine.A, offer);
    Sample b = onB(offer);
    DriftGuard.Run run = new DriftGuard.Run(offer.statement(), offer.invocation(), offer.point());
    return new Outcome(
        judge(offer.watch(), run, DriftReport.Layer.SAMPLE, queriesOf(run.statement()), a, b),
        a.cpuMicros(),
        b.cpuMicros());
  }

  private static List<Plan> queriesOf(Statement statement) {
    return Sample.order(statement.shipped().program());
  }

  /** The samples have an answer for each of {@code queries}, as far as they got. */
  private Finding judge(
      Watch watch,
      DriftGuard.Run run,
      DriftReport.Layer layer,
      List<Plan> queries,
      Sample a,
      Sample b) {
    BoundStatement bound = run.statement().shipped();
    Optional<Comparison.Difference> difference =
        difference(bound, queries, a.answers(), b.answers());
    if (difference.isPresent()
        && !Objects.requireNonNullElse(a.asPlanned(), catalog.version() >= BOUND_ALIKE_SINCE)) {
      // In an upgrade, it may be engine A's build that takes the text for something else.
      return Finding.UNKNOWN;
    }
    difference.ifPresent(found ->
        findings.report(
            watch,
            new Watch.Example(
                run.statement(), run.invocation().parameters(), run.invocation().zone()),
            layer,
            run.point(),
            "",
            found));
    return difference.isPresent()
        ? Finding.DRIFTED
        : showAgreement(bound, queries, a.answers(), b.answers())
            ? Finding.AGREED
            : Finding.UNKNOWN;
  }

  /** One that is cut short has no answer, but still shows that B is slow. */
  Sample onB(Sampler.Offer run) {
    Duration limit = limit(LEAST_ON_B, run);
    try {
      return within(limit, Engine.B, run);
    } catch (SqlException e) {
      if (e.state() != SqlState.QUERY_CANCELED) {
        throw e;
      }
      return new Sample(Answer.STOPPED, limit.toNanos() / 1_000);
    }
  }

  private static Duration limit(Duration least, Sampler.Offer run) {
    return least.plus(SLOWER_THAN_CLIENT * run.micros(), ChronoUnit.MICROS);
  }

  private Sample within(Duration limit, Engine engine, Sampler.Offer run) {
    CallBasis basis =
        new CallBasis(
            run.point(),
            run.point(),
            false,
            null,
            run.rows() instanceof RowsRead.In(var tables) ? tables : null);
    try (TimeBox box = new TimeBox(limit, run.batchRows())) {
      return sample(
          forced -> dispatcher.sample(run.statement(), forced, basis, List.of()),
          on(engine, run.invocation(), List.of(), box.cancellation()));
    }
  }

  /** For answers in which no difference was found: whether one would have been. */
  private static boolean showAgreement(
      BoundStatement bound, List<Plan> queries, List<Answer> expected, List<Answer> actual) {
    if (expected.size() != actual.size()) {
      return false;
    }
    for (int i = 0; i < expected.size(); i++) {
      Answer one = expected.get(i);
      Answer other = actual.get(i);
      if (!one.hasRows() || !other.hasRows()) {
        return one.error() != null && one.error() == other.error();
      }
      Comparison comparison = Comparison.of(queries.get(i), bound.sources());
      boolean orderUnchecked =
          !comparison.sameCount()
              && bound.program() instanceof Program.Read
              && PlanParts.of(List.of(queries.get(i))).nodes().stream()
                  .anyMatch(Plan.Sort.class::isInstance);
      boolean same = orderUnchecked ? one.equals(other) : counted(one).equals(counted(other));
      if (!same && !(comparison.sameRows() && i == expected.size() - 1)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Each query reads the rows of earlier ones. So once the engines have rightly chosen different
   * rows, the rest says nothing.
   */
  private static Optional<Comparison.Difference> difference(
      BoundStatement bound, List<Plan> queries, List<Answer> expected, List<Answer> actual) {
    int common = Math.min(expected.size(), actual.size());
    for (int i = 0; i < common; i++) {
      Optional<Comparison.Difference> found =
          Comparison.of(queries.get(i), bound.sources()).difference(expected.get(i), actual.get(i));
      if (found.isPresent()
          || i == common - 1
          || !counted(expected.get(i)).equals(counted(actual.get(i)))) {
        return found;
      }
    }
    return Optional.empty();
  }

  private static Map<List<String>, Long> counted(Answer answer) {
    return answer.rows().stream().collect(Collectors.groupingBy(row -> row, Collectors.counting()));
  }

  /** The client's run, forced to one engine. */
  static Invocation on(
      Engine engine, Invocation client, List<Boolean> binary, Cancellation cancellation) {
    return new Invocation(
        client.parameters(),
        binary,
        client.zone(),
        client.intervalStyle(),
        client.transactionTime(),
        client.statementTime(),
        engine,
        cancellation,
        null);
  }

  private Sample sample(Function<Invocation, Sample> sampler, Invocation forced) {
    try {
      Sample sample = sampler.apply(forced);
      meter.price(requireNonNull(forced.forced()), sample.usualCpuMicros());
      return sample;
    } catch (SqlException e) {
      if (Answer.isFault(e)) {
        throw e;
      }
      // The engine could not compile it.
      return new Sample(Answer.failed(e.state()), 0);
    }
  }
}
