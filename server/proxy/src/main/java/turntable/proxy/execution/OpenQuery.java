package turntable.proxy.execution;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.ReadPoint;
import turntable.engineapi.Request;
import turntable.proxy.dispatch.QueryView;
import turntable.proxy.dispatch.Transaction;
import turntable.proxy.dispatch.call.Invocation;
import turntable.proxy.dispatch.result.Result;
import turntable.proxy.dispatch.retry.Cancellation;
import turntable.proxy.plan.CachedPlan;
import turntable.proxy.planning.Planning.Confirmed;
import turntable.proxy.rows.RowSource;
import turntable.proxy.session.StatementHost;
import turntable.proxy.wire.Replies.Field;
import turntable.sql.bind.RowSteps;

/** A query that has its snapshot. It runs later, or in steps, and always on that snapshot. */
final class OpenQuery implements AutoCloseable {
  private final StatementHost host;
  private final EngineCalls engines;
  private final Confirmed confirmed;
  private final List<@Nullable Object> own;

  /** That of the statement which opened it. Each fetch passes its own on to this. */
  private final Cancellation cancellation;

  private final @Nullable QueryView view;

  /** {@code own} has the values of the statement's parameters. */
  OpenQuery(
      StatementHost host, EngineCalls engines, Confirmed confirmed, List<@Nullable Object> own) {
    confirmed.plan().constantErrors().raise(own);
    this.host = host;
    this.engines = engines;
    this.own = own;
    this.cancellation = host.state().cancellation();
    this.view =
        confirmed.plan().statement().tableIds().length == 0
                && (!confirmed.plan().callsRoutines() || confirmed.point() == null)
            ? null
            : CallerSnapshot.viewFor(confirmed, host.transaction());
    this.confirmed =
        view == null
            ? confirmed
            : new Confirmed(confirmed.plan(), view, confirmed.point(), confirmed.entries());
  }

  /** The whole answer. That of a cursor starts when its first row is asked for. */
  RowSource rows(List<Field> fields, Call call) {
    CachedPlan plan = confirmed.plan();
    RowSource rows =
        RowSource.whenNeeded(
            () ->
                engines.runsHere(plan)
                    ? new LocalQuery(host, engines, confirmed)
                        .open(arguments(plan, own), call.asValues() ? null : fields)
                    : RowSource.of(dispatch(confirmed, invocation(arguments(plan, own), call))),
            this::close);
    return call.firstRows() > 0 ? RowSource.started(rows, Long.MAX_VALUE) : rows;
  }

  /** Runs one of its {@link RowSteps} in the proxy, or on an engine if it reads tables. */
  ValueRows read(CachedPlan step, @Nullable Long count, List<?> rows) {
    Confirmed part =
        new Confirmed(step, confirmed.runner(), confirmed.point(), confirmed.entries());
    List<@Nullable Object> arguments = arguments(step, count, rows);
    if (step.needsProxy() || step.statement().tableIds().length == 0) {
      return new LocalQuery(host, engines, part).step(arguments);
    }
    Invocation invocation = invocation(arguments, List.of()).forValues();
    // A locking read goes where its tables are, as a write does.
    return ValueRows.of(
        dispatch(part, confirmed.plan().writes() ? invocation.unforced() : invocation));
  }

  /** Takes the step's table before any row is read. Throws if the snapshot is then too old. */
  void lockTable(CachedPlan step) {
    Transaction work = host.transaction().work();
    if (!work.holds(requireNonNull(step.statement().target()).id(), step.statement().tableMode())) {
      lock(step, List.of(), new Request.Page(0, true), requireNonNull(confirmed.point()));
    }
  }

  /** Returns the newest states of those rows that it could lock. */
  List<@Nullable Object[]> lock(CachedPlan step, List<@Nullable Object[]> rows, Request.Page page) {
    Transaction work = host.transaction().work();
    return lock(step, rows, page, work.readPoint(step.statement().tableIds()));
  }

  private List<@Nullable Object[]> lock(
      CachedPlan step, List<@Nullable Object[]> rows, Request.Page page, ReadPoint point) {
    return ValueRows.of(
            dispatch(
                new Confirmed(
                    step, requireNonNull(view).locking(rows, page), point, confirmed.entries()),
                engines.invocation(arguments(step, null, List.of()), List.of(), null).forValues()))
        .all();
  }

  /** If the attempt fails, the locks that it took are freed. */
  <T> T allOrNothing(Supplier<T> attempt) {
    return host.transaction().work().allOrNothing(attempt);
  }

  private List<@Nullable Object> arguments(CachedPlan step, @Nullable Long count, List<?> rows) {
    List<@Nullable Object> given = new ArrayList<>(own);
    given.add(count);
    given.add(rows);
    return arguments(step, given);
  }

  private List<@Nullable Object> arguments(CachedPlan plan, List<@Nullable Object> given) {
    return engines.withSessionValues(plan, confirmed.entries(), given);
  }

  private Invocation invocation(List<@Nullable Object> arguments, Call call) {
    Invocation invocation = invocation(arguments, call.binary());
    return call.asValues() ? invocation.forValues() : invocation;
  }

  private Invocation invocation(List<@Nullable Object> arguments, List<Boolean> binary) {
    return engines.invocation(arguments, binary, null).under(cancellation);
  }

  private Result dispatch(Confirmed part, Invocation invocation) {
    return engines.dispatchPart(part, invocation);
  }

  @Override
  public void close() {
    if (view != null) {
      view.close();
    }
  }
}
