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
import turntable.proxy.session.Session;
import turntable.proxy.settings.Values;
import turntable.sql.SqlException;

/** Starts a session's plain reads while their read points are on their way, one at a time. */
public final class EarlyReads {
  private final Session session;
  private @Nullable EarlyRead started;

  public EarlyReads(Session session) {
    this.session = session;
  }

  /** Whether running it has no effect, and its answer depends on neither clock nor session. */
  public static boolean suit(CachedPlan plan) {
    return Shortcut.EARLY_READ.suits(plan) && plan.statement().tableIds().length > 0;
  }

  /** Returns the read if it has started. Its read point should then be asked for through it. */
  public @Nullable Runner start(
      CachedPlan plan, List<@Nullable Object> arguments, List<Boolean> binary) {
    end();
    Values values = session.settings().values();
    if (!suit(plan) || values.traced() || session.cancellation().terms().profile() != 0) {
      return null;
    }
    Invocation invocation =
        new Invocation(
            arguments,
            binary,
            values.zone(),
            values.intervalStyle(),
            session.transaction().startTime(),
            session.statementTime(),
            values.forcedEngine(),
            new Cancellation(session.terms()),
            null);
    try {
      session.roles().rights(session.transaction().entries()).requireAll(plan.bound().uses());
      if (!values.resultCache() || !mayBeCached(plan, invocation)) {
        started = session.services().dispatcher().startEarly(plan.statement(), invocation);
      }
    } catch (SqlException _) {
      // It is reported if it still holds at the read point.
    }
    return started;
  }

  private boolean mayBeCached(CachedPlan plan, Invocation invocation) {
    return session
        .services()
        .results()
        .mayHave(
            plan,
            invocation,
            session.roles().currentUser().id(),
            session.services().drift().quarantine());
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
