package turntable.proxy.execution;

import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.proxy.dispatch.call.Invocation;
import turntable.proxy.dispatch.fleet.Supplies;
import turntable.proxy.dispatch.retry.RerunException;
import turntable.proxy.plan.Conditions;
import turntable.proxy.planning.Planned;
import turntable.proxy.planning.Planning;
import turntable.proxy.planning.Planning.Confirmed;
import turntable.proxy.session.StatementHost;
import turntable.proxy.transaction.Conflicts;
import turntable.proxy.transaction.PlaceInTransaction;
import turntable.proxy.transaction.TransactionState;

/**
 * Runs a session's queries and writes, each as one {@link StatementRun}.
 *
 * <p>It keeps nothing about the statement in hand, so a statement may run others through it. They
 * share the deadline and the cancellation of the client's request.
 */
public final class Executor {
  private final StatementHost host;
  private final TransactionState transaction;
  private final Planning planning;
  private final AfterWrites after;
  private final EngineCalls engines;
  private final Writes writes;
  private final Paths paths;

  public Executor(StatementHost host, Planning planning, AfterWrites after) {
    this.host = host;
    this.transaction = host.transaction();
    this.planning = planning;
    this.after = after;
    this.engines = new EngineCalls(host);
    this.writes = new Writes(host, engines, after, () -> after.newQueue(this));
    this.paths = new Paths(host, engines, writes);
  }

  public EngineCalls engines() {
    return engines;
  }

  /** Runs a statement in its own right, as the current role. */
  public Answer run(Planned statement, Call call) {
    return run(Execution.of(statement, call, new Execution.Whole())).answer();
  }

  public Outcome run(Execution execution) {
    if (execution.call().snapshot() != null) {
      return repeat(execution, alongItsPath(execution.call()));
    }
    if (execution.kind() instanceof Execution.Inner || host.nesting().isInside()) {
      transaction.showOwnWrites();
    }
    return switch (execution.snapshot()) {
      case OF_TRANSACTION -> runByKind(execution);
      case NEWEST -> transaction.view().pastSnapshot(() -> runByKind(execution));
    };
  }

  /** Runs it to its end, and returns how many rows it gave or changed. */
  public long count(Execution execution) {
    try (Outcome outcome = run(execution)) {
      return outcome.count();
    }
  }

  /** Confirms the plan, and checks that the current role may run it. */
  public Confirmed authorize(Planned statement, PlaceInTransaction place) {
    Confirmed confirmed = planning.confirm(statement, place);
    statement.releasePlan();
    new Authority.CurrentRole().requireFor(confirmed, host);
    return confirmed;
  }

  /** The plan's path, and the shortcuts that are open to it in this session now. */
  public String describeRoute(Confirmed confirmed) {
    Conditions conditions = Frame.conditionsAt(confirmed, host.state().conditions(), host);
    return confirmed.plan().route().describe(conditions);
  }

  /** Takes the table locks that the statement would take as it ran. */
  public void lockTablesOf(Planned statement) {
    planning.lockTablesOf(statement);
  }

  /** Does what the transaction's writes have put off: all, or what is no longer deferred. */
  public void runDeferred(boolean all) {
    if (!transaction.checks().waiting().isEmpty()) {
      host.whileRunning(() -> after.newQueue(this).runDeferred(all));
    }
  }

  private Outcome runByKind(Execution execution) {
    return switch (execution.kind()) {
      case Execution.Whole _ -> runWhole(execution);
      case Execution.Load load -> runLoad(execution, load);
      case Execution.Inner inner -> runInner(execution, inner.queue());
    };
  }

  private Outcome runWhole(Execution execution) {
    planning.fit(execution.source().statement(), execution.call().parameters());
    return repeat(execution, alongItsPath(execution.call()));
  }

  private StatementRun.Body alongItsPath(Call call) {
    return (statement, frame) -> paths.run(statement, frame, call);
  }

  private Outcome runLoad(Execution execution, Execution.Load load) {
    Call call = execution.call();
    Iterator<@Nullable Object[]> rows = load.rows();
    Supplies supplies = rows == null ? null : askForRows(execution, rows);
    return repeat(
        execution,
        (statement, frame) -> {
          writes.requireWritable(frame.plan());
          List<@Nullable Object> arguments =
              engines.arguments(frame.snapshot(), statement.arguments(call.parameters()));
          Invocation invocation = frame.session().invocation(arguments, List.of(), supplies);
          return Outcome.of(
              frame.plan(),
              null,
              load.replacing()
                  ? engines.replace(frame.snapshot(), invocation)
                  : writes.run(frame, invocation, call.place()));
        });
  }

  /** A load that would be refused asks for none. */
  private Supplies askForRows(Execution execution, Iterator<@Nullable Object[]> rows) {
    writes.requireWritable(
        authorize(execution.source().statement(), execution.call().place()).plan());
    Supplies supplies = new Supplies(rows);
    // The client may have taken any time over its first rows.
    planning.forgetReadPoint();
    return supplies;
  }

  private Outcome runInner(Execution execution, AfterWrites.Queue queue) {
    Call call = execution.call();
    try {
      return repeat(
          execution,
          (statement, frame) -> {
            List<@Nullable Object> arguments =
                engines.withSessionValues(
                    frame.plan(),
                    frame.snapshot().entries(),
                    statement.arguments(call.parameters()));
            Invocation invocation = frame.session().invocation(arguments, call.binary(), null);
            return Outcome.of(
                frame.plan(),
                call.fieldsOf(statement),
                writes.stage(frame.snapshot(), invocation, queue));
          });
    } catch (RerunException _) {
      // The outer statement has staged its write, which a rerun would make twice.
      throw Conflicts.definitionChanged();
    }
  }

  private Outcome repeat(Execution execution, StatementRun.Body body) {
    return new StatementRun(host, planning, after, execution, body).toEnd();
  }
}
