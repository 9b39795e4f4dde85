package turntable.proxy.execution;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import turntable.proxy.dispatch.call.Invocation;
import turntable.proxy.dispatch.result.Result;
import turntable.proxy.plan.CachedPlan;
import turntable.proxy.plan.Path;
import turntable.proxy.planning.Planned;
import turntable.proxy.planning.Planning.Confirmed;
import turntable.proxy.rows.RowSource;
import turntable.proxy.session.StatementHost;
import turntable.proxy.wire.Replies.Field;
import turntable.sql.SqlException;
import turntable.sql.bind.RowSteps;

/** Takes one attempt at a statement down the {@link Path} of its plan. */
final class Paths {
  private final StatementHost host;
  private final EngineCalls engines;
  private final Writes writes;
  private final RowByRow rowByRow;

  Paths(StatementHost host, EngineCalls engines, Writes writes) {
    this.host = host;
    this.engines = engines;
    this.writes = writes;
    this.rowByRow = new RowByRow(host, engines, writes);
  }

  Outcome run(Planned statement, Frame frame, Call call) {
    CachedPlan plan = frame.plan();
    Confirmed snapshot = frame.snapshot();
    Path path = plan.route().path();
    List<Field> fields = call.fieldsOf(statement);
    if (path != Path.STEPS && !frame.staysInProxy()) {
      writes.requireWritable(plan);
    }
    List<@Nullable Object> own = statement.arguments(call.parameters());
    Outcome fetched =
        path != Path.STEPS && statement.isQuery()
            ? rowByRow.asFetched(frame, own, requireNonNull(fields), call)
            : null;
    if (fetched != null) {
      return fetched;
    }
    return switch (path) {
      case ENGINE_READ, PROXY_READ ->
          new Outcome.Rows(requireNonNull(fields), read(frame, own, fields, call));
      case WRITE, CALLING_WRITE -> Outcome.of(plan, fields, write(frame, own, call));
      case LOCKING_READ -> rowByRow.whole(snapshot, own, requireNonNull(fields), call);
      case STEPS -> Outcome.of(plan, fields, writes.runSteps(snapshot, own, call));
    };
  }

  private RowSource read(Frame frame, List<@Nullable Object> own, List<Field> fields, Call call) {
    return frame.staysInProxy()
        ? new LocalQuery(host, engines, frame.snapshot())
            .open(arguments(frame, own, call), call.asValues() ? null : fields)
        : engines.read(frame, invocation(frame, own, call));
  }

  private Result write(Frame frame, List<@Nullable Object> own, Call call) {
    Consumer<List<@Nullable Object[]>> watcher = call.early();
    return watcher == null
        ? writes.run(frame, invocation(frame, own, call), call.place())
        : writeWatched(frame, own, call, watcher);
  }

  private Result writeWatched(
      Frame frame,
      List<@Nullable Object> own,
      Call call,
      Consumer<List<@Nullable Object[]>> watcher) {
    Frame write = frame.running(frame.plan().inProxy());
    Invocation invocation =
        frame.session().invocation(arguments(write, own, call), List.of(), null).forValues();
    try {
      return writes.inTransaction(
          call.place(), true, queue -> writes.stage(write.snapshot(), invocation, queue, watcher));
    } catch (SqlException error) {
      if (RowSteps.showInFetches(frame.plan().bound()) && FailingRow.mayCause(error)) {
        rowByRow.showRowsBeforeFailure(frame.snapshot(), own, watcher);
      }
      throw error;
    }
  }

  private Invocation invocation(Frame frame, List<@Nullable Object> own, Call call) {
    Invocation invocation =
        frame.session().invocation(arguments(frame, own, call), call.binary(), null);
    return call.asValues() ? invocation.forValues().wanting(call.firstRows()) : invocation;
  }

  /** A routine's variables are not constants, so what no row needs of them does not fail. */
  private List<@Nullable Object> arguments(Frame frame, List<@Nullable Object> own, Call call) {
    return call.asValues() && !call.parameters().isEmpty()
        ? engines.withSessionValues(frame.plan(), frame.snapshot().entries(), call.parameters())
        : engines.arguments(frame.snapshot(), own);
  }
}
