package turntable.proxy.execution;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.ReadPoint;
import turntable.controlapi.Caller;
import turntable.metadata.Entries;
import turntable.proxy.dispatch.QueryView;
import turntable.proxy.dispatch.Transaction;
import turntable.proxy.dispatch.call.EarlyWrite;
import turntable.proxy.dispatch.call.EngineGuard;
import turntable.proxy.dispatch.call.Invocation;
import turntable.proxy.dispatch.call.Runner;
import turntable.proxy.dispatch.call.WatchedKeys;
import turntable.proxy.dispatch.fleet.Supplies;
import turntable.proxy.dispatch.result.Result;
import turntable.proxy.dispatch.retry.RerunException;
import turntable.proxy.dispatch.retry.StalePlanException;
import turntable.proxy.dispatch.statement.Statement;
import turntable.proxy.plan.CachedPlan;
import turntable.proxy.plan.Refusals;
import turntable.proxy.plan.Shortcut;
import turntable.proxy.planning.Planned;
import turntable.proxy.planning.Planning;
import turntable.proxy.planning.Planning.Confirmed;
import turntable.proxy.rows.RowSource;
import turntable.proxy.session.Session;
import turntable.proxy.session.StatementContext;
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
  private final Session session;
  private final Planning planning;
  private final EarlyReads early;
  private final Supplier<Caller> caller = this::caller;
  private boolean forSchemaChange;

  EngineCalls(Session session, Planning planning, EarlyReads early) {
    this.session = session;
    this.planning = planning;
    this.early = early;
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
          ? CallingWrite.run(session, this, confirmed, invocation, this::dispatchPart)
          : PieceRun.read(session, this, confirmed, invocation);
    }
    try {
      return run(
          early.inPlaceOf(confirmed.runner()),
          statement,
          invocation,
          requireNonNull(confirmed.point()),
          !session.transaction().changesSchema() && !session.transaction().past().isEntered());
    } catch (RerunException.TableWasLocked locked) {
      if (locked.holder() instanceof Transaction holder) {
        session.transaction().adopt(holder);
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
          session,
          this,
          confirmed,
          invocation,
          (piece, rows) ->
              emptied.getAndSet(true) ? dispatchPart(piece, rows) : replace(piece, rows));
    }
    return run(
        session.transaction().work().replacing(),
        confirmed.plan().statement(),
        invocation,
        requireNonNull(confirmed.point()),
        false);
  }

  private Result run(
      Runner runner,
      Statement statement,
      Invocation invocation,
      ReadPoint point,
      boolean committedSchema) {
    long start = System.nanoTime();
    return lineOf(statement)
        .timed(
            session
                .services()
                .drift()
                .run(runner, statement, invocation, point, committedSchema, caller),
            start);
  }

  private Line lineOf(Statement statement) {
    return session
        .services()
        .statistics()
        .lineOf(statement, session.roles().currentUser().id(), session.database().id());
  }

  RowSource read(Confirmed confirmed, Invocation invocation) {
    Supplier<RowSource> engine =
        () -> RowSource.of(dispatch(confirmed, confirmed.plan().statement(), invocation));
    boolean cacheable =
        session.settings().values().resultCache()
            && invocation.cancellation().terms().profile() == 0
            && !(confirmed.runner() instanceof Transaction
                || confirmed.runner() instanceof QueryView)
            && Shortcut.CACHED_RESULT.suits(confirmed.plan());
    return cacheable
        ? session
            .services()
            .results()
            .read(
                confirmed.plan(),
                invocation,
                requireNonNull(confirmed.point()),
                session.roles().currentUser().id(),
                session.services().drift().quarantine(),
                engine,
                rows -> lineOf(confirmed.plan().statement()).answeredFromCache(rows))
        : engine.get();
  }

  /** The values of all the plan's parameters. Throws if one of its constants fails with them. */
  public List<@Nullable Object> arguments(
      Planned statement, Confirmed confirmed, List<@Nullable Object> parameters) {
    Refusals.ofExplained(confirmed.plan());

    List<@Nullable Object> own = statement.arguments(parameters);
    confirmed.plan().constantErrors().raise(own);
    return withSessionValues(confirmed.plan(), confirmed.entries(), own);
  }

  public List<@Nullable Object> withSessionValues(
      CachedPlan plan, Entries entries, List<@Nullable Object> given) {
    return plan.sessionValues().calls().isEmpty()
        ? given
        : new StatementContext(session, entries).withSessionValues(given, plan.sessionValues());
  }

  public boolean runsHere(CachedPlan plan) {
    return !plan.writes()
        && (plan.needsProxy()
            || (plan.statement().tableIds().length == 0 && !planning.insistsOnEngine()));
  }

  public Invocation invocation(
      List<@Nullable Object> arguments, List<Boolean> binary, @Nullable Supplies supplied) {
    Values values = session.settings().values();
    return new Invocation(
        arguments,
        binary,
        values.zone(),
        values.intervalStyle(),
        session.transaction().startTime(),
        session.statementTime(),
        values.forcedEngine(),
        session.cancellation(),
        supplied,
        session.drawn(),
        EngineGuard.NONE,
        WatchedKeys.NONE,
        false,
        Long.MAX_VALUE,
        List.of());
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
    Values values = session.settings().values();
    return new Caller(
        values.sessionUser(),
        forSchemaChange ? Caller.SCHEMA_CHANGE : values.get("application_name"));
  }
}
