package turntable.proxy.execution;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.ReadPoint;
import turntable.controlapi.Caller;
import turntable.metadata.Entries;
import turntable.proxy.dispatch.Transaction;
import turntable.proxy.dispatch.call.EarlyWrite;
import turntable.proxy.dispatch.call.Invocation;
import turntable.proxy.dispatch.call.Runner;
import turntable.proxy.dispatch.fleet.Supplies;
import turntable.proxy.dispatch.result.Result;
import turntable.proxy.dispatch.retry.RerunException;
import turntable.proxy.dispatch.retry.StalePlanException;
import turntable.proxy.dispatch.statement.Statement;
import turntable.proxy.drift.DriftGuard;
import turntable.proxy.plan.CachedPlan;
import turntable.proxy.plan.Condition;
import turntable.proxy.plan.Conditions;
import turntable.proxy.plan.Shortcut;
import turntable.proxy.planning.Planning.Confirmed;
import turntable.proxy.rows.RowSource;
import turntable.proxy.session.SessionState;
import turntable.proxy.session.StatementHost;
import turntable.proxy.settings.Values;
import turntable.proxy.statistics.Line;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/**
 * Sends a plan to an engine, once, at a snapshot that has been confirmed for it. So the parts of a
 * statement all see the same rows: its writes in WITH, a cursor's steps, and the tables of a query
 * that the proxy runs.
 */
public final class EngineCalls {
  private final StatementHost host;
  private final Supplier<Caller> caller = this::caller;
  private boolean forSchemaChange;

  EngineCalls(StatementHost host) {
    this.host = host;
  }

  /**
   * For a schema change's own statement, which needs no right and sets nothing off. The change is
   * run again as a whole, if need be.
   */
  public Result dispatch(Confirmed confirmed) {
    return dispatch(
        confirmed, confirmed.plan().statement(), invocation(List.of(), List.of(), null));
  }

  /** For one of a statement's steps. If the whole started again, earlier ones would draw twice. */
  Result dispatchStep(Confirmed step, Invocation invocation) {
    return step.plan().callsRoutines() || step.runner() instanceof EarlyWrite
        ? dispatch(step, step.plan().statement(), invocation)
        : dispatchPart(step, invocation);
  }

  /** For a part of a statement that cannot start again as a whole. */
  Result dispatchPart(Confirmed part, Invocation invocation) {
    try {
      return dispatch(part, part.plan().statement(), invocation);
    } catch (RerunException.TableMoved _) { // It is now known to need the other engine.
      return dispatch(part, part.plan().statement(), invocation);
    }
  }

  /** The way from a session to an engine, which leads through the drift guard. */
  public Result dispatch(Confirmed confirmed, Statement statement, Invocation invocation) {
    if (confirmed.plan().callsRoutines()) {
      return confirmed.plan().writes()
          ? CallingWrite.run(host, this, confirmed, invocation, this::dispatchPart)
          : PieceRun.read(host, this, confirmed, invocation);
    }
    return send(host.state(), confirmed, statement, invocation);
  }

  private Result send(
      SessionState session, Confirmed confirmed, Statement statement, Invocation invocation) {
    Conditions conditions = session.conditions();
    try {
      return run(
          session,
          confirmed.runner(),
          statement,
          invocation,
          requireNonNull(confirmed.point()),
          !conditions.has(Condition.SCHEMA_CHANGES) && !conditions.has(Condition.PAST));
    } catch (RerunException.TableWasLocked locked) {
      if (locked.holder() instanceof Transaction holder) {
        host.transaction().adopt(holder);
      }
      throw locked;
    } catch (SqlException error) {
      // Rows that a client streamed cannot be sent again.
      throw error.state() == SqlState.TABLE_DROPPED && invocation.supplied() == null
          ? new StalePlanException()
          : error;
    }
  }

  /** Runs an insert whose rows replace all that its table held. */
  Result replace(Confirmed confirmed, Invocation invocation) {
    if (confirmed.plan().callsRoutines()) {
      AtomicBoolean emptied = new AtomicBoolean();
      return CallingWrite.run(
          host,
          this,
          confirmed,
          invocation,
          (piece, rows) ->
              emptied.getAndSet(true) ? dispatchPart(piece, rows) : replace(piece, rows));
    }
    return run(
        host.state(),
        host.transaction().work().replacing(),
        confirmed.plan().statement(),
        invocation,
        requireNonNull(confirmed.point()),
        false);
  }

  private Result run(
      SessionState session,
      Runner runner,
      Statement statement,
      Invocation invocation,
      ReadPoint point,
      boolean committedSchema) {
    long start = System.nanoTime();
    boolean verifiedHere =
        !committedSchema
            && session.conditions().has(Condition.SCHEMA_CHANGES)
            && DriftGuard.verifies(statement, host.transaction().entries());
    return lineOf(statement, session)
        .timed(
            host.services()
                .drift()
                .run(runner, statement, invocation, point, committedSchema, verifiedHere, caller),
            start);
  }

  private Line lineOf(Statement statement, SessionState session) {
    return host.services()
        .statistics()
        .lineOf(
            statement,
            session.role().id(),
            session.databaseId(),
            session.settings().ofSubscription());
  }

  /** Runs a statement in its own right. */
  Result dispatch(Frame frame, Invocation invocation) {
    Confirmed snapshot = frame.snapshot();
    Statement statement = frame.plan().statement();
    return frame.plan().callsRoutines()
        ? dispatch(snapshot, statement, invocation)
        : send(frame.session(), snapshot, statement, invocation);
  }

  RowSource read(Frame frame, Invocation invocation) {
    Supplier<RowSource> engine = () -> RowSource.of(dispatch(frame, invocation));
    if (!frame.allows(Shortcut.CACHED_RESULT)) {
      return engine.get();
    }
    Statement statement = frame.plan().statement();
    DriftGuard drift = host.services().drift();
    ReadPoint point = requireNonNull(frame.snapshot().point());
    return host.services()
        .results()
        .read(
            frame.plan(),
            invocation,
            point,
            frame.session().role().id(),
            drift.era(),
            engine,
            rows -> {
              drift.noteAnswered(new DriftGuard.Run(statement, invocation, point), caller);
              lineOf(statement, frame.session()).answeredFromCache(rows);
            });
  }

  /**
   * The values of all the plan's parameters, given the statement's {@code own}. Throws if one of
   * its constants fails with them.
   */
  public List<@Nullable Object> arguments(Confirmed confirmed, List<@Nullable Object> own) {
    confirmed.plan().constantErrors().raise(own);
    return withSessionValues(confirmed.plan(), confirmed.entries(), own);
  }

  public List<@Nullable Object> withSessionValues(
      CachedPlan plan, Entries entries, List<@Nullable Object> given) {
    return plan.sessionValues().calls().isEmpty()
        ? given
        : host.environment(entries).withSessionValues(given, plan.sessionValues());
  }

  public boolean runsHere(CachedPlan plan) {
    return plan.route().staysInProxy(host.state().conditions());
  }

  /** Under the session's present settings, for a part that may run after a routine has. */
  public Invocation invocation(
      List<@Nullable Object> arguments, List<Boolean> binary, @Nullable Supplies supplied) {
    return host.state().invocation(arguments, binary, supplied);
  }

  /** The queries run meanwhile say nothing about the traffic that their tables get. */
  public <T extends @Nullable Object> T forSchemaChange(Supplier<T> work) {
    forSchemaChange = true;
    try {
      return work.get();
    } finally {
      forSchemaChange = false;
    }
  }

  private Caller caller() {
    Values values = host.settings();
    return new Caller(
        values.sessionUser(),
        forSchemaChange ? Caller.SCHEMA_CHANGE : values.get("application_name"));
  }
}
