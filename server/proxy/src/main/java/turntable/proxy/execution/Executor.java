package turntable.proxy.execution;

import static java.util.Objects.requireNonNull;

import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.ReadPoint;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.proxy.dispatch.call.EarlyWrite;
import turntable.proxy.dispatch.call.Invocation;
import turntable.proxy.dispatch.fleet.Supplies;
import turntable.proxy.dispatch.result.Result;
import turntable.proxy.dispatch.retry.RerunException;
import turntable.proxy.dispatch.retry.Reruns;
import turntable.proxy.dispatch.retry.RetryBudget;
import turntable.proxy.dispatch.retry.StalePlanException;
import turntable.proxy.plan.CachedPlan;
import turntable.proxy.planning.Planned;
import turntable.proxy.planning.Planning;
import turntable.proxy.planning.Planning.Confirmed;
import turntable.proxy.session.StatementHost;
import turntable.proxy.transaction.Conflicts;
import turntable.proxy.transaction.Place;
import turntable.proxy.transaction.RelationLocks;
import turntable.proxy.transaction.TransactionState;
import turntable.proxy.wire.Replies.Field;
import turntable.sql.SqlException;
import turntable.sql.bind.Division;
import turntable.sql.bind.RowSteps;

/**
 * Runs a session's queries and writes: it gets a snapshot, checks the rights, takes the table locks
 * and makes an attempt. It alone decides whether one starts again.
 *
 * <p>It keeps nothing about the statement in hand, so a statement may run others through it. They
 * share the deadline and the cancellation of the client's request.
 */
public final class Executor {
  private final StatementHost host;
  private final TransactionState transaction;
  private final Planning planning;
  private final EarlyReads early;
  private final AfterWrites after;
  private final EngineCalls engines;
  private final Writes writes;

  public Executor(StatementHost host, Planning planning, EarlyReads early, AfterWrites after) {
    this.host = host;
    this.transaction = host.transaction();
    this.planning = planning;
    this.early = early;
    this.after = after;
    this.engines = new EngineCalls(host, planning, early);
    this.writes = new Writes(host, engines, after, () -> after.newQueue(this));
  }

  public EngineCalls engines() {
    return engines;
  }

  /** Runs a statement in its own right, as the current role. */
  public Answer run(Planned statement, Call call) {
    return run(Execution.of(statement, call, new Execution.Whole())).answer();
  }

  public Outcome run(Execution execution) {
    CallerSnapshot given = execution.call().snapshot();
    if (given != null) {
      return run(execution, given);
    }

    if (execution.kind() instanceof Execution.Inner || host.nesting().isInside()) {
      transaction.showOwnWrites();
    }
    return switch (execution.snapshot()) {
      case OF_TRANSACTION -> runByKind(execution);
      case NEWEST -> transaction.view().pastSnapshot(() -> runByKind(execution));
    };
  }

  /** Runs a query of a stable function. */
  private Outcome run(Execution query, CallerSnapshot snapshot) {
    return repeat(
        query,
        null,
        (planned, confirmed) -> attemptWhole(planned, snapshot.applyTo(confirmed), query.call()));
  }

  /** Runs it to its end, and returns how many rows it gave or changed. */
  public long count(Execution execution) {
    try (Outcome outcome = run(execution)) {
      return outcome.count();
    }
  }

  /** Confirms the plan, and checks that the current role may run it. */
  public Confirmed authorize(Planned statement, Place place) {
    Confirmed confirmed = planning.confirm(statement, place);
    statement.releasePlan();
    requireRights(new Authority.CurrentRole(), confirmed);
    return confirmed;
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
    Planned statement = execution.source().statement();
    Call call = execution.call();
    planning.fit(statement, call.parameters());
    return startEarlyOrRepeat(
        execution, statement, (planned, confirmed) -> attemptWhole(planned, confirmed, call));
  }

  /** A keyed write first tries to do without its read point. */
  private Outcome startEarlyOrRepeat(Execution execution, Planned statement, Attempt attempt) {
    Call call = execution.call();
    Confirmed assumed =
        call.firstRows() == 0
                || call.early() != null
                || execution.snapshot() != Execution.Snapshot.OF_TRANSACTION
            ? null
            : planning.assume(statement, call.place(), after::follow);
    ReadPoint taken = null;
    if (assumed != null
        && mayWriteEarly(assumed)
        && execution.source().holdsUnder(assumed.entries())) {
      EarlyWrite write = (EarlyWrite) assumed.runner();
      try {
        Authority authority = execution.source().authority();
        requireRights(authority, assumed);
        Outcome outcome = attemptAs(authority, attempt, statement, assumed);
        statement.releasePlan();
        return outcome;
      } catch (RerunException rerun) {
        taken = rerun instanceof RerunException.NeedsReadPoint ? write.ownPoint() : null;
      } catch (SqlException error) {
        if (write.wasSent()) {
          throw error;
        }
      }
    }
    return repeat(execution, taken, attempt);
  }

  private Outcome runLoad(Execution execution, Execution.Load load) {
    Call call = execution.call();
    Iterator<@Nullable Object[]> rows = load.rows();
    Supplies supplies = rows == null ? null : askForRows(execution, rows);
    return repeat(
        execution,
        null,
        (statement, confirmed) -> {
          writes.requireWritable(confirmed.plan());
          Invocation invocation =
              engines.invocation(
                  engines.arguments(statement, confirmed, call.parameters()), List.of(), supplies);
          return Outcome.of(
              confirmed.plan(),
              null,
              load.replacing()
                  ? engines.replace(confirmed, invocation)
                  : writes.run(confirmed, invocation, call.place()));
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
      return startEarlyOrRepeat(
          execution,
          Reruns.untilCurrent(() -> statementOf(execution.source())),
          (statement, confirmed) -> {
            Invocation invocation =
                engines.invocation(
                    engines.withSessionValues(
                        confirmed.plan(),
                        confirmed.entries(),
                        statement.arguments(call.parameters())),
                    call.binary(),
                    null);
            return Outcome.of(
                confirmed.plan(),
                call.fieldsOf(statement),
                writes.stage(confirmed, invocation, queue));
          });
    } catch (RerunException _) {
      // The outer statement has staged its write, which a rerun would make twice.
      throw Conflicts.definitionChanged();
    }
  }

  /** One try at one snapshot. If it throws a RerunException, it has had no effect. */
  private interface Attempt {
    Outcome run(Planned statement, Confirmed confirmed);
  }

  /** {@code taken} is a read point that was asked for after the statement arrived, or null. */
  private Outcome repeat(Execution execution, @Nullable ReadPoint taken, Attempt attempt) {
    PlanSource source = execution.source();
    Call call = execution.call();
    long routines = host.nesting().calls();
    for (Reruns reruns = new Reruns(); ; taken = null) {
      Confirmed confirmed = null;
      try {
        Planned statement = source.statement();
        confirmed =
            planning.confirm(
                statement,
                call.place(),
                plan ->
                    call.asValues()
                        ? null
                        : early.start(plan, statement.arguments(call.parameters()), call.binary()),
                taken);
        statement.releasePlan();
        if (!source.holdsUnder(confirmed.entries())) {
          throw new StalePlanException();
        }
        Authority authority = source.authority();
        requireRights(authority, confirmed);
        if (!takesLocks(confirmed)) {
          return attemptAs(authority, attempt, statement, confirmed);
        }
      } catch (RerunException cause) {
        if (host.nesting().calls() != routines) {
          // What they have written, drawn or told the client would be done twice.
          throw RetryBudget.refusal("could not serialize access: " + cause.getMessage());
        }
        if (!isCuredByRerun(execution.kind(), cause, confirmed != null)) {
          throw cause;
        }
        reruns.allow(cause);
      } catch (SqlException error) {
        if (!mayFollowRename(error, source)) {
          throw confirmed == null ? error : transaction.view().withOrigin(error, confirmed.plan());
        }
        reruns.allow(new StalePlanException());
      } finally {
        early.end();
      }
    }
  }

  private Planned statementOf(PlanSource source) {
    try {
      return source.statement();
    } catch (SqlException error) {
      throw mayFollowRename(error, source) ? new StalePlanException() : error;
    }
  }

  /** A name that the proxy wrote may have failed only because of a rename. */
  private boolean mayFollowRename(SqlException error, PlanSource source) {
    return error.state().code().startsWith("42") && !source.holdsUnder(transaction.entries());
  }

  private static boolean isCuredByRerun(
      Execution.Kind kind, RerunException cause, boolean wasConfirmed) {
    return switch (kind) {
      // Before that, it is the transaction's own schema changes that have been overtaken.
      case Execution.Whole _ -> wasConfirmed;
      // Its plan cannot change, and after any other cause its rows may be used up.
      case Execution.Load _ -> wasConfirmed && cause instanceof RerunException.TableWasLocked;
      case Execution.Inner _ -> true;
    };
  }

  /** Whether it needed more locks, and so a newer snapshot. */
  private boolean takesLocks(Confirmed confirmed) {
    CachedPlan plan = confirmed.plan();
    RelationLocks locks = transaction.locks();
    return plan.writes()
        ? locks.takeFor(plan, confirmed.entries(), confirmed.point(), host.state().cancellation())
        : locks.keepWhileRunning(plan, confirmed.entries(), confirmed.point());
  }

  private boolean mayWriteEarly(Confirmed assumed) {
    return transaction.locks().areHeldFor(assumed.plan(), assumed.entries())
        && !host.services()
            .drift()
            .quarantine()
            .verified()
            .contains(assumed.plan().statement().tableIds()[0]);
  }

  private void requireRights(Authority authority, Confirmed confirmed) {
    if (transaction.past().isEntered()) {
      if (!confirmed.plan().steps().isEmpty()) {
        transaction.past().requireAbsent("change or lock rows");
      }
      transaction.past().requireRows(host.state().role().id(), confirmed.plan());
    }
    authority.require(confirmed.plan().bound().uses(), confirmed.entries(), host);
  }

  private Outcome attemptAs(
      Authority authority, Attempt attempt, Planned statement, Confirmed confirmed) {
    return authority instanceof Authority.OwnerOf(Item table)
        ? host.asDefinerOf(table, confirmed.entries(), () -> attempt.run(statement, confirmed))
        : attempt.run(statement, confirmed);
  }

  private Result runWatched(
      Planned statement,
      Confirmed confirmed,
      Call call,
      Consumer<List<@Nullable Object[]>> watcher) {
    Confirmed write = writes.inProxy(confirmed);
    Invocation invocation =
        engines.invocation(argumentsOf(statement, write, call), List.of(), null).forValues();
    try {
      return writes.inTransaction(
          call.place(), true, queue -> writes.stage(write, invocation, queue, watcher));
    } catch (SqlException error) {
      if (RowSteps.showInFetches(confirmed.plan().bound()) && FailingRow.mayCause(error)) {
        new RowByRow(host, engines, writes)
            .showRowsBeforeFailure(confirmed, statement.arguments(call.parameters()), watcher);
      }
      throw error;
    }
  }

  /** A routine's variables are not constants, so what no row needs of them does not fail. */
  private List<@Nullable Object> argumentsOf(Planned statement, Confirmed confirmed, Call call) {
    return call.asValues() && !call.parameters().isEmpty()
        ? engines.withSessionValues(confirmed.plan(), confirmed.entries(), call.parameters())
        : engines.arguments(statement, confirmed, call.parameters());
  }

  /** Plans outlast an upgrade, so each run asks which steps the engines know. */
  private Confirmed withSharedSteps(Planned statement, Confirmed confirmed) {
    List<CachedPlan.Step> steps = confirmed.plan().steps();
    if (steps.isEmpty()
        || steps.stream().noneMatch(each -> each.step().locksOnly())
        || host.services().dispatcher().division() != Division.FIRST) {
      return confirmed;
    }
    Entries entries = confirmed.entries();
    CachedPlan plan =
        confirmed.plan().underFirstRules(host.names(entries, statement.recipe().aliases()));
    return new Confirmed(plan, confirmed.runner(), confirmed.point(), entries);
  }

  private Outcome attemptWhole(Planned statement, Confirmed asPlanned, Call call) {
    Confirmed confirmed = withSharedSteps(statement, asPlanned);
    CachedPlan plan = confirmed.plan();
    List<Field> fields = call.fieldsOf(statement);
    if (!plan.steps().isEmpty()) {
      return Outcome.of(
          plan, fields, writes.runSteps(confirmed, statement.arguments(call.parameters()), call));
    }
    boolean here = engines.runsHere(plan);
    if (!here) {
      writes.requireWritable(plan);
    }
    Outcome byRow =
        statement.isQuery()
            ? new RowByRow(host, engines, writes)
                .run(
                    confirmed, statement.arguments(call.parameters()), requireNonNull(fields), call)
            : null;
    if (byRow != null) {
      return byRow;
    }
    Consumer<List<@Nullable Object[]>> watcher = call.early();
    if (watcher != null) {
      return Outcome.of(plan, fields, runWatched(statement, confirmed, call, watcher));
    }
    List<@Nullable Object> arguments = argumentsOf(statement, confirmed, call);
    if (here) {
      return new Outcome.Rows(
          requireNonNull(fields),
          new LocalQuery(host, engines, confirmed)
              .open(arguments, call.asValues() ? null : fields));
    }
    Invocation invocation = engines.invocation(arguments, call.binary(), null);
    invocation = call.asValues() ? invocation.forValues().wanting(call.firstRows()) : invocation;
    return plan.writes()
        ? Outcome.of(plan, fields, writes.run(confirmed, invocation, call.place()))
        : new Outcome.Rows(requireNonNull(fields), engines.read(confirmed, invocation));
  }
}
