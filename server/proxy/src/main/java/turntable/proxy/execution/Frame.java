package turntable.proxy.execution;

import turntable.proxy.dispatch.QueryView;
import turntable.proxy.dispatch.Transaction;
import turntable.proxy.dispatch.call.Runner;
import turntable.proxy.plan.CachedPlan;
import turntable.proxy.plan.Condition;
import turntable.proxy.plan.Conditions;
import turntable.proxy.plan.Shortcut;
import turntable.proxy.planning.Planning.Confirmed;
import turntable.proxy.session.SessionState;
import turntable.proxy.session.StatementHost;

/**
 * All that one attempt runs under: a role, settings, a deadline and a snapshot. Each attempt gets a
 * new one, since the one before may have waited while any of them changed.
 *
 * @param conditions those of the session, the call and the snapshot together
 */
record Frame(SessionState session, Confirmed snapshot, Conditions conditions) {
  /** Those conditions, and the ones that come from the snapshot and its tables. */
  static Conditions conditionsAt(Confirmed snapshot, Conditions others, StatementHost host) {
    Runner runner = snapshot.runner();
    return others
        .with(Condition.OWN_VIEW, runner instanceof Transaction || runner instanceof QueryView)
        .with(
            Condition.VERIFIED_TABLE,
            host.services().drift().verifies(snapshot.plan().statement()));
  }

  CachedPlan plan() {
    return snapshot.plan();
  }

  boolean allows(Shortcut shortcut) {
    return plan().route().allows(shortcut, conditions);
  }

  boolean staysInProxy() {
    return plan().route().staysInProxy(conditions);
  }

  /** The same for another form of its plan. */
  Frame running(CachedPlan plan) {
    return new Frame(
        session,
        new Confirmed(plan, snapshot.runner(), snapshot.point(), snapshot.entries()),
        conditions);
  }
}
