package turntable.proxy.dispatch;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import turntable.catalog.api.ReadPoint;
import turntable.sql.SqlException;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Program;

/**
 * The statements of a short transaction since its first write, with their answers. If the
 * transaction loses its locks, and running them all again gives the very same answers, then to its
 * client it has simply happened a little later, and it may commit.
 */
final class Replay {
  private static final int MAX_STATEMENTS = 32;
  private static final int MAX_ANSWER_BYTES = 8 << 10;
  private static final long MAX_STATEMENT_NANOS = Duration.ofSeconds(1).toNanos();

  private record Step(
      Statement statement, Invocation invocation, ReadPoint point, HeldResult answer) {}

  private final List<Step> steps = new ArrayList<>();
  private boolean possible;

  Replay(boolean possible) {
    this.possible = possible;
  }

  /** For anything that running the statements again would not repeat. */
  void giveUp() {
    possible = false;
    steps.clear();
  }

  void record(
      Statement statement, Invocation invocation, ReadPoint point, Result result, long nanos) {
    if (possible
        && result instanceof HeldResult held
        && held.bytes() <= MAX_ANSWER_BYTES
        && nanos <= MAX_STATEMENT_NANOS
        && steps.size() < MAX_STATEMENTS
        && invocation.supplied() == null
        && !asksForLocks(statement)) {
      steps.add(new Step(statement, invocation, point, held));
    } else {
      giveUp();
    }
  }

  /**
   * A client that asks for a lock may rely on it outside the database, so it must hear of its loss.
   */
  private static boolean asksForLocks(Statement statement) {
    return statement.bound().program() instanceof Program.Write<Plan> write
        && write.command().locksOnly();
  }

  boolean possible() {
    return possible;
  }

  /** Whether every statement gave its answer again. */
  boolean runOn(Runner runner) {
    for (Step step : steps) {
      ReadPoint point = runner.readPoint(step.statement().tableIds());
      if (!Scope.sameDefinitions(step.statement(), step.point(), point)) {
        return false;
      }
      Invocation first = step.invocation();
      Invocation again =
          new Invocation(
              first.parameters(),
              first.binary(),
              first.zone(),
              first.transactionTime(),
              first.statementTime(),
              first.forced(),
              new Cancellation(),
              null);
      try (Result result = runner.run(step.statement(), again, point)) {
        if (!(result instanceof HeldResult held && held.sameAs(step.answer()))) {
          return false;
        }
      } catch (SqlException | StalePlanException _) {
        return false;
      }
    }
    return true;
  }
}
