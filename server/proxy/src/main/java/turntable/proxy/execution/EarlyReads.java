package turntable.proxy.execution;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.proxy.dispatch.QueryView;
import turntable.proxy.dispatch.Transaction;
import turntable.proxy.dispatch.call.Invocation;
import turntable.proxy.dispatch.call.Runner;
import turntable.proxy.dispatch.read.EarlyRead;
import turntable.proxy.dispatch.retry.Cancellation;
import turntable.proxy.plan.CachedPlan;
import turntable.proxy.plan.Shortcut;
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

  /** Whether running it has no effect, and its answer depends on neither clock nor session. */
  public static boolean suit(CachedPlan plan) {
    return Shortcut.EARLY_READ.suits(plan) && plan.statement().tableIds().length > 0;
  }

  /** Returns the read if it has started. Its read point should then be asked for through it. */
  public @Nullable Runner start(
      CachedPlan plan, List<@Nullable Object> arguments, List<Boolean> binary) {
    end();
    Values values = host.settings();
    if (!suit(plan) || values.traced() || host.state().cancellation().terms().profile() != 0) {
      return null;
    }
    Invocation invocation =
        new Invocation(
            arguments,
            binary,
            values.zone(),
            values.intervalStyle(),
            host.transaction().startTime(),
            host.state().statementTime(),
            values.forcedEngine(),
            new Cancellation(values.terms().forSession(host.state().processId())),
            null);
    try {
      host.state().rights(host.transaction().entries()).requireAll(plan.bound().uses());
      if (!values.resultCache() || !mayBeCached(plan, invocation)) {
        started = host.services().dispatcher().startEarly(plan.statement(), invocation);
      }
    } catch (SqlException _) {
      // It is reported if it still holds at the read point.
    }
    return started;
  }

  private boolean mayBeCached(CachedPlan plan, Invocation invocation) {
    return host.services()
        .results()
        .mayHave(plan, invocation, host.state().role().id(), host.services().drift().quarantine());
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
