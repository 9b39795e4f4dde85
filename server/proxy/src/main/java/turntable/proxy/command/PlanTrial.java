package turntable.proxy.command;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import turntable.metadata.Entries;
import turntable.proxy.plan.CachedPlan;
import turntable.proxy.session.Session;
import turntable.proxy.session.StatementContext;
import turntable.proxy.transaction.AdvisoryLocks;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Program;
import turntable.sql.plan.RoutineCall;
import turntable.sql.plan.SessionValues;
import turntable.sql.type.Environment;

/** Throws the refusal that a query or a write would get as it ran, by asking those who give it. */
record PlanTrial(Session session, Entries entries) {
  private static final Set<String> LAST_VALUES = Set.of("currval", "lastval");

  void check(CachedPlan plan) {
    if (plan.needsProxy() && !plan.callsRoutines()) {
      if (!(plan.bound().program() instanceof Program.Read<Plan> read)) {
        throw Environment.noSession();
      }
      AdvisoryLocks.requireEveryRowWanted(read.query());
    }
    for (Expr call : plan.sessionValues().calls()) {
      if (call instanceof Expr.Call last
          && LAST_VALUES.contains(last.function().name())
          && !Exprs.any(call, PlanTrial::mayAct)) {
        compute(plan, call);
      }
    }
  }

  private static boolean mayAct(Expr node) {
    return RoutineCall.isOne(node)
        || (node instanceof Expr.Call call
            && call.function().runsEveryTime()
            && !LAST_VALUES.contains(call.function().name()));
  }

  private void compute(CachedPlan plan, Expr call) {
    try {
      var _ =
          new StatementContext(session, entries)
              .withSessionValues(
                  Arrays.asList(new Object[plan.parameters().size()]),
                  new SessionValues(plan.sessionValues().statement(), List.of(call), List.of()));
    } catch (SqlException e) {
      // Any other error depends on the session, which is not the statement's own.
      if (e.state() == SqlState.FEATURE_NOT_SUPPORTED) {
        throw e;
      }
    }
  }
}
