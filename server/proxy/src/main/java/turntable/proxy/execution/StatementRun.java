package turntable.proxy.execution;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.ReadPoint;
import turntable.metadata.Item;
import turntable.proxy.dispatch.call.EarlyWrite;
import turntable.proxy.dispatch.retry.Attempt;
import turntable.proxy.dispatch.retry.RerunException;
import turntable.proxy.dispatch.retry.Reruns;
import turntable.proxy.dispatch.retry.RetryBudget;
import turntable.proxy.dispatch.retry.StalePlanException;
import turntable.proxy.plan.CachedPlan;
import turntable.proxy.plan.Conditions;
import turntable.proxy.planning.Planned;
import turntable.proxy.planning.Planning;
import turntable.proxy.planning.Planning.Confirmed;
import turntable.proxy.session.SessionState;
import turntable.proxy.session.StatementHost;
import turntable.proxy.transaction.RelationLocks;
import turntable.proxy.transaction.TransactionState;
import turntable.sql.SqlException;

/**
 * The attempts at one query or write. Each gets a snapshot, checks the rights, takes the table
 * locks and runs in a {@link Frame} of its own. This class alone decides whether another follows.
 */
final class StatementRun {
  /** One try in one frame. If it throws a RerunException, it has had no effect. */
  interface Body {
    Outcome run(Planned statement, Frame frame);
  }

  private final StatementHost host;
  private final TransactionState transaction;
  private final Planning planning;
  private final AfterWrites after;
  private final Execution execution;
  private final PlanSource source;
  private final Call call;
  private final Body body;
  private final long callsBefore;

  private boolean isFirst = true;
  private boolean wasRenamed;

  /** The present attempt's. Null until it has a snapshot. */
  private @Nullable Confirmed confirmed;

  /** The read point that was asked for beside an early write, which then met a doubt. */
  private @Nullable ReadPoint taken;

  StatementRun(
      StatementHost host, Planning planning, AfterWrites after, Execution execution, Body body) {
    this.host = host;
    this.transaction = host.transaction();
    this.planning = planning;
    this.after = after;
    this.execution = execution;
    this.source = execution.source();
    this.call = execution.call();
    this.body = body;
    this.callsBefore = host.nesting().calls();
  }

  Outcome toEnd() {
    return Reruns.repeat(this::attempt, this::recover);
  }

  private Attempt<Outcome> attempt() {
    confirmed = null;
    wasRenamed = false;
    boolean first = isFirst;
    isFirst = false;
    try {
      Planned statement = source.statement();
      SessionState session = host.state();
      Conditions conditions = execution.addTo(session.conditions());
      Confirmed assumed = first ? assume(statement, conditions) : null;
      return assumed != null ? writeEarly(statement, assumed) : runAtReadPoint(statement, session);
    } catch (SqlException error) {
      // A name that the proxy wrote may have failed only because of a rename.
      if (error.state().code().startsWith("42") && !source.holdsUnder(transaction.entries())) {
        wasRenamed = true;
        throw new StalePlanException();
      }
      throw confirmed == null ? error : transaction.view().withOrigin(error, confirmed.plan());
    }
  }

  /** Null unless it is a keyed write that can do without its read point. */
  private @Nullable Confirmed assume(Planned statement, Conditions conditions) {
    Confirmed assumed = planning.assume(statement, call.place(), conditions, after::follow);
    return assumed != null
            && transaction.locks().areHeldFor(assumed.plan(), assumed.entries())
            && source.holdsUnder(assumed.entries())
        ? assumed
        : null;
  }

  private Attempt<Outcome> writeEarly(Planned statement, Confirmed assumed) {
    confirmed = assumed;
    try {
      requireRights(assumed);
      Outcome outcome = runBody(statement, assumed);
      statement.releasePlan();
      return new Attempt.Done<>(outcome);
    } catch (SqlException error) {
      if (((EarlyWrite) assumed.runner()).wasSent()) {
        throw error;
      }
      // Newer definitions might not give it.
      return new Attempt.Again<>();
    }
  }

  private Attempt<Outcome> runAtReadPoint(Planned statement, SessionState session) {
    ReadPoint ready = taken;
    taken = null;
    Confirmed snapshot = planning.confirm(statement, call.place(), ready);
    confirmed = snapshot;
    statement.releasePlan();
    if (!source.holdsUnder(snapshot.entries())) {
      throw new StalePlanException();
    }
    requireRights(snapshot);
    return takesLocks(snapshot, session)
        ? new Attempt.Again<>()
        : new Attempt.Done<>(runBody(statement, snapshot));
  }

  private void requireRights(Confirmed snapshot) {
    source.authority().requireFor(snapshot, host);
  }

  /** Whether it needed more locks, and so needs a newer snapshot. */
  private boolean takesLocks(Confirmed snapshot, SessionState session) {
    CachedPlan plan = snapshot.plan();
    RelationLocks locks = transaction.locks();
    return plan.writes()
        ? locks.takeFor(plan, snapshot.entries(), snapshot.point(), session.cancellation())
        : locks.keepWhileRunning(plan, snapshot.entries(), snapshot.point());
  }

  private Outcome runBody(Planned statement, Confirmed snapshot) {
    Supplier<Outcome> run = () -> body.run(statement, frameAt(snapshot));
    return switch (source.authority()) {
      case Authority.CurrentRole _, Authority.ParsedBody _ -> run.get();
      case Authority.Unchecked _ -> host.state().cancellation().unprofiled(run).get();
      case Authority.OwnerOf(Item table) ->
          host.asDefinerOf(table, snapshot.entries(), host.state().cancellation().unprofiled(run));
    };
  }

  private Frame frameAt(Confirmed own) {
    CallerSnapshot given = call.snapshot();
    Confirmed snapshot = given == null ? own : given.applyTo(own);
    SessionState session = host.state();
    return new Frame(
        session,
        snapshot,
        Frame.conditionsAt(snapshot, execution.addTo(session.conditions()), host));
  }

  private void recover(RerunException cause) {
    if (host.nesting().calls() != callsBefore) {
      // What they have written, drawn or told the client would be done twice.
      throw RetryBudget.refusal("could not serialize access: " + cause.getMessage());
    }
    if (!wasRenamed && !isCuredByRerun(cause)) {
      throw cause;
    }
    if (cause instanceof RerunException.NeedsReadPoint
        && confirmed != null
        && confirmed.runner() instanceof EarlyWrite write) {
      taken = write.ownPoint();
    }
    host.state().deadline().requireTime();
  }

  private boolean isCuredByRerun(RerunException cause) {
    return switch (execution.kind()) {
      // Before that, it is the transaction's own schema changes that have been overtaken.
      case Execution.Whole _ -> confirmed != null;
      // Its plan cannot change, and after any other cause its rows may be used up.
      case Execution.Load _ -> confirmed != null && cause instanceof RerunException.TableWasLocked;
      case Execution.Inner _ -> true;
    };
  }
}
