package turntable.proxy.execution;

import org.jspecify.annotations.Nullable;
import turntable.proxy.dispatch.QueryView;
import turntable.proxy.dispatch.Transaction;
import turntable.proxy.dispatch.call.Invocation;
import turntable.proxy.dispatch.call.Runner;
import turntable.proxy.dispatch.read.EarlyRead;
import turntable.proxy.dispatch.retry.Cancellation;
import turntable.proxy.plan.CachedPlan;
import turntable.proxy.planning.Planned;
import turntable.proxy.session.Services;
import turntable.proxy.session.SessionState;
import turntable.proxy.session.StatementHost;
import turntable.proxy.settings.Values;
import turntable.sql.SqlException;

/** Starts a session's plain reads while their read points are on their way, one at a time. */
public final class EarlyReads {
  private final StatementHost host;
  private @Nullable EarlyRead started;

  public EarlyReads(StatementHost host) {
    this.host = host;
  }

  /**
   * For a plan whose route allows it. Returns the read if it has started, and its read point should
   * then be asked for through it.
   */
  public @Nullable Runner start(
      CachedPlan plan, Planned statement, Call call, SessionState session) {
    end();
    Values settings = session.settings();
    // It may be given up while its statement goes on.
    Invocation invocation =
        session
            .invocation(statement.arguments(call.parameters()), call.binary(), null)
            .under(new Cancellation(settings.terms().forSession(session.processId())));
    Services services = host.services();
    try {
      session.rights(host.transaction().entries()).requireAll(plan.bound().uses());
      if (!settings.resultCache()
          || !services
              .results()
              .mayHave(plan, invocation, session.role().id(), services.drift().quarantine())) {
        started = services.dispatcher().startEarly(plan.statement(), invocation);
      }
    } catch (SqlException _) {
      // It is reported if it still holds at the read point.
    }
    return started;
  }

  /** The runner that makes use of what was started, if anything was. */
  Runner inPlaceOf(Runner runner) {
    return started == null || runner instanceof Transaction || runner instanceof QueryView
        ? runner
        : started;
  }

  public void end() {
    if (started != null) {
      started.close();
      started = null;
    }
  }
}
