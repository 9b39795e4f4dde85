package turntable.proxy.drift;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import turntable.catalog.api.Engine;
import turntable.catalog.api.ReadPoint;
import turntable.controlapi.DriftReport;
import turntable.engineapi.witness.Answer;
import turntable.engineapi.witness.Sample;
import turntable.proxy.dispatch.call.Invocation;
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

  private final Findings findings;
  private final Meter meter;

  Shadow(Findings findings, Meter meter) {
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
  Outcome verify(
      Runner runner, Watch watch, Statement statement, Invocation invocation, ReadPoint point) {
    Cancellation cancellation = invocation.cancellation();
    Sample a = sample(runner, statement, on(Engine.A, invocation, List.of(), cancellation), point);
    Sample b = sample(runner, statement, on(Engine.B, invocation, List.of(), cancellation), point);
    return judge(watch, statement, invocation, point, DriftReport.Layer.VERIFY, a, b);
  }

  /** As {@link #verify}, for a run that has ended. Each engine has a time limit instead. */
  Outcome compare(Runner runner, Sampler.Offer run) {
    Sample a = within(limit(LEAST_ON_A, run), runner, Engine.A, run);
    return judge(
        run.watch(),
        run.statement(),
        run.invocation(),
        run.point(),
        DriftReport.Layer.SAMPLE,
        a,
        onB(runner, run));
  }

  private Outcome judge(
      Watch watch,
      Statement statement,
      Invocation invocation,
      ReadPoint point,
      DriftReport.Layer layer,
      Sample a,
      Sample b) {
    Optional<Comparison.Difference> difference =
        difference(statement.shipped(), a.answers(), b.answers());
    difference.ifPresent(found ->
        findings.report(
            watch,
            new Watch.Example(statement, invocation.parameters(), invocation.zone()),
            layer,
            point,
            "",
            found));
    Finding finding =
        difference.isPresent()
            ? Finding.DRIFTED
            : showAgreement(statement.shipped(), a.answers(), b.answers())
                ? Finding.AGREED
                : Finding.UNKNOWN;
    return new Outcome(finding, a.cpuMicros(), b.cpuMicros());
  }

  /** One that is cut short has no answer, but still shows that B is slow. */
  Sample onB(Runner runner, Sampler.Offer run) {
    Duration limit = limit(LEAST_ON_B, run);
    try {
      return within(limit, runner, Engine.B, run);
    } catch (SqlException e) {
      if (e.state() != SqlState.QUERY_CANCELED) {
        throw e;
      }
      return new Sample(List.of(Answer.STOPPED), limit.toNanos() / 1_000, 0);
    }
  }

  private static Duration limit(Duration least, Sampler.Offer run) {
    return least.plus(SLOWER_THAN_CLIENT * run.micros(), ChronoUnit.MICROS);
  }

  private Sample within(Duration limit, Runner runner, Engine engine, Sampler.Offer run) {
    try (TimeBox box = new TimeBox(limit, run.batchRows())) {
      return sample(
          runner,
          run.statement(),
          on(engine, run.invocation(), List.of(), box.cancellation()),
          run.point());
    }
  }

  /** For answers in which no difference was found: whether one would have been. */
  private static boolean showAgreement(
      BoundStatement bound, List<Answer> expected, List<Answer> actual) {
    List<Plan> queries = Sample.order(bound.program());
    if (expected.size() != actual.size()) {
      return false;
    }
    for (int i = 0; i < expected.size(); i++) {
      Answer one = expected.get(i);
      Answer other = actual.get(i);
      if (!one.hasRows() || !other.hasRows()) {
        return one.error() != null && other.error() != null;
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
      BoundStatement bound, List<Answer> expected, List<Answer> actual) {
    List<Plan> queries = Sample.order(bound.program());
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

  private Sample sample(Runner runner, Statement statement, Invocation forced, ReadPoint point) {
    try {
      Sample sample = runner.sample(statement, forced, point);
      meter.price(requireNonNull(forced.forced()), sample.usualCpuMicros());
      return sample;
    } catch (SqlException e) {
      if (Answer.isFault(e)) {
        throw e;
      }
      // The engine could not compile it.
      return new Sample(List.of(Answer.failed(e.state())), 0, 0);
    }
  }
}
